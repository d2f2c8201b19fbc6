"""Parallel links of equal cost, and one port over a LAG."""
import collections
import itertools
import json
import sys

import pytest

from customers import Customer, lossless_traffic
from marked_traffic import without_notes
from routers import wait_for
from wired_hosts import Host, endpoint

FLOWS = range(2000, 2400)
TWO_BUNDLES = "ab bc bc bc bc cd cd cd cd de"


def packets_out(router):
    return {port["port"]: port["counters"]["packets_out"] for port in router.ask("neighbors")}


def send_flows(sender, receiver, routers):
    """Returns how many packets each port of those routers sent."""
    before = [packets_out(router) for router in routers]
    for flow in FLOWS:
        payload = f"{len(receiver.received)} {flow}".encode()
        sender.send(receiver.address, payload, source_port=flow)
        if flow % 20 == 19:
            receiver.wait_for(payload)
    wait_for(lambda: len(receiver.received) % len(FLOWS) == 0, "all flows")
    return [+(collections.Counter(packets_out(router)) - collections.Counter(old))
            for router, old in zip(routers, before)]


def ports_shown(router, hop):
    flows = (router.ask("flow", protocol=17, source="10.1.0.1", destination="10.5.0.1", source_port=flow,
                        destination_port=80) for flow in FLOWS)
    return [flow["path"]["hops"][hop]["port"] for flow in flows]


@pytest.mark.parametrize("legacy", ["bcd", "abcde", "ae"])
def test_flows_take_the_members_that_show_flow_names(network, legacy):
    a, b, c, _, e = network.build(TWO_BUNDLES, legacy)
    network.start()
    sender, receiver = Customer(a), Customer(e)
    first, second = ports_shown(a, 1), ports_shown(a, 2)
    assert send_flows(sender, receiver, [b, c]) == [collections.Counter(first), collections.Counter(second)]
    assert len(set(zip(first, second))) == 16
    assert f"b:{first[0]}{{2,3,4,5}}" in a.run("show", "flow", "udp", "10.1.0.1:2000", "10.5.0.1:80").stdout
    assert e.counter("data", "delivered_marked") == 0

    b.run("drain", "--port", 2)
    wait_for(lambda: 2 not in ports_shown(a, 1), "the member to be left")
    network.converge()
    after = ports_shown(a, 1)
    assert all(old in (2, new) for old, new in zip(first, after))
    assert send_flows(sender, receiver, [b]) == [collections.Counter(after)]


def test_show_flow_knows_the_weights_of_another_routers_members(network):
    a, b, _, _, e = network.build(TWO_BUNDLES, "bcd")
    for port, mbps in zip(b.config["port"][1:], [100, 100, 100, 900]):
        port["capacity_mbps"] = mbps
    network.start()
    wait_for(lambda: ports_shown(a, 1).count(5) > 0.6 * len(FLOWS), "the weights to be flooded")
    assert send_flows(Customer(a), Customer(e), [b]) == [collections.Counter(ports_shown(a, 1))]


@pytest.mark.parametrize("old", ["ae", "c", "ace"])
def test_bundles_are_shared_beside_the_last_release(network, released, old):
    a, b, c, _, e = routers = network.build(TWO_BUNDLES, "bcd")
    for router in routers:
        router.bin_dir = released("0.10.0") if router.name in old else None
    network.start()
    at_b, at_c = send_flows(Customer(a), Customer(e), [b, c])
    at_c = without_notes(c, at_c, len(FLOWS))
    assert (len(at_b), len(at_c)) == (4, 1 if "c" in old else 4)
    assert a.counter("data", "stamped") == len(FLOWS)
    assert e.counter("data", "delivered_marked") == 0
    assert "a" in old or collections.Counter(ports_shown(a, 2)) == at_c


def test_routers_on_a_ring_of_bundles_are_upgraded_while_members_come_and_go(network, released):
    a, b, c, d, e, f = routers = network.build("ab ab bc bc bc cd cd ae ae ef ef ef fd fd", "bcf")
    for router in routers:
        router.bin_dir = released("0.10.0")
    network.start()
    for router in b, a, f, e, d, c:
        router.stop()
        router.bin_dir = None
        network.start()
        with lossless_traffic(a, d) as stream:
            for owner, command in itertools.product((b, c, e), ("drain", "undrain")):
                owner.run(command, "--port", 3 if owner is not c else 1)
                stream.let_pass(100)
        network.dismiss_customers()


def test_the_member_that_names_a_bundle_leaves_and_returns_without_loss(network):
    a, b, _, _, e = network.build(TWO_BUNDLES, "bcd")
    network.start()
    with lossless_traffic(a, e) as stream:
        for command in "drain", "undrain":
            b.run(command, "--port", 2)
            stream.let_pass(500)


# 256 flows of numbered packets to its own port 9000 at the other address, 1,000 bytes each.
OFFER = """
import socket, sys, time
rate, count = int(sys.argv[2]), int(sys.argv[3])
flows, start = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(256)], time.monotonic()
for number in range(count):
    time.sleep(max(0, start + number / rate - time.monotonic()))
    flows[number % 256].sendto(bytes(972), (sys.argv[1], 9000))
"""


def listen(host):
    host.serve(sys.executable, "-c", "import socket, time; sink = socket.socket(type=socket.SOCK_DGRAM);"
               "sink.bind(('', 9000)); print(flush=True); time.sleep(600)")


def over_a_lag(network, old_bin=None, has_nat=False):
    """Two hosts with ECMP stand in for a LAG of four members of 4 Mbit/s."""
    near, first, second, far = (Host(network) for _ in range(4))
    near.wire(first, "near", "192.0.2.0/31", "192.0.2.1/31")
    far.wire(second, "far", "192.0.2.2/31", "192.0.2.3/31")
    for member in range(4):
        first.wire(second, f"member{member}", *(f"198.51.100.{2 * member + side}/31" for side in (0, 1)))
        first.sh(f"tc qdisc add dev member{member} root tbf rate 4mbit burst 10k latency 50ms")
    for side, host in enumerate((second, first)):
        host.sh("sysctl -qw net.ipv4.fib_multipath_hash_policy=1; ip route add default "
                + " ".join(f"nexthop via 198.51.100.{2 * member + side}" for member in range(4)))
    near.sh("ip route add default via 192.0.2.1")
    far.sh("ip route add default via 192.0.2.3")
    a, b = (network.add(name, listen="0.0.0.0:7000", access={"tun": "pl0"}) for name in "ab")
    for port, address in zip(network.link(a, b), ("192.0.2.2", "192.0.2.0")):
        port["neighbor"] = endpoint(address)
    if has_nat:
        first.sh("nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; };"
                 "add rule ip nat out ip saddr 192.0.2.0 snat to 192.0.2.1 fully-random'")
        b.config["port"][0].update(neighbor="any", neighbor_id=1)
    b.bin_dir = old_bin
    near.start(a)
    far.start(b)
    listen(far)
    network.converge()
    return near, first, a, b


def delivers(near, b, rate, count):
    before = b.counter("data", "delivered")
    near.run(sys.executable, "-c", OFFER, "10.2.0.1", str(rate), str(count))
    wait_for(lambda: b.counter("data", "delivered") - before >= 0.99 * count, "the packets", timeout=10)


@pytest.mark.root
@pytest.mark.parametrize("rates", [(10, 1), (1, 10)])
def test_members_of_unequal_unstated_rates_carry_what_fits(network, rates):
    near, far = Host(network), Host(network)
    a, b = (network.add(name, mode="legacy", listen="0.0.0.0:7000", access={"tun": "pl0"}) for name in "ab")
    for member, mbit in enumerate(rates):
        addresses = [f"192.0.2.{2 * member + side}" for side in (0, 1)]
        near.wire(far, f"member{member}", *(f"{address}/31" for address in addresses))
        near.sh(f"tc qdisc add dev member{member} root tbf rate {mbit}mbit burst 10k latency 50ms")
        for port, address in zip(network.link(a, b), reversed(addresses)):
            port["neighbor"] = endpoint(address)
    near.start(a)
    far.start(b)
    listen(far)
    network.converge()
    near.run(sys.executable, "-c", OFFER, "10.2.0.1", "500", "1500")
    delivers(near, b, 500, 1500)


@pytest.mark.root
@pytest.mark.parametrize("neighbor, has_nat", [(None, False), ("0.10.0", False), (None, True)])
def test_one_port_uses_all_members_of_a_lag(network, released, neighbor, has_nat):
    near, first, _, b = over_a_lag(network, neighbor and released(neighbor), has_nat)
    near.run(sys.executable, "-c", OFFER, "10.2.0.1", "1000", "2000")
    delivers(near, b, 1000, 3000)
    assert min(first.bytes_sent(f"member{member}") for member in range(4)) > 300_000


@pytest.mark.root
def test_a_firewall_that_admits_only_the_routers_ports_costs_nothing(network):
    near, first, a, b = over_a_lag(network)
    first.sh("nft 'add table ip f; add chain ip f c { type filter hook forward priority 0; };"
             "add rule ip f c udp sport != 7000-7002 counter drop'")
    near.run(sys.executable, "-c", OFFER, "10.2.0.1", "600", "1200")
    delivers(near, b, 300, 900)
    rule = json.loads(first.sh("nft -j list chain ip f c"))["nftables"][-1]["rule"]
    assert 0 < rule["expr"][1]["counter"]["packets"] < 30
    assert a.port(1)["status"] == "up"
