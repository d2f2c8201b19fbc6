"""The same drawn packets cross Plantain and plain Linux routers, and must arrive alike, byte for byte."""
import itertools
import random
import time
from collections import defaultdict

import pytest

from circuits import Circuit, paused, receive, start_edge
from raw_packets import ACK, GRE, IP_IN_IP, PUSH, TCP, UDP, Ends, flow_of
from routers import wait_for
from test_tun_device import two_hosts
from wired_hosts import Host

pytestmark = pytest.mark.root

FAR_MTU = 1400
WITHOUT_BPF = ["setpriv", "--bounding-set=-bpf,-sys_admin"]
# A burst fits the device's queue, and is enough to make an egress join UDP.
BURSTS, BURST_PACKETS = 8, 1200


class Traffic:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.numbers = defaultdict(itertools.count)

    def ends(self, hosts=2):
        host = self.random.randint(1, hosts)
        return self.random.choice([Ends(f"10.1.{hosts}.{host}", "10.2.0.2"),
                                   Ends(f"fd00:1::{hosts}:{host}", "fd00:2::2")])

    def payloads(self):
        """Of one size, which may be tiny or too much for the far circuit. The last may be shorter."""
        draw = self.random
        size = draw.choice([draw.randint(1, 10), draw.randint(11, 1300), 1420])
        sizes = [size] * draw.randint(1, 8) + [draw.choice([size, draw.randint(1, size)])]
        return [draw.randbytes(each) for each in sizes]

    def datagrams(self):
        ends, port, first = self.ends(), self.random.randint(1, 65535), self.random.randrange(65536)
        return [ends.packet(UDP, ends.udp(port, payload, self.random.random() < 0.95), number)
                for number, payload in enumerate(self.payloads(), first)]

    def segments(self):
        ends, port, first = self.ends(), self.random.randint(1, 65535), self.random.randrange(2**32)
        payloads = self.payloads()
        flags = [ACK] * (len(payloads) - 1) + [ACK | PUSH]
        return [ends.packet(TCP, ends.tcp(port, first + n * len(payloads[0]), payload, flags[n]), first + n)
                for n, payload in enumerate(payloads)]

    def tunnel(self):
        ends = self.ends()
        protocol, header = self.random.choice([(IP_IN_IP, b""), (GRE, bytes.fromhex("2000080000000007"))])
        inner = Ends("172.16.0.1", "172.16.0.2")
        return [ends.packet(protocol, header + inner.packet(UDP, inner.udp(port, payload)))
                for port, payload in enumerate(self.payloads(), 1)]

    def lossy_fragments(self):
        """With no checksum to hide a splice. IPv4's numbers come round quickly, as they do at a high rate."""
        ends = self.ends(hosts=1)
        number = next(self.numbers[ends]) % (2**32 if ends.is_ipv6 else 60)
        body = ends.udp(1, self.random.randbytes(3000), has_checksum=ends.is_ipv6)
        pieces = ends.fragments(UDP, body, number, 1200)[::self.random.choice([1, 1, -1])]
        return [piece for piece in pieces if self.random.random() > 0.15]

    def long_datagram(self):
        ends = self.ends(hosts=200)
        body = ends.udp(1, self.random.randbytes(self.random.randint(1500, 60_000)))
        return ends.fragments(UDP, body, next(self.numbers[ends]), 1304)

    def burst(self):
        """Runs of packets, several of them under way at once."""
        kinds = {self.datagrams: 4, self.segments: 4, self.tunnel: 2, self.lossy_fragments: 30,
                 self.long_datagram: 1}
        packets, runs = [], [[] for _ in range(4)]
        while len(packets) < BURST_PACKETS:
            run = self.random.choice(runs)
            run += [] if run else self.random.choices(list(kinds), kinds.values())[0]()
            packets += run[:1]
            del run[:1]
        return packets + sum(runs, [])


class Crossing:
    def __init__(self, network, first, last):
        self.near, self.far = Circuit(network, first, 1), Circuit(network, last, 2, FAR_MTU)
        self.application = self.far.application()


def linux_routers(network):
    """Three, since the backbone is one hop between its two hosts."""
    first, middle, last = Host(network), Host(network), Host(network)
    middle.sh("sysctl -qw net.ipv6.conf.all.forwarding=1")
    for n, edge in enumerate((first, last), 1):
        edge.wire(middle, f"wire{n}", f"192.0.2.{n}/32", f"192.0.2.1{n}/32")
        for host, prefixes in (edge, "10.0.0.0/8 fd00::/16"), (middle, f"10.{n}.0.0/16 fd00:{n}::/32"):
            host.sh(f"ip link set wire{n} address 02:00:00:00:00:01 arp off;"
                    f"for prefix in {prefixes}; do ip route add $prefix dev wire{n}; done")
    return first, last


def by_flow(packets):
    flows = defaultdict(list)
    for packet in packets:
        flows[flow_of(packet)].append(packet)
    return flows


@pytest.mark.big  # A router that is short of CPU drops some of a burst on purpose (rules P3 and P7).
@pytest.mark.usefixtures("calm_host")
@pytest.mark.parametrize("workers, wrapper", [(1, []), (4, []), (3, WITHOUT_BPF)],
                         ids=["one worker", "four workers", "three without CAP_BPF"])
def test_packets_arrive_as_through_linux_routers(network, workers, wrapper):
    hosts, routers = two_hosts(network)
    for host, router in zip(hosts, routers):
        router.config["workers"] = workers
        start_edge(host, router, wrapper)
    plain, ours = Crossing(network, *linux_routers(network)), Crossing(network, *hosts)
    network.converge()
    traffic = Traffic(seed=workers)
    for _ in range(BURSTS):
        burst = traffic.burst()
        plain.near.send(burst)
        time.sleep(0.1)  # Linux nearly always forwards within the sender's own call.
        owed, owed_datagrams = plain.far.receive(), receive(plain.application)
        assert len(burst) * 0.7 < len(owed) < len(burst) and len(owed_datagrams) > 50

        with paused(routers[0]):  # So that they come at full speed, however slow this test is.
            ours.near.send(burst)
        got, expected = by_flow(ours.far.receive(len(owed))), by_flow(owed)
        assert [flow for flow in {*got, *expected} if got[flow] != expected[flow]] == []
        are_alike = sorted(receive(ours.application, len(owed_datagrams))) == sorted(owed_datagrams)
        assert are_alike, "the application got other datagrams"


def test_orphaned_fragments_cost_a_host_the_same_datagrams_as_through_linux_routers(network):
    hosts, routers = two_hosts(network)
    for host, router in zip(hosts, routers):
        start_edge(host, router)
    crossings = Crossing(network, *linux_routers(network)), Crossing(network, *hosts)
    network.converge()
    ends, joined = Ends("fd00:1::2", "fd00:2::2"), []
    for crossing in crossings:
        joined.append([])
        for first in range(0, 6000, 500):  # Each turn ends with one whole datagram.
            body = ends.udp(1, bytes(2000))
            orphans = [ends.fragments(UDP, body, first + n, 1200)[0] for n in range(1, 500)]
            whole = ends.fragments(UDP, body, first, 1200)
            packets = [*orphans, *whole, ends.packet(UDP, ends.udp(1, b"last"))]
            crossing.near.send(packets)
            assert crossing.far.receive(len(packets))[-1].endswith(b"last")
            received = []
            wait_for(lambda: received.extend(receive(crossing.application)) or b"last" in received, "all")
            joined[-1].append(bytes(2000) in received)
    plain, ours = joined
    assert plain[0] and not plain[-1]
    assert ours.count(True) >= plain.count(True)


def test_a_datagram_is_whole_though_its_egress_reloads_between_its_fragments(network):
    hosts, routers = two_hosts(network)
    for host, router in zip(hosts, routers):
        start_edge(host, router)
    ours, ends = Crossing(network, *hosts), Ends("10.1.0.2", "10.2.0.2")
    network.converge()
    payload = random.Random(1).randbytes(60_000)
    *pieces, last = ends.fragments(UDP, ends.udp(1, payload), 1, 1304)
    ours.near.send(pieces)
    assert len(ours.far.receive(len(pieces))) == len(pieces)
    routers[1].reload()
    ours.near.send([last])
    assert receive(ours.application, 1) == [payload]
