"""What customers are owed at the edge and do not get. Each is in the README's known issues."""
import time

import pytest

from circuits import Circuit, paused, receive, start_edge
from customers import Customer, ip_packet
from raw_packets import UDP, Ends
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


@known_issue("a router that has restarted does not know what it delivered")
def test_a_packet_that_returns_by_another_router_is_known_after_a_restart(network):
    a, b, border = network.build("ab bc")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, receiver, upstream = Customer(a), Customer(b), Customer(border)
    for attempt in range(10):  # A busy host may not restart it in time.
        payload = b"once %d" % attempt
        wait_for(lambda: sender.send(receiver.address, b"ready " + payload) or
                 b"ready " + payload in receiver.received, "a way")
        deadline = time.monotonic() + 0.9
        sender.send(receiver.address, payload)
        receiver.wait_for(payload)
        b.kill()
        b.start()
        while time.monotonic() < deadline:
            upstream.send_raw(ip_packet(sender.address, receiver.address, payload, ttl=62))
            time.sleep(0.01)
        if receiver.received.count(payload) > 1:
            pytest.fail("it was delivered twice")


@known_issue("its egress forgets it after a second, of which the other router's own wait takes a part")
def test_a_packet_that_a_customer_kept_for_half_a_second_is_known_after_a_stall(network):
    a, b, border = network.build("ab bc")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, receiver, upstream = Customer(a), Customer(b), Customer(border)
    for attempt in range(10):  # On a busy host it may wait so long that it is dropped as stale.
        payload = b"once %d" % attempt
        sender.send(receiver.address, payload)
        receiver.wait_for(payload)
        time.sleep(0.6)
        with paused(border):
            upstream.send_raw(ip_packet(sender.address, receiver.address, payload, ttl=62))
            time.sleep(0.7)
        wait_for(lambda: upstream.send(receiver.address, b"after " + payload) or
                 b"after " + payload in receiver.received, "a later packet")
        if receiver.received.count(payload) > 1:
            pytest.fail("it was delivered twice")


@known_issue("until its first or last fragment comes, it looks like a delivered datagram that was cut anew")
def test_a_fresh_middle_fragment_arrives_though_it_comes_before_both_ends(network):
    a = network.add("a")
    network.start()
    customer, ends = Customer(a), Ends("10.1.0.1", "10.1.0.2")
    _, later, _ = ends.fragments(UDP, ends.udp(1, bytes(3000)), 0, 1200)
    customer.send_raw(ip_packet(*ends, b"other" * 50, ttl=128) * 100 + later)
    wait_for(lambda: a.counter("data", "delivered") + a.counter("drops", "handed_back") > 100, "all of them")
    if a.counter("drops", "handed_back"):
        pytest.fail("it was refused")


@pytest.mark.root
@known_issue("as behind any router, the pieces of broken datagrams fill the host's memory")
def test_a_host_joins_fragments_again_soon_after_heavy_loss(network):
    hosts, routers = two_hosts(network)
    for host, router in zip(hosts, routers):
        start_edge(host, router)
    near, far = Circuit(network, hosts[0], 1), Circuit(network, hosts[1], 2)
    application, ends = far.application(), Ends("fd00:1::2", "fd00:2::2")
    network.converge()
    body = ends.udp(1, bytes(2000))
    for first in range(1, 4000, 500):
        near.send(ends.fragments(UDP, body, number, 1400)[0] for number in range(first, first + 500))
        far.receive(500)
    near.send([*ends.fragments(UDP, body, 0, 1400), ends.packet(UDP, ends.udp(1, b"last"))])
    received = []
    wait_for(lambda: received.extend(receive(application)) or b"last" in received, "a later packet")
    if bytes(2000) not in received:
        pytest.fail("a whole datagram was lost")


@pytest.mark.root
@known_issue("fragments have no ports, so another worker reads them")
def test_a_flow_stays_in_order_though_only_some_of_it_is_fragmented(network):
    hosts, routers = two_hosts(network)
    routers[0].config["workers"] = 4
    for host, router in zip(hosts, routers):
        start_edge(host, router)
    near, far = Circuit(network, hosts[0], 1), Circuit(network, hosts[1], 2)
    application, ends = far.application(), Ends("10.1.0.2", "10.2.0.2")
    network.converge()
    payloads = [bytes([n]) * (2000 if n % 2 else 100) for n in range(60)]
    for port in range(1, 21):
        with paused(routers[0]):
            for n, payload in enumerate(payloads):
                body = ends.udp(port, payload)
                near.send(ends.fragments(UDP, body, 60 * port + n, 1200) if n % 2 else
                          [ends.packet(UDP, body)])
        received = receive(application, len(payloads))
        assert sorted(received) == payloads
        if received != payloads:
            pytest.fail("they came out of order")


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
