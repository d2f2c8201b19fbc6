"""Four network namespaces in a line: a client, two edge routers and a server. Needs root."""
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CUSTOMERS = ["10.1.0.0/24", "10.2.0.0/24"]
UNDERLAY = ["192.168.1.1", "192.168.1.2"]
SERVER = "10.2.0.2"


@dataclass(frozen=True)
class Shape:
    mtu: int = 1500
    is_card: bool = False  # The routers' link cuts every burst, and its receiver has GRO.
    egress_workers: int = 1
    bgp_routes: int = 0  # In each edge's main table, which makes it a border.


def run(*command: Any, text: str = "") -> str:
    done = subprocess.run(list(map(str, command)), input=text, text=True, capture_output=True, timeout=700)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, command))}: {done.stderr[-500:]}")
    return done.stdout


def ip(space: str, *lines: str) -> str:
    return run("ip", "-n", space, "-batch", "-", text="\n".join(lines) + "\n")


class Line:
    """All that it makes ends with `stack`."""

    def __init__(self, stack: ExitStack, shape: Shape, cores: list[int], load: Path) -> None:
        self.stack, self.shape, self.load = stack, shape, load
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="plantain-edge-")))
        self.spaces = [f"plantain-edge{os.getpid()}-{index}" for index in range(4)]
        self.edges = self.spaces[1:3]
        self.edge_cores = [cores[:1], cores[1:1 + shape.egress_workers]]
        rest = cores[1 + shape.egress_workers:]
        self.client_cores, self.server_cores = rest[::2], rest[1::2]
        self.daemons: list[subprocess.Popen[bytes]] = []
        for space in self.spaces:
            run("ip", "netns", "add", space)
            stack.callback(run, "ip", "netns", "delete", space)
            run("ip", "netns", "exec", space, "sysctl", "-w", "net.ipv4.ip_forward=1",
                "net.ipv6.conf.default.disable_ipv6=1")
        self.join(0, ["10.1.0.2", "10.1.0.1"])
        self.join(1, UNDERLAY, shape.is_card)
        self.join(2, ["10.2.0.1", SERVER])
        ip(self.spaces[0], f"route add {CUSTOMERS[1]} via 10.1.0.1")
        ip(self.spaces[3], f"route add {CUSTOMERS[0]} via 10.2.0.1")

    def join(self, first: int, addresses: list[str], is_card: bool = False) -> None:
        west, east = self.spaces[first:first + 2]
        mtu = self.shape.mtu
        ip(west, f"link add east mtu {mtu} type veth peer west mtu {mtu} netns {east}")
        for space, device, address in zip((west, east), ("east", "west"), addresses):
            if is_card:
                run("ip", "netns", "exec", space, "ethtool", "-K", device, "gro", "on", "tso", "off",
                    "tx-udp-segmentation", "off", "tx-gso-list", "off", "tx-udp_tnl-segmentation", "off",
                    "tx-udp_tnl-csum-segmentation", "off")
                run("tc", "-n", space, "qdisc", "add", "dev", device, "root", "pfifo", "limit", 2000)
            ip(space, f"address add {address}/24 dev {device}", f"link set {device} up", "link set lo up")

    def write(self, name: str, text: str) -> Path:
        path = self.folder / name
        path.touch(mode=0o600)
        path.write_text(text)
        return path

    def start(self, edge: int, *command: Any) -> None:
        cores = ",".join(map(str, self.edge_cores[edge]))
        with (self.folder / "log").open("a") as log:
            daemon = subprocess.Popen(["taskset", "-c", cores, "ip", "netns", "exec", self.edges[edge],
                                       *map(str, command)], stdout=log, stderr=log)
        self.daemons.append(self.stack.enter_context(daemon))
        self.stack.callback(daemon.kill)

    def wait_for(self, what: str, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + 60
        while not condition():
            if time.monotonic() > deadline or any(daemon.poll() is not None for daemon in self.daemons):
                log = self.folder / "log"
                raise RuntimeError(f"no {what}: {log.read_text()[-1000:] if log.exists() else ''}")
            time.sleep(0.02)

    def wait_for_device(self, edge: int, name: str) -> None:
        self.wait_for(name, lambda: f" {name}:" in ip(self.edges[edge], "link show"))

    def wait_for_a_way(self) -> None:
        self.wait_for("way to the server", lambda: self.send(0.05, "--echoes", 0)["echoes_0"]["lost"] == 0)

    def send(self, seconds: float, *traffic: Any, cores: int = 1) -> dict[str, dict[str, float]]:
        """Runs edge-load, on up to `cores` at each end. Fails unless all that arrived was intact."""
        results: dict[str, dict[str, float]] = json.loads(run(
            self.load, "--client", self.spaces[0], "--client-cores", *self.client_cores[:cores],
            "--server", self.spaces[3], "--server-cores", *self.server_cores[:cores],
            "--address", SERVER, "--seconds", seconds, *traffic))
        if any(part["corrupt"] for part in results.values()):
            raise RuntimeError(f"bytes were changed on the way: {results}")
        return results
