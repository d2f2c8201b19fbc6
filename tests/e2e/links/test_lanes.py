"""A link uses all the workers of either end (rule L15)."""
import select
import socket
import sys
from pathlib import Path

import pytest

from customers import Customer, Relay
from routers import PORT, wait_for
from wired_hosts import Host, endpoint

DATA_CHANNEL, LANES = 2, 16
IP_RECVTTL = 12
# Rounds of so many equal packets to each of 16 hosts.
SEND = """
import socket, sys, time
size, count = map(int, sys.argv[1:])
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_UDP, 103, size)  # UDP_SEGMENT
for _ in range(50):
    for host in range(2, 18):
        sender.sendto(bytes(size * count), (f"10.2.0.{host}", 9))
    time.sleep(0.01)
"""


class Watcher(Relay):
    """Notes the lane, source port and hop limit of each customer's packet from `a`."""

    def __init__(self, a, b):
        self.sources, self.only_hop_limit = set(), None
        super().__init__(a, b)
        self.as_b[DATA_CHANNEL].setsockopt(socket.SOL_IP, IP_RECVTTL, 1)

    def step(self):
        for ready in select.select(self.as_a + self.as_b, [], [], 0.05)[0]:
            datagram, notes, _, (_, port) = ready.recvmsg(65535, 64)
            channel = ready.getsockname()[1] - PORT
            if ready in self.as_a:
                self.as_b[channel].sendto(datagram, (self.a_host, PORT + channel))
                continue
            if b"<customer>" in datagram:
                self.sources.add((datagram[1] % LANES, port, notes[0][2][0]))
            if not notes or self.only_hop_limit in (None, notes[0][2][0]):
                self.send_as_a(channel, datagram)


def sources_of_data(network, a, b, **port):
    """Of 200 hosts' packets, which must all arrive both ways."""
    line = Watcher(a, b)
    b.config["port"][0].update(port)
    network.start()
    near, far = Customer(a), Customer(b)
    for sender, receiver in (near, far), (far, near):
        for first in range(2, 202, 20):
            for host in range(first, first + 20):
                sender.send(receiver.address, b"<customer>", source=f"10.{sender.router.number}.0.{host}")
            wait_for(lambda: len(receiver.received) == first + 18, "the packets")
    assert [router.counter("data_rejected", "wrong_worker") for router in (a, b)] == [0, 0]
    return line.sources


def test_one_worker_reaches_each_of_four_from_its_usual_port(network):
    sources = sources_of_data(network, network.add("a"), network.add("b", workers=4))
    assert {lane % 4 for lane, _, _ in sources} == {0, 1, 2, 3}
    assert {port for _, port, _ in sources} == {PORT + DATA_CHANNEL}
    assert len(sources) == 4


@pytest.mark.root
@pytest.mark.parametrize("kind", ["lone", "bursts"])
def test_a_card_that_joins_datagrams_never_joins_two_lanes(network, kind):
    near, far = Host(network), Host(network)
    near.wire(far, "card", "192.0.2.1/24", "192.0.2.2/24")
    near.sh("ethtool --offload card tso off tx-udp-segmentation off tx-gso-list off")
    # As a real card's interrupts do, it waits for more before it hands up what it has joined.
    far.sh("ethtool --offload card gro on; unshare --mount sh -ec 'mount -t sysfs none /sys;"
           "echo 1000000 > /sys/class/net/card/gro_flush_timeout'")
    a, b = (network.add(name, listen="0.0.0.0:7000", access={"tun": "pl0"}, workers=workers)
            for name, workers in (("a", 1), ("b", 4)))
    for port, address in zip(network.link(a, b), ("192.0.2.2", "192.0.2.1")):
        port["neighbor"] = endpoint(address)
    near.start(a)
    far.start(b)
    network.converge()
    near.run(sys.executable, "-c", SEND, *{"lone": ("100", "1"), "bursts": ("1400", "40")}[kind])
    sent = a.counter("data", "admitted")
    wait_for(lambda: b.counter("data", "delivered") >= sent > 500, "the packets")
    assert not any(b.ask("counters")["data_rejected"][reason] for reason in ("wrong_worker", "malformed"))


def test_a_link_that_is_stated_to_be_slow_keeps_one_lane(network):
    a, b = network.add("a"), network.add("b", workers=4)
    assert len(sources_of_data(network, a, b, capacity_mbps=999)) == 1


@pytest.mark.parametrize("workers", [(1, 4), (4, 1)])
@pytest.mark.parametrize("old", [0, 1])
def test_a_neighbor_of_0_10_0_keeps_a_lane_for_each_sending_worker(network, released, workers, old):
    routers = [network.add(name, workers=count) for name, count in zip("ab", workers)]
    routers[old].bin_dir = released("0.10.0")
    assert len(sources_of_data(network, *routers)) == 1


def test_a_filter_that_admits_only_the_usual_hop_limit_loses_nothing(network):
    a, b = network.add("a"), network.add("b", workers=4)
    line = Watcher(a, b)
    network.start()
    line.only_hop_limit = int(Path("/proc/sys/net/ipv4/ip_default_ttl").read_text())
    near, far = Customer(a), Customer(b)
    for host in range(2, 42):
        near.send(far.address, b"<customer>", source=f"10.1.0.{host}")
    wait_for(lambda: len(far.received) == 40, "the packets", timeout=3)
