"""Prefixes change by deltas, and a router that is gone can be retired."""
import shutil

from customers import Customer, Relay
from routers import wait_for


def many_prefixes(count):
    return [f"{11 + (number >> 16)}.{number >> 8 & 255}.{number & 255}.0/24" for number in range(count)]


def known_to(router):
    entries = router.ask("database", max_prefixes=1)
    return {entry["router"]["name"]: entry["prefix_count"] for entry in entries}


def test_one_prefix_among_many_costs_one_advertisement(network):
    a, b = network.build("ab")
    b.config["prefixes"] += many_prefixes(300_000)
    network.start()
    sender, receiver = Customer(a), Customer(b)
    stored = a.counter("control", "adverts_stored")
    for number in range(3):
        b.config["prefixes"].append(f"10.100.{number}.0/24")
        b.reload()
        network.converge()
        sender.send(f"10.100.{number}.1", b"%d" % number)
        receiver.wait_for(b"%d" % number)
    assert a.counter("control", "adverts_stored") == stored + 3


def split_chain(network):
    """a - b - c, of which the relay can cut a off."""
    a, b, c = (network.add(name) for name in "abc")
    a.config["timers"] = b.config["timers"] = c.config["timers"] = {"suspect_ms": 500, "dead_ms": 1000}
    relay = Relay(a, b)
    network.link(b, c)
    network.start()
    relay.alter = lambda datagram: None
    wait_for(lambda: a.port(1)["status"] != "up" and a.route_to(c) is None, "the partition")
    return a, b, c, lambda: setattr(relay, "alter", lambda datagram: datagram)


def test_a_retired_router_stays_forgotten_through_a_heal_and_restarts_with_empty_disks(network):
    a, b, c, heal = split_chain(network)
    c.config["prefixes"] += many_prefixes(1000)  # Only b hears of these.
    c.reload()
    wait_for(lambda: known_to(b)["c"] == 1002, "the new prefixes")
    c.stop()
    assert a.run("retire", "c").stdout == "router 3 is retired\n"
    assert "c" not in known_to(a) and "c" in known_to(b)

    heal()
    network.converge()
    for router in (a, b):
        assert known_to(router) == {"a": 2, "b": 2} and router.ask("status")["routers"] == 2
        router.kill()
        shutil.rmtree(router.state)
        router.start()
        network.converge()
    assert known_to(a) == known_to(b) == {"a": 2, "b": 2}

    shutil.rmtree(c.state)
    network.start()
    assert known_to(a)["c"] == 1002


def test_a_living_router_that_was_retired_by_mistake_comes_back(network):
    a, b, c, heal = split_chain(network)
    for name, message in [("b", "stop it first"), ("c", "stop it first"), ("d", "unknown router")]:
        result = b.run("retire", name, check=False)
        assert result.returncode == 2 and message in result.stderr
    a.run("retire", 3)
    assert "c" not in known_to(a)
    heal()
    network.converge()
    receiver = Customer(c)
    Customer(a).send(receiver.address, b"back")
    receiver.wait_for(b"back")
    assert "duplicate id" not in c.log()
