"""Small networks of real plantaind processes, each pinned to its own cores, and the load on them."""
import ipaddress
import json
import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
FIRST_PORT = 21000


@dataclass
class Router:
    id: int
    cpus: list[int]  # It has a worker for each.
    host: str = "127.0.0.1"
    options: dict[str, Any] = field(default_factory=dict)
    access: dict[str, Any] = field(default_factory=dict)
    prefixes: list[str] = field(default_factory=list)
    neighbors: list["Router"] = field(default_factory=list, repr=False, compare=False)
    encrypt: bool = False

    @property
    def listen(self) -> str:
        return f"{self.host}:{FIRST_PORT + 10 * self.id}"

    @property
    def data_port(self) -> int:
        return FIRST_PORT + 10 * self.id + 2

    def open_access_port(self) -> None:
        port = self.data_port + 1
        self.access = {"listen": f"127.0.0.1:{port}", "peer": f"127.0.0.1:{port + 1}", "bundle": True}

    def config(self, secret: str) -> str:
        def table(heading: str, values: Json) -> str:
            return heading + "\n" + "".join(f"{key} = {json.dumps(value, separators=(',', '='))}\n"
                                            for key, value in values.items())

        text = table("", {"id": self.id, "name": f"r{self.id}", "mode": "multipath", "listen": self.listen,
                          "metrics": "off", "workers": len(self.cpus), "prefixes": self.prefixes,
                          **self.options})
        text += table("[[key]]", {"id": 1, "secret": secret})
        for neighbor in self.neighbors:
            text += table("[[port]]", {"number": neighbor.id, "neighbor": neighbor.listen,
                                       "neighbor_port": self.id, "cost": 1,
                                       **({"encrypt": True} if self.encrypt else {})})
        return text + (table("[access]", self.access) if self.access else "")


def connect(a: Router, b: Router) -> None:
    a.neighbors.append(b)
    b.neighbors.append(a)


def share_out_prefixes(routers: list[Router], count: int) -> list[tuple[int, str, str]]:
    """Scattered IPv4 and IPv6 prefixes, `count` in all. Returns each pair's owner and addresses."""
    draw = random.Random(1)
    sites = []
    for n, number in enumerate(draw.sample(range(1 << 16, 120 << 16), count // 2)):
        v4 = ipaddress.IPv4Address(number << 8)
        v6 = ipaddress.IPv6Address((0x2000 << 32 | number << 12 | draw.getrandbits(12)) << 80)
        owner = routers[n % len(routers)]
        owner.prefixes += [f"{v4}/24", f"{v6}/48"]
        sites.append((owner.id, str(v4), str(v6)))
    return sites


class Network:
    def __init__(self, folder: Path, processes: dict[int, "subprocess.Popen[bytes]"]) -> None:
        self.folder = folder
        self.processes = processes

    def ask(self, router: int, command: str) -> Any:
        with socket.socket(socket.AF_UNIX) as control:
            control.connect(str(self.folder / f"{router}.sock"))
            control.sendall(json.dumps({"command": command}).encode() + b"\n")
            return json.loads(control.makefile().readline())["result"]

    def is_settled(self, size: int) -> bool:
        try:
            statuses = [self.ask(router, "status") for router in self.processes]
        except OSError:
            return False
        return (all(status["idle"] and status["reachable_routers"] == size for status in statuses)
                and len({status["database_digest"] for status in statuses}) == 1)

    def wait_until_settled(self, size: int) -> None:
        deadline = time.monotonic() + 90
        while not self.is_settled(size):
            if time.monotonic() > deadline or any(p.poll() is not None for p in self.processes.values()):
                log = (self.folder / "log").read_text()
                raise RuntimeError("the routers did not converge:\n" + log[-2000:])
            time.sleep(0.05)


@contextmanager
def child(command: list[Any], **options: Any) -> Iterator["subprocess.Popen[bytes]"]:
    """A process that ends with the block, or with this program."""
    with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, command)], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def pinned(cpus: list[int], *command: Any) -> list[Any]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *command]


@contextmanager
def running(daemon: Path, routers: list[Router], secret: str = "", size: int = 0) -> Iterator[Network]:
    """Starts `routers` and waits until they can reach each other, or `size` routers if more run elsewhere."""
    secret = secret or os.urandom(32).hex()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="plantain-bench-")))
        log = stack.enter_context((folder / "log").open("w"))
        network = Network(folder, {})
        for router in routers:
            config = folder / f"{router.id}.toml"
            config.touch(mode=0o600)
            config.write_text(router.config(secret))
            network.processes[router.id] = stack.enter_context(
                child(pinned(router.cpus, daemon, config), stderr=log))
        network.wait_until_settled(size or len(routers))
        yield network


def customer(ingress: Router, egress: Router, cpu: int) -> Json:
    """Sends into `ingress`, and receives whatever `egress` delivers."""
    return {"ingress": ingress.id, "access": ingress.access["listen"], "listen": egress.access["peer"],
            "cpu": cpu}


def drive(program: Path, customers: list[Json], buffers: int = 1, **job: Any) -> Json:
    """Runs forward-load. Fails unless the packets arrived intact."""
    # All customers' windows together must fit in the socket buffers of the router under test.
    room = min(int(Path("/proc/sys/net/core/rmem_max").read_text()), 4 << 20) * min(buffers + 1, 3) // 2
    job = {"customers": customers, "window_bytes": room // len(customers) * 3 // 4, "trickle": False,
           "size": 0, "router_pid": 0, **job}
    result: Json = json.loads(subprocess.check_output([program], input=json.dumps(job).encode()))
    if result["corrupt"] or not result["delivered"]:
        raise RuntimeError(f"packets arrived corrupt or not at all: {result}")
    result["loss"] = 1 - result["delivered"] / result["sent"]
    return result
