"""One network namespace per router, joined through a middle namespace that stands for the fibre.

A link is two veth pairs that meet in the middle. There nftables passes frames across, or hands them to the
relay if the link has delay. So both routers can lose carrier, or traffic, without being reconfigured.
IS-IS's own frames are not IP, and cross without delay.
"""
import ctypes
import ipaddress
import json
import os
import socket
import struct
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from model import State, Topology

Result = TypeVar("Result")
LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET = 0x40000000
RELAYED_FROM_MS = 0.1  # below this, the kernel's own time per hop is about the link's delay
MIDDLE_IFINDEX = 100_000  # unlike its peer's, or the kernel may hold back a carrier change for a second
MAC = "02:00:00:00:00:01"  # the same everywhere, so that links need no ARP and repairs do not wait for it
SYSCTLS = {
    "ipv4/ip_forward": 1, "ipv4/fib_multipath_hash_policy": 1, "ipv4/igmp_max_memberships": 256,
    "ipv4/icmp_ratemask": 0xFFFF, "ipv4/icmp_ratelimit": 1000,
    **{f"{family}/conf/{scope}/{name}": value for scope in ("all", "default") for family, name, value in (
        ("ipv4", "rp_filter", 0), ("ipv4", "send_redirects", 0), ("ipv4", "accept_local", 1),
        ("ipv4", "ignore_routes_with_linkdown", 1), ("ipv6", "disable_ipv6", 1))}}
# Counts a probe the first time that it leaves by the port it came in on: it is about to revisit a router.
TURN_BACK_COUNTER = """table ip loops {{
  counter turned_back {{}}
  chain forward {{
    type filter hook forward priority 0
    iif . oif {{ {ports} }} udp dport 9000 ip dscp cs0 counter name turned_back ip dscp set cs1
  }}
}}"""


def loopback(router: int) -> str:
    return str(ipaddress.IPv4Address("10.0.0.1") + router)


def command(line: str, text: str = "") -> str:
    return subprocess.run(line.split(), input=text, text=True, check=True, stdout=subprocess.PIPE).stdout


def _checked(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), "cannot use network namespaces; run as root")


class Namespace:
    """Has no name: it ends with the last process that uses it."""

    def __init__(self) -> None:
        with self._returning_home():
            _checked(LIBC.unshare(CLONE_NEWNET))
            self._descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            for name, value in SYSCTLS.items():
                Path("/proc/sys/net", name).write_text(str(value))
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    @staticmethod
    @contextmanager
    def _returning_home() -> Iterator[None]:
        with open("/proc/thread-self/ns/net") as home:
            try:
                yield
            finally:
                _checked(LIBC.setns(home.fileno(), CLONE_NEWNET))

    @contextmanager
    def entered(self) -> Iterator[None]:
        with self._returning_home():
            _checked(LIBC.setns(self._descriptor, CLONE_NEWNET))
            yield


class Network:
    def __init__(self, topology: Topology, port_address: Callable[[int, int, int], str]) -> None:
        self.topology = topology
        self.pool = ThreadPoolExecutor(16)
        self.middle = Namespace()
        self.spaces = [Namespace() for _ in topology.names]
        with self.middle.entered():
            self._lay_fibre()
            self._netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
        self.in_each_router(lambda router: self._set_up_router(router, port_address))

    def in_each_router(self, action: Callable[[int], Result]) -> list[Result]:
        def run(router: int) -> Result:
            with self.spaces[router].entered():
                return action(router)
        return list(self.pool.map(run, range(len(self.spaces))))

    def delayed_ports(self) -> list[tuple[int, int, int]]:
        """For the relay: interface in, interface out, and nanoseconds."""
        return [(MIDDLE_IFINDEX + port, MIDDLE_IFINDEX + (port ^ 1), round(link.delay_ms * 1e6))
                for number, link in enumerate(self.topology.links) if link.delay_ms >= RELAYED_FROM_MS
                for port in (2 * number, 2 * number + 1)]

    def _lay_fibre(self) -> None:
        devices, chains = [], []
        for number, link in enumerate(self.topology.links):
            for port, router in enumerate(link.ends, start=2 * number):
                devices.append(f"link add m{port} index {MIDDLE_IFINDEX + port} up type veth "
                               f"peer name e{number} index {10 + number} address {MAC} "
                               f"netns {self.spaces[router].path}")
                verdict = "accept" if link.delay_ms >= RELAYED_FROM_MS else f"fwd to m{port ^ 1}"
                chains.append(f"chain m{port} {{ type filter hook ingress device m{port} priority 0; "
                              f"policy drop; meta protocol ip iifgroup 0 {verdict}; "
                              f"iifgroup 0 fwd to m{port ^ 1}; }}\n")
        command("ip -batch -", "\n".join(devices))
        for first in range(0, len(chains), 100):
            command("nft -f -", f"table netdev fibre {{\n{''.join(chains[first:first + 100])}}}\n")

    def _set_up_router(self, router: int, port_address: Callable[[int, int, int], str]) -> None:
        ports = self.topology.ports[router]
        lines = ["link set lo up", f"address add {loopback(router)}/32 dev lo"]
        for link, end in ports:
            lines += [f"address add {port_address(router, link, end)} dev e{link}",
                      f"link set e{link} arp off gso_max_segs 1 up"]  # the relay takes single frames
        command("ip -batch -", "\n".join(lines))
        command("nft -f -", TURN_BACK_COUNTER.format(ports=", ".join(f"e{n} . e{n}" for n, _ in ports)))

    def update_link(self, link: int, state: State) -> None:
        """Down takes carrier from both routers. Other failures move the link to a group that is dropped."""
        set_link, request_with_ack, group_attribute, flag_up = 19, 5, 27, 1
        up, group = state.failed_links.get(link) != "link_down", not state.carries(link)
        self._netlink.send(b"".join(
            struct.pack("IHHII" "HHiII" "HHI", 40, set_link, request_with_ack, 0, 0,
                        0, 0, MIDDLE_IFINDEX + 2 * link + end, up, flag_up, 8, group_attribute, group)
            for end in (0, 1)))
        for _ in (0, 1):
            if error := struct.unpack_from("i", self._netlink.recv(4096), 16)[0]:
                raise OSError(-error, f"cannot change link {link}")

    def loop_counts(self) -> Counter[str]:
        def read(_: int) -> Counter[str]:
            names, values = map(str.split, Path("/proc/thread-self/net/snmp").read_text().splitlines()[:2])
            counter = json.loads(command("nft -j list counter ip loops turned_back"))["nftables"][1]
            return Counter(turned_back=counter["counter"]["packets"],
                           ttl_expired=int(values[names.index("InHdrErrors")]))
        return sum(self.in_each_router(read), Counter())
