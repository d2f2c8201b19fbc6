"""Packets with a DSCP, the ports by which they leave, and links that can be delayed or cut."""
import collections
import heapq
import itertools
import random
import select
import struct
import time

from customers import Background, Customer, ip_packet, udp_socket
from routers import PORT, wait_for


def with_dscp(packet, dscp):
    if packet[0] >> 4 == 6:
        return struct.pack("!H", 0x6000 | dscp << 6) + packet[2:]
    header = packet[:1] + bytes([dscp << 2]) + packet[2:10] + bytes(2) + packet[12:20]
    return header[:10] + struct.pack("!H", -sum(struct.unpack("!10H", header)) % 0xFFFF) + packet[12:]


def without_notes(router, by_port, packets):
    """0.10.0 also counts the pairs' notes that it passes on (rule P11). They are the few beyond `packets`."""
    if not router.bin_dir:
        return by_port
    busiest_first = (port for port, count in by_port.most_common() for _ in range(count))
    return collections.Counter(itertools.islice(busiest_first, packets))


class MarkedTraffic:
    FLOWS = 100

    def __init__(self, *routers):
        self.customers = {router: Customer(router) for router in routers}
        self.numbers = itertools.count()

    def send(self, source, destination, dscp, padding=0):
        """One packet, of IPv4 and IPv6 in turn. Returns its payload."""
        number = next(self.numbers)
        ends = [("10.{}.0.1", "fd00:{}::1")[number % 2].format(end.number) for end in (source, destination)]
        payload = b"%d %d" % (dscp, number) + bytes(padding)
        self.customers[source].send_raw(with_dscp(ip_packet(*ends, payload, number % self.FLOWS + 1), dscp))
        return payload

    def ports(self, source, destination, dscp=0, at=None):
        """Sends a packet of each flow, and returns the ports by which they left `at`, or their ingress."""
        def sent():
            return collections.Counter({port["port"]: port["counters"]["packets_out"]
                                        for port in (at or source).ask("neighbors")})

        before = sent()
        payloads = {self.send(source, destination, dscp) for _ in range(self.FLOWS)}
        wait_for(lambda: payloads <= set(self.customers[destination].received), "the packets to arrive")
        return set(without_notes(at or source, sent() - before, self.FLOWS))


class Wire(Background):
    """Links `a` and `b`. Set `delay` and `jitter`, in seconds each way, or `is_cut`."""

    def __init__(self, a, b, cost=10, delay=0):
        network = a.network
        self.delay, self.jitter, self.is_cut = delay, 0, False
        self.waiting, self.order, self.onward = [], itertools.count(), {}
        self.random = random.Random(1)
        self.ports = network.link(a, b, cost)
        hosts = [f"{network.subnet}.{100 + 10 * end.number + port['number']}"
                 for end, port in zip((a, b), self.ports)]
        for port, host in zip(self.ports, hosts):
            port["neighbor"] = f"{host}:{PORT}"
        for number in range(PORT, PORT + 3):
            near_a, near_b = (network.own(udp_socket(host, number)) for host in hosts)
            self.onward.update({near_a: (near_b, (b.host, number)), near_b: (near_a, (a.host, number))})
        super().__init__()
        network.own(self)

    def step(self):
        wait = max(self.waiting[0][0] - time.monotonic(), 0) if self.waiting else 0.05
        for ready in select.select(list(self.onward), [], [], wait)[0]:
            datagram = ready.recv(65535)
            due = time.monotonic() + self.delay + self.random.uniform(0, self.jitter)
            if not self.is_cut:
                heapq.heappush(self.waiting, (due, next(self.order), datagram, *self.onward[ready]))
        while self.waiting and self.waiting[0][0] <= time.monotonic():
            _, _, datagram, sender, address = heapq.heappop(self.waiting)
            sender.sendto(datagram, address)
