"""Reloading and restarting routers that carry traffic."""
import signal
import time

import pytest

from customers import Customer, lossless_traffic
from routers import SECRET, wait_for


def never_went_down(*routers):
    return all(router.counter("control", "times_down") == 0 for router in routers)


@pytest.mark.sanitized
def test_reload_changes_ports_prefixes_and_costs_with_no_loss_elsewhere(network):
    a, b, c, d = network.build("ab bc cd")
    network.start()
    with lossless_traffic(a, c):
        network.link(b, d, cost=100)
        b.config["prefixes"].append("192.0.2.0/24")
        b.config["port"][1]["cost"] = 7
        b.reload()
        d.write()
        d.hang_up()
        network.converge()
        assert "192.0.2.0/24" in a.ask("database", router="b")[0]["prefixes"]
        assert a.ask("routes", router="c")[0]["default_route"]["cost"] == 17
        assert never_went_down(a, b, c)

        b.run("drain", "--neighbor", "d")
        network.converge()
        for router in (b, d):
            router.config["port"].pop()
        b.config["prefixes"].pop()
        b.reload()
        d.reload()
        network.converge()
        advertised = a.ask("database", router="b")[0]
        assert len(advertised["links"]) == 2 and "192.0.2.0/24" not in advertised["prefixes"]


@pytest.mark.sanitized
def test_keys_roll_without_loss(network):
    routers = a, _, c = network.build("ab bc", legacy="b")
    network.start()
    old, new = {"id": 1, "secret": SECRET}, {"id": 2, "secret": "9a3f" * 16}
    with lossless_traffic(a, c) as stream:
        for keys in ([old, new], [new, old], [new]):
            for router in routers:
                router.config["key"] = keys
                router.reload()
                stream.let_pass(50)
    assert never_went_down(*routers)

    c.stop()
    c.config["key"] = [old]
    c.start()
    wait_for(lambda: routers[1].counter("rejected", "unknown_key") > 0, "the old key to be refused")
    assert c.port(1)["status"] == "down"


@pytest.mark.parametrize("edit, message", [
    ({"prefixes": ["10.0.0.1/8"]}, "1.toml:4: prefixes:"),
    ({"colour": "red"}, 'unknown key "colour"'),
    ({"key": []}, "no key"),
    ({"id": 9}, "changing id needs a restart"),
    ({"mode": "legacy"}, "changing mode needs a restart")])
def test_a_bad_file_leaves_the_running_configuration_alone(network, edit, message):
    a, b = network.build("ab")
    network.start()
    before = b.ask("database")
    a.config.update(edit)
    a.config["port"][0]["cost"] = 99
    a.write()
    a.hang_up()
    a.wait_for_log(message)
    result = a.run("reload", check=False)
    assert result.returncode == 1 and message in result.stderr
    assert a.port(1)["cost"] == 10 and b.ask("database") == before


def test_a_reload_keeps_an_operators_drain_and_cost_until_the_file_changes_them(network):
    a, _ = network.build("ab")
    network.start()
    a.run("drain", "--no-wait")
    a.run("cost", "--port", 1, 50, "--no-wait")
    a.reload()
    assert a.ask("status")["drained"] and a.port(1)["cost"] == 50
    a.config["port"][0]["cost"] = 20
    a.reload()
    assert a.ask("status")["drained"] and a.port(1)["cost"] == 20


@pytest.mark.sanitized
@pytest.mark.parametrize("legacy", ["", "b", "abcde"])
def test_a_restart_by_sigterm_loses_no_transit_packet(network, legacy):
    a, b, c, _, _ = network.build("ab bc ad de ec", legacy=legacy)
    network.start()
    with lossless_traffic(a, c):
        assert b.port(2)["counters"]["packets_out"] > 0
        b.stop()
        b.config["mode"] = "multipath"
        b.start()
        wait_for(lambda: b.port(2)["counters"]["packets_out"] > 0, "traffic to return")
        network.converge()


def test_signals_that_come_together_count_as_one(network):
    a, _ = network.build("ab")
    network.start()
    for number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGINT, signal.SIGCONT):
        a.process.send_signal(number)
    assert a.process.wait(30) == 0
    a.process = None
    assert "draining before stopping" in a.log() and "told again" not in a.log()


def test_a_signal_drains_first_undrain_does_not_cancel_that_and_a_second_one_cuts_it_short(network):
    a, b = network.build("ab")
    a.config["timers"]["ordering_ms"] = 10_000
    network.start(converge=False)
    wait_for(lambda: b.port(1)["status"] == "up", "the link")
    a.process.send_signal(signal.SIGINT)
    wait_for(lambda: b.ask("database", router="a")[0]["drained"], "the neighbor to hear of the drain")
    assert b.port(1)["status"] == "up"
    a.run("undrain", "--no-wait")
    assert a.ask("status")["drained"]
    time.sleep(0.1)
    a.stop()
    assert "not waiting for the drain" in a.log()
    b.wait_for_log("down (neighbor_left)")


def test_a_prefix_moves_to_another_router(network):
    a, b, c = network.build("ab bc")
    b.config["prefixes"].append("192.0.2.0/24")
    network.start()
    sender, at_b, at_c = Customer(a), Customer(b), Customer(c)
    sender.send("192.0.2.1", b"before")
    at_b.wait_for(b"before")
    c.config["prefixes"].append(b.config["prefixes"].pop())
    c.reload()
    b.reload()
    network.converge()
    sender.send("192.0.2.1", b"after")
    at_c.wait_for(b"after")
    assert (at_b.received, at_c.received) == ([b"before"], [b"after"])


def test_a_prefix_with_two_owners_goes_to_the_nearer_one_that_is_alive(network):
    a, b, c, _ = network.build("ab ad dc")
    for owner in (b, c):
        owner.config["prefixes"].append("192.0.2.0/24")
    network.start()
    sender, at_b, at_c = Customer(a), Customer(b), Customer(c)
    sender.send("192.0.2.1", b"near")
    at_b.wait_for(b"near")
    b.kill()
    network.converge()
    sender.send("192.0.2.1", b"far")
    at_c.wait_for(b"far")
    assert (at_b.received, at_c.received) == ([b"near"], [b"far"])


def test_a_rewired_port_is_logged_and_comes_up_to_its_new_neighbor(network):
    a, b, c = network.build("ab bc")
    network.start()
    a.config["port"][0].update(neighbor=c.address, neighbor_port=2)
    c.config["port"].append({"number": 2, "neighbor": a.address, "neighbor_port": 1})
    del b.config["port"][0]
    for router in (b, c, a):
        router.reload()
    a.wait_for_log("port 1 was rewired from router 2 to router 3")
    network.converge()
    assert a.route_to(b) == ["a", "c"]
    a.run("ping", "b", "-c", 1, "-W", 5000)


def test_a_new_router_at_a_neighbors_address_counts_as_rewiring(network):
    a, b = network.build("ab")
    network.start()
    b.kill()
    b.config["id"] = 20
    b.start()
    a.wait_for_log("port 1 was rewired from router 2 to router 20")
    network.converge()
    assert a.port(1)["neighbor"]["id"] == 20


def test_a_router_that_is_gone_keeps_neither_its_addresses_nor_its_name(network):
    a, b, c = network.build("ab bc")
    c.config.update(name="a", prefixes=["10.1.77.0/24"])
    network.start()
    sender, at_a, at_c = Customer(b), Customer(a), Customer(c)
    sender.send("10.1.77.1", b"before")
    at_c.wait_for(b"before")
    c.stop()
    network.converge()
    sender.send("10.1.77.1", b"moved")
    at_a.wait_for(b"moved")
    assert at_a.received == [b"moved"]
    assert b.json("show", "routes", "a")["destination"]["id"] == 1


def test_a_drain_outlasts_restarts_until_it_is_lifted(network):
    a, b, _ = network.build("ab ac")
    network.start()

    def drains_after(end):
        end()
        network.start()
        return b.ask("database", router="a")[0]["drained"], a.port(1)["drained"], a.port(2)["drained"]

    a.run("drain")
    a.run("drain", "--port", 2)
    assert drains_after(a.stop) == (True, False, True)
    a.wait_for_log("port 2 is still drained")
    a.reload()
    assert drains_after(a.kill) == (True, False, True)
    a.run("undrain")
    assert drains_after(a.stop) == (False, False, True)
    for drained in (True, False):
        a.config["port"][1]["drained"] = drained
        a.reload()
    assert drains_after(a.stop) == (False, False, False)
