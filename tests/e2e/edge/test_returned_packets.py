"""A packet that comes back to the network is not delivered again, and a fresh one is never taken for one."""
import sys
from pathlib import Path

import pytest

from customers import Customer, ip_packet
from routers import wait_for
from test_tun_device import two_hosts

# The same datagram, with each of these TTLs. Linux numbers none that may not be cut and has no connection.
REPEAT = """
import socket, sys
client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
client.setsockopt(socket.IPPROTO_IP, 10, 2)  # IP_MTU_DISCOVER: IP_PMTUDISC_DO
for ttl in sys.argv[1:]:
    client.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, int(ttl))
    client.sendto(b"again", ("10.2.0.7", 9))
"""


def test_a_packet_that_enters_again_at_another_router_is_not_delivered_again(network):
    a, border, c = network.build("ab bc ac")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, upstream, receiver = Customer(a), Customer(border), Customer(c)
    # Only the last second's deliveries are known, so the two copies are sent together.
    copies = [ip_packet(sender.address, receiver.address, b"looped", ttl=ttl) for ttl in (64, 62)]
    upstream.send_raw(b"".join(copies))
    upstream.send(receiver.address, b"last", source=sender.address)
    receiver.wait_for(b"last")
    assert receiver.received == [b"looped", b"last"]
    assert c.counter("drops", "handed_back") == 1


def test_a_dual_homed_senders_packets_all_arrive_whatever_their_ttls(network):
    a, b = network.build("ab")
    b.config["prefixes"].append("10.1.0.0/16")
    network.start()
    far, near = Customer(a), Customer(b)
    far.send_raw(ip_packet(far.address, near.address, b"high", ttl=255))
    near.wait_for(b"high")
    near.send_raw(ip_packet(far.address, near.address, b"repeated", ttl=64) * 5)
    wait_for(lambda: near.received.count(b"repeated") == 5, "the fresh packets")


def test_one_identification_with_every_ttl_does_not_swell_the_memory(network):
    a, border = network.build("ab")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, receiver = Customer(a), Customer(border)

    def pages_mapped():
        return int(Path(f"/proc/{border.process.pid}/statm").read_text().split()[0])

    before = pages_mapped()
    for ttl in range(255, 55, -1):
        sender.send_raw(ip_packet(sender.address, receiver.address, bytes([ttl]) * 250, ttl=ttl))
    wait_for(lambda: border.counter("data", "delivered") == 200, "all of them")
    assert pages_mapped() - before < 250_000


@pytest.mark.root
def test_a_repeat_arrives_if_its_ttl_fell_by_less_than_a_return_would_cost(network):
    hosts, (a, b) = two_hosts(network)
    for host, router in zip(hosts, (a, b)):
        host.start(router)
    hosts[1].sh("ip route add blackhole 10.2.0.7")
    network.converge()
    hosts[0].run(sys.executable, "-c", REPEAT, "64", "63", "63", "62")
    wait_for(lambda: b.counter("data", "delivered") + b.counter("drops", "handed_back") == 4, "all four")
    assert b.counter("data", "delivered") == 3
