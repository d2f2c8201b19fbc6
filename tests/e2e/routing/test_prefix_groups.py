"""Circuits that fail over by one flag, and owners that step back."""
import contextlib
import itertools
import sys
import time

import pytest

from customers import Customer, Stream
from marked_traffic import Wire
from routers import wait_for
from test_tun_device import two_hosts

# The near host sends to an address of the far one's circuit, and has a shorter prefix for it itself.
WATCHER = """
import socket, sys, time
inlet = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
inlet.bind(("0.0.0.0", 9))
inlet.settimeout(0.002)
out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
print("ready", flush=True)
for number in range(int(sys.argv[2])):
    out.sendto(b"%d" % number, (sys.argv[1], 9))
    try:
        inlet.recv(100)
        break
    except TimeoutError:
        pass
print(time.monotonic(), flush=True)
"""


def address(number):
    return f"10.{128 + (number >> 16)}.{number >> 8 & 255}.{number & 255}"


def add_routes(host, folder, numbers, way):
    (folder / "routes").write_text("".join(f"route add {address(n)} {way} table 100\n" for n in numbers))
    host.run("ip", "-batch", folder / "routes")


def border_with_circuits(network):
    hosts, (a, b) = two_hosts(network)
    a.config["prefixes"].append("10.128.0.0/9")
    b.config["kernel"] = {"advertise_table": 100}
    hosts[0].sh("ip route add local 10.128.0.0/9 dev lo table 50; ip rule add iif pl0 lookup 50;"
                "sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0 "
                "net.ipv4.conf.default.rp_filter=0")
    hosts[1].sh("for n in 0 1; do ip link add c$n up type veth peer name far$n; ip link set far$n up; done")
    return hosts, (a, b)


def known_at(router):
    return router.ask("database", router="2", max_prefixes=1)[0]["prefix_count"]


def start_with(network, hosts, routers, count):
    for host, router in zip(hosts, routers):
        host.start(router)
    wait_for(lambda: all(router.port(1)["status"] == "up" for router in routers), "the link")
    network.converge()
    wait_for(lambda: known_at(routers[0]) == count + len(routers[1].config["prefixes"]), "the table")


def failover_s(network, count, failure, way="dev c0"):
    hosts, (a, b) = border_with_circuits(network)
    hosts[1].sh("ip nexthop add id 7 dev c0")
    # In two interleaved halves, so that no range of addresses or parts is the circuit's alone.
    add_routes(hosts[1], network.folder, range(0, 2 * count, 2), way)
    add_routes(hosts[1], network.folder, range(1, 2000, 2), "dev c1")
    start_with(network, hosts, (a, b), count + 1000)
    hosts[1].sh("tc qdisc add dev wire root tbf rate 1mbit burst 3000 latency 50ms")
    watcher = hosts[0].serve(sys.executable, "-c", WATCHER, address(2 * count - 2), "5000")
    wait_for(lambda: b.counter("data", "delivered") > 10, "packets for the circuit")
    failed = hosts[1].sh(f"{sys.executable} -c 'import time; print(time.monotonic())';"
                         f"ip link set {failure} down")
    took = float(watcher.stdout.readline()) - float(failed)
    assert known_at(a) == 1000 + len(b.config["prefixes"])
    return took


@pytest.mark.root
@pytest.mark.parametrize("failure, way", [("far0", "dev c0"), ("c0", "dev c0"), ("far0", "nhid 7")])
def test_a_circuit_fails_over_at_once_behind_a_slow_link(network, failure, way):
    assert 0 < failover_s(network, 100_000, failure, way) < 0.5


@pytest.mark.root
def test_a_prefix_with_a_route_by_another_circuit_stays_and_the_others_return(network):
    hosts, (a, b) = border_with_circuits(network)
    add_routes(hosts[1], network.folder, range(1000), "dev c0")
    start_with(network, hosts, (a, b), 1000)
    hosts[1].sh(f"ip route add {address(999)} dev c1 metric 5 table 100")
    time.sleep(0.3)
    network.converge()
    watcher = hosts[0].serve(sys.executable, "-c", WATCHER, address(999), "100000")
    for _ in range(3):
        hosts[1].sh("ip link set c0 down")
        wait_for(lambda: known_at(a) == 1 + len(b.config["prefixes"]), "the withdrawal")
        hosts[1].sh("ip link set c0 up")
        add_routes(hosts[1], network.folder, range(1000), "dev c0")
        wait_for(lambda: known_at(a) == 1000 + len(b.config["prefixes"]), "the circuit's return")
    assert b.counter("data", "delivered") > 0 and watcher.poll() is None


@pytest.mark.root
def test_a_router_that_leaves_routes_out_has_not_converged(network):
    hosts, (_, b) = border_with_circuits(network)
    add_routes(hosts[1], network.folder, range(1_000_001), "dev c0")
    hosts[1].start(b)
    wait_for(lambda: b.ask("status")["routes_left_out"], "the limit", timeout=120)
    wait_for(lambda: known_at(b) == 1_000_000 + len(b.config["prefixes"]), "the table", timeout=120)
    time.sleep(0.5)
    assert not b.ask("status")["idle"] and "ALARM" in b.run("show", "status").stdout
    hosts[1].sh(f"ip route del {address(0)} table 100")
    wait_for(lambda: b.ask("status")["idle"], "convergence")


def test_drained_prefixes_move_to_another_owner_without_loss_and_stay_there(network):
    source, near, far = (network.add(name) for name in "abc")
    source.config["prefixes"].append("0.0.0.0/0")
    far.config["prefixes"] += near.config["prefixes"]
    near.config["prefixes"] = near.config["prefixes"] + ["172.16.0.0/16"]
    network.link(source, near)
    network.link(source, far)[0]["cost"] = 1000
    network.start()
    sender, first, second = Customer(source), Customer(near), Customer(far)
    with contextlib.closing(Stream(sender, first)) as stream:
        wait_for(lambda: first.received, "packets at the nearer owner")
        assert near.run("drain", "--prefixes").stdout == "the prefixes are drained\n"
        at_first = len(first.received)
        near.reload()
        near.stop()
        network.start()
        stream.let_pass(100)
        assert len(first.received) == at_first
        assert near.ask("status")["prefixes_drained"] and not near.ask("status")["drained"]
        assert source.ask("database", router="b")[0]["prefixes_drained"]
        sender.send("172.16.0.1", b"-1")
        first.wait_for(b"-1")
        near.run("undrain", "--prefixes")
        wait_for(lambda: len(first.received) > at_first + 1, "packets at the nearer owner again")
    first.wait_for(str(stream.sent - 1).encode())
    assert sorted(map(int, itertools.chain(first.received, second.received))) == list(range(-1, stream.sent))
    assert "not both" in near.run("drain", "--prefixes", "--port", "1", check=False).stderr


def test_an_owner_that_is_killed_and_restarted_leaves_nothing_to_a_default_route(network):
    owner, gateway = network.add("a"), network.add("b")
    gateway.config["prefixes"].append("0.0.0.0/0")
    network.link(owner, gateway)
    network.start()
    sender, receiver = Customer(gateway), Customer(owner)
    with contextlib.closing(Stream(sender, receiver)) as stream:
        for _ in range(3):
            owner.kill()
            network.start()
            stream.let_pass(20)
    receiver.wait_for(str(stream.sent - 1).encode())
    assert not any(map(bytes.isdigit, sender.received))  # It may be told that there is no route.


def test_nor_does_a_router_that_restarts_before_a_long_link_to_the_owner(network):
    gateway, transit = network.build("ab")
    owner = network.add("c")
    gateway.config["prefixes"].append("0.0.0.0/0")
    Wire(transit, owner, delay=0.2)
    network.start()
    sender, receiver = Customer(gateway), Customer(owner)
    with contextlib.closing(Stream(sender, receiver)) as stream:
        transit.kill()
        network.start()
        stream.let_pass(20)
    receiver.wait_for(str(stream.sent - 1).encode())
    assert not any(map(bytes.isdigit, sender.received))


@pytest.mark.root
def test_a_circuit_with_a_large_table_is_withdrawn_within_two_seconds(network):
    hosts, (a, b) = two_hosts(network)
    b.config["kernel"] = {"advertise_table": 100}
    for n in 0, 1:
        hosts[1].sh(f"ip link add c{n} up type veth peer name far{n}; ip link set far{n} up;"
                    f"seq 50000 | xargs printf 'route add fd20:%x::{n}/128 dev c{n} table 100\\n' |"
                    "ip -batch -")
    for host, router in zip(hosts, (a, b)):
        host.start(router)

    def known_at_a():
        return a.ask("database", router="2")[0]["prefix_count"]

    network.converge()
    wait_for(lambda: known_at_a() > 100_000, "the table")
    hosts[1].sh("tc qdisc add dev wire root tbf rate 1mbit burst 3000 latency 50ms; ip link set far0 down")
    time.sleep(2)
    if known_at_a() > 50_000 + len(b.config["prefixes"]):
        pytest.fail("the circuit's prefixes still attract packets")


@pytest.mark.root
def test_a_next_hop_without_carrier_loses_nothing_beside_another_owner(network):
    hosts, (a, b) = two_hosts(network)
    a.config["prefixes"].append("10.9.0.0/16")
    b.config["kernel"] = {"advertise_table": 100}
    hosts[0].sh("ip route add local 10.9.0.0/16 dev lo table 50; ip rule add iif pl0 lookup 50")
    hosts[1].sh("sysctl -qw net.ipv4.fib_multipath_use_neigh=0; for each in all default; do "
                "sysctl -qw net.ipv4.conf.$each.ignore_routes_with_linkdown=0; done;"
                "for n in 0 1; do ip link add c$n up type veth peer name far$n; done; ip link set far1 up;"
                "ip route add 10.9.0.0/24 table 100 nexthop dev c0 nexthop dev c1;"
                "ip route add 10.10.0.0/24 table 100 dev c1; ip rule add lookup 100")
    for host, router in zip(hosts, (a, b)):
        host.start(router)
    network.converge()
    wait_for(lambda: "10.10.0.0/24" in a.ask("database", router="2")[0]["prefixes"], "the table")
    hosts[1].echo("10.2.0.1")
    assert hosts[0].answers_from("10.2.0.1", 1) == 1
    ways = hosts[1].sh("seq 100 | xargs printf 'route get 10.9.0.%d from 10.1.0.1 iif pl0\\n' | ip -batch -")
    doomed = next(line.split()[0] for line in ways.splitlines() if " dev c0" in line)
    before = a.counter("data", "delivered")
    hosts[0].run("bash", "-c", f"for n in {{1..20}}; do echo $n >/dev/udp/{doomed}/9; sleep 0.1; done")
    if a.counter("data", "delivered") - before < 20:
        pytest.fail("packets went to the next hop that has no carrier")
