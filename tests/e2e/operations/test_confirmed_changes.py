"""What an operator was told is done stays done, and nothing else is."""
import json
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from routers import wait_for
from slow_disk import slow_disk


def test_a_drain_and_a_cost_outlast_a_new_address_for_the_link(network):
    a, _ = network.build("ab")
    a.start()
    a.run("drain", "--port", 1, "--no-wait")
    a.run("cost", "--port", 1, 7, "--no-wait")
    a.config["port"][0]["neighbor"] = f"{network.subnet}.22:7000"
    a.reload()
    assert a.port(1)["drained"] and a.port(1)["cost"] == 7
    a.stop()
    a.start()
    assert a.port(1)["drained"]


def test_a_drain_that_the_disk_refuses_is_not_confirmed_and_is_stored_later(network):
    a = network.add("a")
    a.state.touch()  # No folder can be made there.
    a.start()
    result = a.run("drain", check=False)
    assert result.returncode == 2 and "a restart would undo" in result.stderr
    assert a.ask("status")["drained"]
    a.state.unlink()
    wait_for((a.state / "drained").exists, "the drain to be stored")


def test_an_undrain_that_the_disk_refuses_is_not_confirmed_and_can_be_repeated(network):
    a = network.add("a")
    (a.state / "drained" / "obstacle").mkdir(parents=True)
    a.start()
    assert a.run("undrain", check=False).returncode == 2
    (a.state / "drained" / "obstacle").rmdir()
    a.run("undrain", "--no-wait")
    a.kill()
    a.start()
    assert not a.ask("status")["drained"]


@pytest.fixture
def drained(network):
    a = network.add("a")
    a.state.mkdir()
    (a.state / "drained").touch()
    return a


def test_a_drained_router_starts_drained_though_its_sequence_cannot_be_read(drained):
    os.mkfifo(drained.state / "sequence")
    drained.start()
    assert drained.ask("status")["drained"]


def test_a_drained_router_starts_drained_though_its_disk_is_slow(drained):
    with slow_disk(drained, 2, drained.state, drained.state / "drained"):
        assert drained.ask("status")["drained"]


def test_a_drained_router_starts_drained_though_its_disk_hangs(drained):
    with slow_disk(drained, 600, drained.state, drained.state / "drained"):
        drained.wait_for_log("the disk does not answer")
        assert drained.ask("status")["drained"]
    drained.wait_for_log("still drained by an operator")
    assert drained.ask("status")["drained"]


@pytest.mark.parametrize("is_on_disk", [True, False])
def test_a_router_whose_disk_hangs_keeps_its_own_traffic_off_a_drained_port(network, is_on_disk):
    a, b, c = network.build("ab ac bc")
    network.start()
    a.run("drain", "--port", 1)
    wait_for(lambda: b.route_to(a) == ["b", "c"], "the neighbour to hear of it")
    a.kill()
    if not is_on_disk:
        (a.state / "drained-port-1").unlink()
    with slow_disk(a, 600, a.state):
        network.converge()
        assert a.route_to(b) == ["a", "c"]
        a.reload()
        assert a.route_to(b) == ["a", "c"] and a.route_to(c) == ["a"]
    wait_for(lambda: not a.ask("status")["drained"], "the disk to answer")
    wait_for(lambda: a.route_to(b) == (["a", "c"] if is_on_disk else ["a"]), "the disk to decide")
    assert a.port(1)["drained"] == is_on_disk


def test_a_router_whose_disk_hangs_is_the_last_resort_until_the_disk_answers(network):
    a, b, c, d = network.build("ab bc ad dc")
    a.config["port"][1]["cost"] = 15
    for router in a, c, d:
        router.start()
    b.state.mkdir()
    with slow_disk(b, 600, b.state):
        network.converge()
        b.reload()
        assert a.route_to(c) == ["a", "d"]
        a.run("ping", "b")
    wait_for(lambda: a.route_to(c) == ["a", "b"], "the router to carry transit")
    assert not b.json("show", "config").get("prefixes_drained")


def test_commands_that_waited_for_a_paused_router_apply_in_their_order(network):
    a, _ = network.build("ab")
    network.start()
    for cost in range(20, 25):
        a.pause()
        clients = []
        for request in [{"command": "undrain", "neighbor": "b"},
                        {"command": "cost", "neighbor": "b", "cost": 5},
                        {"command": "drain", "port": 1}, {"command": "cost", "port": 1, "cost": cost}]:
            clients.append(network.own(a.connect()))
            clients[-1].sendall(json.dumps(request).encode() + b"\n")
        a.process.send_signal(signal.SIGCONT)
        assert all(b"result" in client.recv(4096) for client in clients)
        assert a.port(1)["drained"] and a.port(1)["cost"] == cost and (a.state / "drained-port-1").exists()


@pytest.mark.parametrize("line", [b'{"command": "drain", "ports": [1]}',
                                  b'{"command": "drain", "port": 2, "neighbor": "b"}'])
def test_a_request_that_is_not_fully_understood_changes_nothing(network, line):
    a, *_ = network.build("ab ac")
    network.start()
    assert "error" in a.send_line(line)
    assert not any(each["drained"] for each in (a.ask("status"), *a.ask("neighbors")))


def test_a_neighbor_names_no_link_if_a_parallel_one_is_down(network):
    a, b = network.build("ab ab")
    b.config["port"].pop()
    network.start(converge=False)
    wait_for(lambda: a.port(1)["status"] == "up" and len(a.ask("database")) == 2, "the first link")
    result = a.run("drain", "--neighbor", "b", check=False)
    assert result.returncode == 2 and "ports 1, 2 all lead to" in result.stderr


def test_a_reload_warns_of_keys_that_all_can_read(network):
    a = network.add("a")
    a.start()
    a.file.chmod(0o644)
    a.run("reload")
    a.wait_for_log("every user can read it")


@pytest.mark.parametrize("counts", [[5, 6, 7, 7], range(11)], ids=["it ends", "it has no other way"])
def test_a_drain_waits_a_little_for_traffic_from_far_away(plantain, tmp_path, counts):
    answers = [{"settling_ms": 1}, *([{"port": 1, "counters": {"packets_in": count}}] for count in counts)]
    with socket.socket(socket.AF_UNIX) as router, ThreadPoolExecutor() as pool:
        router.bind(str(tmp_path / "s"))
        router.listen()
        router.settimeout(10)
        command = pool.submit(plantain, "drain", "--socket", tmp_path / "s")
        for answer in answers:
            with router.accept()[0] as client, client.makefile() as lines:
                lines.readline()
                client.sendall(json.dumps({"result": answer}).encode() + b"\n")
        assert command.result(10).stdout == "the router is drained\n"
