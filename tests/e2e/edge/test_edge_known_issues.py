"""What customers are owed at the edge and do not get. Each is in docs/known-issues.md."""
import pytest

from circuits import Circuit, receive, start_edge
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
