"""A map's routers as FRR in namespaces, with plantaind beside it on the upgraded ones.

Each router has a customer with two prefixes. The IGP advertises both, and plantaind only the second.
"""
import ipaddress
import json
import secrets
import signal
import subprocess
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from frr import CONFIGS, Frr, wait_for
from model import State, Topology
from network import Namespace, Network, command, loopback

PLAIN, CARRIED = "172.16.0.0", "172.17.0.0"
FIRST_LINK_ADDRESS = ipaddress.IPv4Address("10.128.0.0")
MARKERS = ipaddress.IPv4Network("10.255.0.0/16")
SECRET = secrets.token_hex(32)


def link_address(link: int, end: int) -> str:
    return str(FIRST_LINK_ADDRESS + 2 * link + end)


def customer_address(kind: str, router: int, host: int = 2) -> str:
    return str(ipaddress.IPv4Address(kind) + 16 * router + host)


class StockNetwork:
    def __init__(self, topology: Topology, protocol: str, programs: Path, folder: Path,
                 is_quick: bool, unnumbered: Container[int] = (),
                 edit: Callable[[int, str], str] = lambda _, config: config) -> None:
        """`edit` may change each router's configuration of FRR."""
        self.topology, self.protocol, self.programs = topology, protocol, programs
        self.wires = Network(topology, lambda router, link, end: f"{loopback(router)}/32"
                             if link in unnumbered else f"{link_address(link, end)}/31")
        self.customers = [Namespace() for _ in topology.names]
        self.wires.in_each_router(self._use_stock_settings)
        self.wires.in_each_router(self._add_customer)
        self.plantainds: dict[int, subprocess.Popen[bytes]] = {}
        self._by_name = {self.name_in_igp(router): router for router in topology.index.values()}
        self.frrs = []
        for router, ports in enumerate(topology.ports):
            costs = {f"e{link}": topology.links[link].costs[end] for link, end in ports}
            config = f"hostname r{router + 1}\n{CONFIGS[protocol](router, costs, is_quick)}"
            self.frrs.append(Frr(self.wires.spaces[router], folder / str(router), protocol,
                                 edit(router, config)))

    @staticmethod
    def _use_stock_settings(_: int) -> None:
        """The namespaces come with two that docs/guide/stock-routers.md does not ask for."""
        for name in "accept_local", "ignore_routes_with_linkdown":
            for setting in Path("/proc/sys/net/ipv4/conf").glob(f"*/{name}"):
                setting.write_text("0")

    def _add_customer(self, router: int) -> None:
        def addresses(host: int) -> list[str]:
            return [f"address add {customer_address(kind, router, host)}/28 dev cust1"
                    for kind in (PLAIN, CARRIED)]
        command("ip -batch -", "\n".join([
            f"link add cust1 up type veth peer name cust1 netns {self.customers[router].path}", *addresses(1),
            *(f"link set e{link} arp on" for link, _ in self.topology.ports[router])]))
        with self.customers[router].entered():
            command("ip -batch -", "\n".join([
                "link set cust1 up", *addresses(2),
                f"route add default via {customer_address(PLAIN, router, 1)}"]))

    @contextmanager
    def running(self) -> Iterator[None]:
        try:
            list(self.wires.pool.map(Frr.start, self.frrs))
            yield
        finally:
            self.wires.pool.shutdown(cancel_futures=True)
            for process in self.plantainds.values():
                process.kill()
                process.wait()
            for frr in self.frrs:
                frr.stop(signal.SIGKILL)

    def name_in_igp(self, router: int) -> str:
        return loopback(router) if self.protocol == "ospf" else f"r{router + 1}"

    def ends_of(self, risk_group: str) -> frozenset[int]:
        if " at " in risk_group:  # one of several parallel links
            offset = int(ipaddress.IPv4Address(risk_group.split()[-1])) - int(FIRST_LINK_ADDRESS)
            return frozenset(self.topology.links[offset // 2].ends)
        return frozenset(self._by_name[name] for name in risk_group.split(" - "))

    def run_in(self, router: int, line: str, text: str = "") -> str:
        with self.wires.spaces[router].entered():
            return command(line, text)

    def prepare(self, router: int, settings: str = "") -> None:
        """As docs/guide/stock-routers.md says."""
        lines = [f"address add {MARKERS[router + 1]}/32 dev lo"]
        for link, end in self.topology.ports[router] if self.protocol == "ospf" else []:
            if (self.frrs[self.topology.links[link].ends[1 - end]].folder / "router.toml").exists():
                continue
            own, peer = link_address(link, end), link_address(link, 1 - end)
            lines += [f"address flush dev e{link}", f"address add {own} peer {peer}/32 dev e{link}"]
        self.run_in(router, "ip -batch -", "\n".join(lines))
        file = self.frrs[router].folder / "router.toml"
        file.touch(0o600)
        file.write_text(f"""id = {router + 1}
name = {json.dumps(self.topology.names[router])}
listen = "0.0.0.0:7000"
prefixes = ["{customer_address(CARRIED, router, 0)}/28"]
key = [{{ id = 1, secret = "{SECRET}" }}]
access.tun = "pl0"
capture.circuits = ["cust1"]
igp = {{ protocol = "{self.protocol}", markers = "{MARKERS}" }}
{settings}
""")

    def start_plantaind(self, router: int) -> None:
        self.plantainds[router] = self.frrs[router].spawn(str(self.programs / "plantaind"), "router.toml")

    def plantain(self, router: int, *words: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([self.programs / "plantain", *words, "-s", "router.sock"],
                              cwd=self.frrs[router].folder, capture_output=True, text=True)

    def show(self, router: int, *what: str) -> Any:
        """None if the router does not answer."""
        return json.loads(self.plantain(router, "show", *what, "--json").stdout or "null")

    def set_cut(self, link: int, is_cut: bool) -> None:
        self.wires.update_link(link, State(self.topology, {link: "link_cut"} if is_cut else {}))

    def await_igp(self) -> None:
        """Until each kernel's next hops to each loopback are those that the map implies."""
        distance = State(self.topology).distance

        def is_routed(router: int) -> bool:
            found = {(route["dst"], hop.get("dev"))
                     for route in json.loads(self.run_in(router, "ip -j route"))
                     for hop in route.get("nexthops", [route])}
            return all(((loopback(far), f"e{number}") in found)
                       == (link.costs[end] + distance[link.ends[1 - end], far] == distance[router, far])
                       for number, end in self.topology.ports[router]
                       for link in [self.topology.links[number]]
                       for far in range(len(self.frrs)))
        for router, name in enumerate(self.topology.names):
            wait_for(lambda: is_routed(router), f"the IGP to converge at {name}", 600)

    def await_tunnels(self) -> None:
        def is_ready(router: int) -> bool:
            igp = self.show(router, "igp") or {}
            return (igp.get("upgraded") == len(self.plantainds)
                    and {tunnel["status"] for tunnel in igp["tunnels"]} == {"up"})
        for router in self.plantainds:
            wait_for(lambda: is_ready(router), f"the tunnels of {self.topology.names[router]}", 120)
