"""What customers are owed at the edge and do not get. Each is in the README's known issues."""
import time

import pytest

from customers import Customer, ip_packet
from routers import wait_for
from test_tun_device import flood_a_paused_router, two_hosts


def known_issue(reason):
    """Only pytest.fail() counts, so a set-up that goes wrong is still an error."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@known_issue("it looks the same as a multihomed customer's packet that arrives from an upstream")
def test_a_router_with_a_default_route_refuses_a_forged_source(network):
    a, border = network.build("ab")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    victim, forger = Customer(a), Customer(border)
    forger.send(victim.address, b"forged", source="10.1.0.5")
    forger.send(victim.address, b"last")
    victim.wait_for(b"last")
    if border.counter("drops", "foreign_source") == 0:
        pytest.fail("the forged packet was admitted")


@known_issue("only the router that delivered a packet knows it")
def test_a_packet_that_one_router_delivered_is_not_delivered_by_another(network):
    a, near, border = network.build("ab bc")
    near.config["prefixes"].append("10.9.0.0/16")
    border.config["prefixes"] += ["10.9.0.0/16", "0.0.0.0/0"]
    network.start()
    sender, first, second = Customer(a), Customer(near), Customer(border)
    sender.send("10.9.0.1", b"once")
    first.wait_for(b"once")
    second.send_raw(ip_packet(sender.address, "10.9.0.1", b"once", ttl=62))
    second.send("10.9.0.1", b"last")
    second.wait_for(b"last")
    if b"once" in second.received:
        pytest.fail("it was delivered twice")


@known_issue("it looks the same as a packet that was delivered and has entered again at another router")
def test_an_exact_repeat_arrives_though_it_took_a_longer_way(network):
    a, b = network.build("ab")
    network.start()
    sender, receiver = Customer(a), Customer(b)
    repeats = [ip_packet(sender.address, receiver.address, b"again", ttl=ttl) for ttl in (64, 60)]
    sender.send_raw(b"".join(repeats))
    sender.send(receiver.address, b"last")
    receiver.wait_for(b"last")
    if receiver.received.count(b"again") != 2:
        pytest.fail("the repeat was dropped")


@pytest.mark.root
@known_issue("a queue that held a long stall would stand full in an overload")
def test_a_stalled_ingress_loses_nothing(network):
    if lost := flood_a_paused_router(network).counter("io", "access_overflow"):
        pytest.fail(f"{lost} packets found no room")


@pytest.mark.root
@known_issue("each prefix is withdrawn by itself")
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
@known_issue("a prefix cannot be advertised as a last resort, and withdrawing it would cut off a sole owner")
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
