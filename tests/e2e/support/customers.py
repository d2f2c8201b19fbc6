"""Customers on routers' access ports, and a relay that sits on a link."""
import contextlib
import ipaddress
import queue
import select
import socket
import struct
import threading
import time

from routers import ACCESS_PORT, CUSTOMER_PORT, PORT, wait_for

UDP = 17


def udp_socket(host, port):
    result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    result.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    result.bind((host, port))
    return result


def ip_packet(source, destination, payload, source_port=1000, destination_port=80, ttl=64):
    """UDP, in IPv4 or IPv6."""
    addresses = ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed
    udp = struct.pack("!4H", source_port, destination_port, 8 + len(payload), 0) + payload
    if ":" in source:
        return struct.pack("!IHBB", 6 << 28, len(udp), UDP, ttl) + addresses + udp
    start = struct.pack("!BBHIBB", 0x45, 0, 20 + len(udp), 0, ttl, UDP)
    checksum = -sum(struct.unpack("!9H", start + addresses)) % 0xFFFF
    return start + struct.pack("!H", checksum) + addresses + udp


class Background:
    """Calls step() on a thread of its own until closed."""

    def __init__(self):
        self.closing = threading.Event()
        self.thread = threading.Thread(target=self.loop)
        self.thread.start()

    def loop(self):
        while not self.closing.is_set():
            self.step()

    def close(self):
        self.closing.set()
        self.thread.join()


class Customer(Background):
    """`received` holds the UDP payloads that the router has delivered."""

    def __init__(self, router):
        self.router = router
        self.address = f"10.{router.number}.0.1"
        self.received = []
        self.socket = router.network.own(udp_socket(router.host, CUSTOMER_PORT))
        super().__init__()
        router.network.own(self)

    def step(self):
        if select.select([self.socket], [], [], 0.05)[0]:
            packet = self.socket.recv(65535)
            self.received.append(packet[28 if packet[0] >> 4 == 4 else 48:])

    def send_raw(self, datagram):
        self.socket.sendto(datagram, (self.router.host, ACCESS_PORT))

    def send(self, destination, payload, source=None, source_port=1000):
        self.send_raw(ip_packet(source or self.address, destination, payload, source_port))

    def wait_for(self, payload):
        wait_for(lambda: payload in self.received, f"{payload!r} to reach {self.router.name}")


class Stream(Background):
    """Up to 1,000 numbered packets a second, over 64 flows."""

    def __init__(self, sender, receiver):
        self.sender, self.receiver, self.sent = sender, receiver, 0
        super().__init__()

    def step(self):
        self.sender.send(self.receiver.address, str(self.sent).encode(), source_port=self.sent % 64 + 1)
        self.sent += 1
        time.sleep(0.001)

    def let_pass(self, count):
        target = self.sent + count
        wait_for(lambda: self.sent >= target, "packets to be sent")


@contextlib.contextmanager
def lossless_traffic(source, destination):
    """Every packet sent before, during and just after the block must arrive exactly once."""
    receiver = Customer(destination)
    with contextlib.closing(Stream(Customer(source), receiver)) as stream:
        stream.let_pass(100)
        yield stream
        stream.let_pass(200)
    with contextlib.suppress(AssertionError):
        wait_for(lambda: len(receiver.received) >= stream.sent, "the last packets", timeout=10)
    numbers = sorted(map(int, receiver.received))
    lost = sorted(set(range(stream.sent)) - set(numbers))
    drops = {router.name: [drop for drop in router.ask("counters")["drops"].items() if drop[1]]
             for router in source.network.running()}
    assert not lost, f"lost {len(lost)} of {stream.sent}, from number {lost[0]}; drops: {drops}"
    assert len(numbers) == stream.sent


class Relay(Background):
    """Links `a` and `b` through sockets of its own, and keeps all that `a` sends, as (channel, datagram)."""

    def __init__(self, a, b):
        network = a.network
        self.b = b
        self.from_a = []
        self.alter = lambda datagram: datagram  # For what `a` sends. None drops the datagram.
        self.as_a, self.as_b = ([network.own(udp_socket(f"{network.subnet}.{host}", PORT + channel))
                                 for channel in range(3)] for host in (201, 202))
        self.a_host = a.host
        port_of_a, port_of_b = network.link(a, b)
        port_of_a["neighbor"] = f"{network.subnet}.202:{PORT}"
        port_of_b["neighbor"] = f"{network.subnet}.201:{PORT}"
        super().__init__()
        network.own(self)

    def step(self):
        for ready in select.select(self.as_a + self.as_b, [], [], 0.05)[0]:
            datagram = ready.recv(65535)
            channel = ready.getsockname()[1] - PORT
            if ready in self.as_a:
                self.as_b[channel].sendto(datagram, (self.a_host, PORT + channel))
            elif altered := self.alter(datagram):
                self.send_as_a(channel, altered)
                self.from_a.append((channel, altered))

    def send_as_a(self, channel, datagram):
        self.as_a[channel].sendto(datagram, (self.b.host, PORT + channel))


class SlowRelay(Relay):
    """Once `is_slow` is set, all that `a` sends waits in one queue for a line of 1 Mbit/s."""

    def __init__(self, a, b):
        self.is_slow, self.waiting = False, queue.SimpleQueue()
        super().__init__(a, b)
        a.network.own(Line(self.waiting, super().send_as_a))

    def send_as_a(self, channel, datagram):
        if self.is_slow:
            self.waiting.put((channel, datagram))
        else:
            super().send_as_a(channel, datagram)


class Line(Background):
    def __init__(self, waiting, send):
        self.waiting, self.send = waiting, send
        super().__init__()

    def step(self):
        with contextlib.suppress(queue.Empty):
            channel, datagram = self.waiting.get(timeout=0.05)
            time.sleep(len(datagram) * 8 / 1e6)
            self.send(channel, datagram)
