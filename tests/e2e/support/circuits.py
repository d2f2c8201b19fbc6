"""A customer's host on a circuit, whose packets a test writes and reads itself. It needs root."""
import contextlib
import ctypes
import os
import select
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

from raw_packets import APPLICATION_PORT
from wired_hosts import Host

CLONE_NEWNET, SO_RCVBUFFORCE, SOL_PACKET, PACKET_IGNORE_OUTGOING = 0x4000_0000, 33, 263, 23
ANY_PROTOCOL, IPV4, IPV6 = 3, 0x0800, 0x86DD
ETHERNET_ADDRESS = "02:00:00:00:00:01"  # Of both ends, so that neither has to ask for the other's.


class Circuit:
    """Joins `provider` to a new host that has 10.n.0.2 and fd00:n::2, and is sent all of those prefixes."""

    def __init__(self, network, provider, n, mtu=1500):
        self.network, self.host = network, Host(network)
        provider.wire(self.host, "circuit")
        for own, host in enumerate((provider, self.host), 1):
            host.sh(f"ip link set circuit address {ETHERNET_ADDRESS} arp off multicast off mtu {mtu};"
                    f"ethtool --offload circuit tx off; ip address add 10.{n}.0.{own}/16 dev circuit;"
                    f"ip address add fd00:{n}::{own}/32 dev circuit")
        provider.sh("sysctl -qw net.ipv6.conf.all.forwarding=1")
        self.host.sh("sysctl -qw net.ipv4.ip_forward=0")
        self.line = self.open(socket.AF_PACKET)
        self.line.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
        self.line.bind(("circuit", ANY_PROTOCOL))

    def open(self, family):
        return open_socket(self.network, self.host, family)

    def application(self):
        listener = self.open(socket.AF_INET6)
        listener.bind(("::", APPLICATION_PORT))
        return listener

    def send(self, packets):
        address = bytes.fromhex(ETHERNET_ADDRESS.replace(":", ""))
        for packet in packets:
            self.line.sendto(packet, ("circuit", IPV6 if packet[0] >> 4 == 6 else IPV4, 0, 0, address))

    def receive(self, count=0):
        """Leaves out IPv6's reports of multicast groups."""
        return receive(self.line, count, lambda packet: packet[0] >> 4 == 4 or packet[24] != 0xFF)


def open_socket(network, host, family):
    def open_inside():
        with open(f"/proc/{host.pid}/ns/net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
        return socket.socket(family, socket.SOCK_DGRAM)

    with ThreadPoolExecutor(1) as thread:
        opened = network.own(thread.submit(open_inside).result())
    opened.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
    return opened


def receive(source, count=0, is_wanted=lambda message: True):
    """All that has come. It waits for `count`, unless nothing comes for 10 s."""
    messages = []
    while select.select([source], [], [], 10 if len(messages) < count else 0)[0]:
        if is_wanted(message := source.recv(65536)):
            messages.append(message)
    return messages


def start_edge(host, router, wrapper=()):
    router.start(wrapper=[*host.wrapper, *wrapper])
    host.sh("ip route add 10.0.0.0/8 dev pl0; ip route add fd00::/16 dev pl0")


@contextlib.contextmanager
def paused(router):
    router.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, router.process.pid, os.WSTOPPED)
    try:
        yield
    finally:
        router.process.send_signal(signal.SIGCONT)
