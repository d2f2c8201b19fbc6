"""Four network namespaces in a line: a client, two edge routers and a server. Needs root."""
import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CUSTOMERS = ["10.1.0.0/16", "10.2.0.0/16"]
UNDERLAY = ["192.168.1.1", "192.168.1.2"]
SERVER = "10.2.0.2"
SERVER_IN_TUNNEL = "172.20.0.2"
VXLAN_OVERHEAD = 50
WARM_UP_S = 0.5  # edge-load's.
Results = dict[str, dict[str, float]]


@dataclass(frozen=True)
class Shape:
    mtu: int = 1500
    is_card: bool = False  # The routers' link cuts every burst, and its receiver has GRO.
    fibre_ms: int = 0  # The round trip of that link.
    bgp_routes: int = 0  # In each edge's main table, which makes it a border.


def run(*command: Any, text: str = "") -> str:
    done = subprocess.run(list(map(str, command)), input=text, text=True, capture_output=True, timeout=700)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, command))}: {done.stderr[-500:]}")
    return done.stdout


def ip(space: str, *lines: str) -> str:
    return run("ip", "-n", space, "-batch", "-", text="\n".join(lines) + "\n")


def write_cores(space: str, path: str, cores: list[int]) -> None:
    mask = sum(1 << core for core in cores).to_bytes(4 * (max(cores) // 32 + 1), "big").hex(",", 4)
    run("ip", "netns", "exec", space, "tee", f"/sys/class/net/{path}", text=mask)


def idle_seconds(cores: list[int]) -> float:
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][4]) for core in cores) / os.sysconf("SC_CLK_TCK")


class Rig:
    """Namespaces, and programs on cores of their own. All that it makes ends with `stack`."""

    def __init__(self, stack: ExitStack, cores: list[int], tools: Path) -> None:
        self.stack, self.free_cores, self.tools = stack, list(cores), tools
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="plantain-edge-")))
        self.spaces: list[str] = []
        self.daemons: list[subprocess.Popen[bytes]] = []
        self.routers: list[tuple[int, int, list[int]]] = []  # Id, process and cores.
        self.write("keys", f'[[key]]\nid = 1\nsecret = "{os.urandom(32).hex()}"\n')

    def take_cores(self, count: int) -> list[int]:
        if count > len(self.free_cores):
            raise RuntimeError(f"needs at least {count - len(self.free_cores)} more cores")
        taken, self.free_cores = self.free_cores[:count], self.free_cores[count:]
        return taken

    def make_space(self) -> str:
        space = f"plantain-edge{os.getpid()}-{len(self.spaces)}"
        self.spaces.append(space)
        run("ip", "netns", "add", space)
        self.stack.callback(run, "ip", "netns", "delete", space)
        run("ip", "netns", "exec", space, "sysctl", "-w", "net.ipv4.ip_forward=1",
            "net.ipv6.conf.default.disable_ipv6=1", "net.ipv4.tcp_no_metrics_save=1")
        ip(space, "link set lo up")
        return space

    def write(self, name: str, text: str) -> Path:
        path = self.folder / name
        path.touch(mode=0o600)
        path.write_text(text)
        return path

    def start(self, space: str, cores: list[int], *command: Any) -> int:
        with (self.folder / "log").open("a") as log:
            daemon = subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), "ip", "netns", "exec",
                                       space, *map(str, command)], stdout=log, stderr=log)
        self.daemons.append(self.stack.enter_context(daemon))
        self.stack.callback(daemon.kill)
        return daemon.pid

    def start_router(self, programs: Path, router: int, space: str, cores: list[int],
                     settings: list[str]) -> None:
        lines = [f"id = {router}", 'key_file = "keys"', 'metrics = "off"', f"workers = {len(cores)}"]
        config = self.write(f"{router}.toml", "\n".join(lines + settings) + "\n")
        process = self.start(space, cores, programs / "plantaind", config)
        self.routers.append((router, process, cores))

    def has_converged(self, router: int) -> bool:
        with socket.socket(socket.AF_UNIX) as control:
            if control.connect_ex(str(self.folder / f"{router}.sock")) != 0:
                return False
            control.sendall(b'{"command": "status"}\n')
            status = json.loads(control.makefile().readline()).get("result", {})
        return bool(status.get("idle") and status["reachable_routers"] == len(self.routers))

    def settle(self) -> None:
        """Waits for the routers, and gives each worker a core."""
        for router, process, cores in self.routers:
            self.wait_for("convergence", lambda: self.has_converged(router))
            workers = sorted(int(task.name) for task in Path(f"/proc/{process}/task").iterdir()
                             if (task / "comm").read_text() == "data\n")
            for worker, core in zip(workers, cores):
                os.sched_setaffinity(worker, [core])

    def wait_for(self, what: str, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + 60
        while not condition():
            if time.monotonic() > deadline or any(daemon.poll() is not None for daemon in self.daemons):
                log = self.folder / "log"
                raise RuntimeError(f"no {what}: {log.read_text()[-1000:] if log.exists() else ''}")
            time.sleep(0.02)

    def run_load(self, watched: list[int], seconds: float, *options: Any) -> tuple[Results, float]:
        """Fails unless all that arrived was intact. Also returns how many watched cores were busy."""
        busy = 0.0
        with ThreadPoolExecutor() as pool:
            load = pool.submit(run, self.tools / "edge-load", "--seconds", seconds, *options)
            if watched:
                time.sleep(WARM_UP_S + 0.1 * seconds)
                start, idle = time.monotonic(), idle_seconds(watched)
                time.sleep(0.8 * seconds)
                busy = len(watched) - (idle_seconds(watched) - idle) / (time.monotonic() - start)
        results: Results = json.loads(load.result())
        if any([part.pop("corrupt") for part in results.values()]):
            raise RuntimeError(f"bytes were changed on the way: {results}")
        return results, busy


class Line(Rig):
    def __init__(self, stack: ExitStack, cores: list[int], tools: Path, shape: Shape, workers: list[int],
                 overhead: int) -> None:
        """`workers` has the ingress's and the egress's. The customers' MTU is `overhead` below the link's."""
        super().__init__(stack, cores, tools)
        self.shape, self.workers, self.customers_mtu = shape, workers, shape.mtu - overhead
        self.moves_flows = False  # The egress may deliver a flow on any of its cores.
        self.edge_cores = [self.take_cores(count) for count in workers]
        fibre_cores = self.take_cores(2 if shape.fibre_ms else 0)
        rest = self.take_cores(max(2, len(self.free_cores)))
        self.client_cores, self.server_cores = rest[::2], rest[1::2]
        self.edges = [self.make_space() for _ in range(4)][1:3]
        self.join(0, ["10.1.0.2/16", "10.1.0.1/16"], self.customers_mtu, workers[0])
        self.join(1, [f"{address}/24" for address in UNDERLAY], shape.mtu, max(workers), fibre_cores)
        self.join(2, ["10.2.0.1/16", f"{SERVER}/16"], self.customers_mtu, workers[1])
        ip(self.edges[1], "neighbor add 10.2.0.3 lladdr 02:00:00:00:00:03 dev east")  # See many_flows.cpp.
        for end, space in enumerate(self.spaces[::3]):
            ip(space, f"route add {CUSTOMERS[1 - end]} via 10.{end + 1}.0.1",
               f"link add private mtu {self.customers_mtu - VXLAN_OVERHEAD} type vxlan id 7 dstport 4789 "
               f"local 10.{end + 1}.0.2 remote 10.{2 - end}.0.2",
               f"address add 172.20.0.{end + 1}/24 dev private", "link set private up")
        for edge, device in enumerate(("east", "west") if shape.is_card else ()):
            self.make_card(edge, device)

    def join(self, first: int, addresses: list[str], mtu: int, queues: int,
             fibre_cores: list[int] | None = None) -> None:
        west, east = self.spaces[first:first + 2]
        if fibre_cores:
            self.start(west, fibre_cores, self.tools / "edge-fibre", west, east, self.shape.fibre_ms,
                       "--cores", *fibre_cores)
            self.wait_for_device(1, "west")
            for space in self.spaces[::3]:  # So that a few streams can fill it.
                run("ip", "netns", "exec", space, "sysctl", "-w",
                    *(f"net.ipv4.tcp_{way}mem=4096 131072 {64 << 20}" for way in "rw"))
        else:
            both = f"numtxqueues {queues} numrxqueues {queues}"
            ip(west, f"link add east address 02:00:00:00:00:02 {both} type veth "
                     f"peer west address 02:00:00:00:00:01 {both} netns {east}")
        for space, device, address in zip((west, east), ("east", "west"), addresses):
            ip(space, f"address add {address} dev {device}",
               f"link set {device} mtu {mtu} txqueuelen 8000 up")

    def make_card(self, edge: int, device: str) -> None:
        """Each core gets a queue. With one for all, whichever core held it would do the others' work."""
        space, queues = self.edges[edge], max(self.workers)
        run("ip", "netns", "exec", space, "ethtool", "-K", device, "gro", "on", "tso", "off",
            "tx-udp-segmentation", "off", "tx-gso-list", "off", "tx-udp_tnl-segmentation", "off",
            "tx-udp_tnl-csum-segmentation", "off")
        places = [f"parent 1:{queue + 1:x} pfifo limit 2000" for queue in range(queues)]
        for place in ["root handle 1: mq", *places] if queues > 1 else ["root pfifo limit 2000"]:
            run("tc", "-n", space, "qdisc", "add", "dev", device, *place.split())
        for queue, core in enumerate(self.edge_cores[edge] if queues > 1 else []):
            write_cores(space, f"{device}/queues/tx-{queue}/xps_cpus", [core])

    def wait_for_device(self, edge: int, name: str) -> None:
        self.wait_for(name, lambda: f" {name}:" in ip(self.edges[edge], "link show"))

    def wait_for_a_way(self) -> None:
        self.wait_for("way to the server", lambda: self.send(0.05, "--echoes", 0)["echoes_0"]["lost"] == 0)

    def ends(self, cores: int, address: str = SERVER) -> list[Any]:
        """edge-load's options for up to `cores` at each end."""
        return ["--client", self.spaces[0], "--client-cores", *self.client_cores[:cores], "--address",
                address, "--server", self.spaces[3], "--server-cores", *self.server_cores[:cores]]

    def send(self, seconds: float, *traffic: Any, cores: int = 1) -> Results:
        return self.run_load([], seconds, *self.ends(cores), *traffic)[0]

    def fill(self, seconds: float, *traffic: Any, address: str = SERVER) -> tuple[Results, float]:
        """For traffic that takes all it can get. Also returns how many cores the two edges kept busy."""
        return self.run_load(sum(self.edge_cores, []), seconds, *self.ends(max(2, *self.workers), address),
                             *traffic)
