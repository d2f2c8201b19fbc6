"""Fragments arrive, and in an order in which Linux joins them."""
import socket
import time
from itertools import pairwise

import pytest

from circuits import IPV4, Circuit, open_socket, paused, receive, start_edge
from customers import Customer, Relay, ip_packet
from raw_packets import UDP, Ends
from routers import wait_for
from test_tun_device import two_hosts

VXLAN = 4789


def test_a_repaired_fragment_stays_near_enough_for_linux_to_join_it(network):
    a, b = network.add("a"), network.add("b")
    relay, lost = Relay(a, b), []
    relay.alter = lambda datagram: lost.append(datagram) if b"<7>" in datagram and not lost else datagram
    network.start()
    sender, receiver, ends = Customer(a), Customer(b), Ends("10.1.0.1", "10.2.0.1")
    bodies = [ends.udp(1, b"<%d>" % number * 1500) for number in range(7, 40)]
    bodies[0] = bodies[0].replace(b"<7>", b"[7]", 1200)
    pieces = [piece for n, body in enumerate(bodies) for piece in ends.fragments(UDP, body, n, 1200)]
    for _ in range(5):  # A host that stalls the sender lets the repair catch up.
        lost.clear()
        receiver.received.clear()
        with paused(a):
            for first in range(0, len(pieces), 40):
                sender.send_raw(b"".join(pieces[first:first + 40]))
        wait_for(lambda: len(receiver.received) == len(pieces), "every piece")
        places = [n for n, piece in enumerate(receiver.received) if b"<7>" in piece or b"[7]" in piece]
        assert max(later - earlier for earlier, later in pairwise(places)) <= 64  # ipfrag_max_dist


def test_a_fresh_middle_fragment_arrives_though_it_comes_before_both_ends(network):
    a = network.add("a")
    network.start()
    customer, ends = Customer(a), Ends("10.1.0.1", "10.1.0.2")
    _, later, _ = ends.fragments(UDP, ends.udp(1, bytes(3000)), 0, 1200)
    customer.send_raw(ip_packet(*ends, b"other" * 50, ttl=128) * 100 + later)
    wait_for(lambda: a.counter("data", "delivered") + a.counter("drops", "handed_back") > 100, "all of them")
    assert a.counter("drops", "handed_back") == 0


@pytest.mark.root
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
        assert receive(application, len(payloads)) == payloads


@pytest.mark.root
@pytest.mark.parametrize("ends", [Ends("10.1.0.2", "10.2.0.2"), Ends("fd00:1::2", "fd00:2::2")])
def test_so_does_each_flow_of_a_tunnel_that_several_workers_share(network, ends):
    hosts, routers = two_hosts(network)
    for host, router in zip(hosts, routers):
        router.config["workers"] = 4
        start_edge(host, router)
    near, far = Circuit(network, hosts[0], 1), Circuit(network, hosts[1], 2)
    tunnel, wire = far.open(socket.AF_INET6), open_socket(network, hosts[1], socket.AF_PACKET)
    tunnel.bind(("::", VXLAN))
    wire.bind(("wire", IPV4))
    network.converge()
    for flow in range(24):
        payloads = [b"<flow>" + bytes([n]) * (2000 if n % 2 else 100) for n in range(60)]
        with paused(routers[0]):
            for n, payload in enumerate(payloads):
                body = ends.udp(50_000 + flow, payload, to_port=VXLAN)
                near.send(ends.fragments(UDP, body, 60 * flow + n, 1200) if n % 2 else
                          [ends.packet(UDP, body)])
        assert receive(tunnel, len(payloads)) == payloads
        time.sleep(0.03)  # Flows that send many fragments within 20 ms would be gathered on one worker.
    assert len({packet[29] % 16 for packet in receive(wire) if b"<flow>" in packet}) > 2, "its lanes"
