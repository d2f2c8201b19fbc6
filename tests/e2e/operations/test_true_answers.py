"""`config check` and the `show` commands say what the router does."""
import contextlib
import json
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from customers import Customer, Relay, Stream
from routers import PORT, wait_for
from test_metrics import samples


def add_link_local(network, name, own, far, neighbor_port=1, **settings):
    port = {"number": 1, "local_address": own, "neighbor": f"[{far}]:{PORT}", "neighbor_port": neighbor_port,
            "interface": "eth1"}
    router = network.add(name, listen=f"[::]:{PORT}", port=[port], **settings)
    router.write()
    return router.file


def check(network, *files):
    return network.plantain("config", "check", *files, check=False)


@pytest.mark.parametrize("fault, message", [
    ({}, ""), ({"neighbor_port": 5}, "has no port 5"),
    ({"key": [{"id": 9, "secret": "7718" * 16}]}, "lacks this router's first key")])
def test_config_check_judges_link_local_links(network, fault, message):
    result = check(network, add_link_local(network, "a", "fe80::a", "fe80::b"),
                   add_link_local(network, "b", "fe80::b", "fe80::a", **fault))
    assert result.returncode == bool(fault) and message in result.stderr


def test_config_check_takes_no_routers_for_neighbors_that_only_have_the_customary_addresses(network):
    result = check(network, add_link_local(network, "a", "fe80::1", "fe80::2", neighbor_port=3),
                   add_link_local(network, "d", "fe80::2", "fe80::1", neighbor_port=5))
    assert result.returncode == 0, result.stderr


def test_show_flow_refuses_what_the_router_refuses(network):
    a, b = network.build("ab")
    b.config["prefixes"].append("0.0.0.0/0")
    network.start()
    for destination, code in [("198.51.100.1", 0), ("224.0.0.5", 1), ("169.254.1.1", 1), ("127.0.0.1", 1)]:
        assert a.run("show", "flow", "udp", "10.1.0.1:1", f"{destination}:2", check=False).returncode == code


def test_show_flow_says_what_else_picks_a_tunnels_path(network):
    a, *_ = network.build("ab ac bd cd")
    network.start()
    wait_for(lambda: len(a.ask("paths", router="d")[0]["paths"]) == 2, "two paths")
    assert "SPI" in a.run("show", "flow", 50, "10.1.0.1", "10.4.0.1").stdout
    assert a.json("show", "flow", 47, "10.1.0.1", "10.4.0.1")["depends_on"] == "GRE key"
    assert a.json("show", "flow", 4, "fd00:1::1", "fd00:4::1")["depends_on"] == "flow label"
    assert "depends_on" not in a.json("show", "flow", "icmp", "10.1.0.1", "10.4.0.1")


def test_show_neighbors_takes_the_answer_of_the_release_before(network):
    port = {"port": 1, "neighbor": {"id": 2, "name": "b"}, "address": "192.0.2.2:7000", "neighbor_port": 1,
            "status": "up", "cause": "none", "since_s": 1.0, "cost": 10, "drained": True,
            "counters": {"packets_in": 0, "packets_out": 0}}
    server = network.own(socket.socket(socket.AF_UNIX))
    server.settimeout(30)
    server.bind(str(network.folder / "old.sock"))
    server.listen()
    with ThreadPoolExecutor() as pool:
        shown = pool.submit(network.plantain, "show", "neighbors", "-s", network.folder / "old.sock")
        with server.accept()[0] as client:
            client.recv(4096)
            client.sendall(json.dumps({"result": [port]}).encode() + b"\n")
        assert "up, drained" in shown.result().stdout


def test_an_empty_socket_variable_is_an_error_unless_a_socket_is_given(network):
    a = network.add("a")
    a.start()
    environment = {**os.environ, "PLANTAIN_SOCKET": ""}
    result = network.plantain("show", "status", check=False, env=environment)
    assert result.returncode == 2 and "PLANTAIN_SOCKET must not be empty" in result.stderr
    a.run("show", "status", env=environment)


@pytest.mark.root
def test_a_host_without_proc_is_told_so(network, bin_dir):
    result = subprocess.run(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "-",
                             bin_dir / "plantain", "show", "status", "-s", network.folder / "1.sock"],
                            capture_output=True, text=True)
    assert result.returncode == 2 and "needs /proc" in result.stderr


def test_failures_to_send_link_state_have_a_metric(network):
    a = network.add("a")
    a.start()
    assert samples(a)["plantain_control_send_failures_total"] == a.counter("control", "send_failures")


def test_a_port_that_is_pointed_elsewhere_no_longer_goes_by_its_old_neighbors_name(network):
    a, _ = network.build("ab")
    network.start()
    a.config["port"][0]["neighbor"] = f"{network.subnet}.99:7000"
    a.reload()
    assert a.port(1)["neighbor"] is None
    assert "error" in a.send_line(b'{"command": "drain", "neighbor": "b"}')
    assert not a.port(1)["drained"]


def test_a_link_that_is_cut_is_not_logged_as_full(network):
    a, b = network.add("a", timers={"suspect_ms": 100, "dead_ms": 4000}), network.add("b")
    relay = Relay(a, b)
    network.start()
    relay.alter = lambda datagram: None
    wait_for(lambda: a.port(1)["status"] != "up", "the cut to be found")
    with contextlib.closing(Stream(Customer(a), Customer(b))):
        wait_for(lambda: a.counter("drops", "queue_full"), "the queue to overflow")
        time.sleep(1.5)
    assert "is full" not in a.log()
