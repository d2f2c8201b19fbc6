"""How each stack is configured, started and told of a new cost. journal/peers.md explains the settings."""
import ipaddress
import os
import secrets
import shutil
import socket
import subprocess
import threading
import time
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path

from model import State
from network import Network, command, loopback

PLANTAIN_SECRET = secrets.token_hex(32)


@dataclass(frozen=True)
class Settings:
    tools: Path
    bfd_ms: int
    bfd_misses: int
    spf_throttle: str
    programs: Path  # Plantain's
    fast_reroute: bool


def wait_for(path: Path) -> None:
    deadline = time.monotonic() + 60
    while not path.exists():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{path} did not appear")
        time.sleep(0.005)


def link_address(link: int, end: int) -> str:
    return str(ipaddress.IPv4Address("10.128.0.0") + 2 * link + end)


class Router(ABC):
    """One router's daemons. Callers on different threads hold `lock`."""
    ADJACENCY_LOST: str
    LOG = "log"

    def __init__(self, number: int, network: Network, folder: Path, settings: Settings) -> None:
        self.number, self.folder, self.settings = number, folder, settings
        self.space, self.ports = network.spaces[number], network.topology.ports[number]
        self.topology = network.topology
        self.lock = threading.Lock()
        self.daemons: list[subprocess.Popen[bytes]] = []
        self._cpu_of_the_dead = 0.0
        folder.mkdir()

    @staticmethod
    def port_address(router: int, link: int, end: int) -> str:
        return f"{link_address(link, end)}/31"

    @abstractmethod
    def start(self, state: State) -> None: ...

    @abstractmethod
    def set_cost(self, link: int, end: int, state: State) -> None: ...

    @abstractmethod
    def bfd_threads(self) -> list[int]: ...

    def favour_bfd(self) -> None:
        for thread in self.bfd_threads():
            os.setpriority(os.PRIO_PROCESS, thread, -20)

    def restart(self, state: State) -> None:
        self.kill()
        with self.space.entered():
            command("ip route flush table main scope global")
        self.start(state)
        self.favour_bfd()

    def signal(self, number: int) -> None:
        for daemon in self.daemons:
            daemon.send_signal(number)

    def kill(self) -> None:
        self._cpu_of_the_dead = self.cpu_seconds()
        for daemon in self.daemons:
            daemon.kill()
            daemon.wait()
        self.daemons = []
        for path in self.folder.iterdir():
            if path.is_socket():
                path.unlink()

    def cpu_seconds(self) -> float:
        clocks = (~daemon.pid << 3 | 2 for daemon in self.daemons)  # as clock_getcpuclockid makes them
        return self._cpu_of_the_dead + sum(map(time.clock_gettime, clocks))

    def pss_kib(self) -> int:
        rollups = (Path(f"/proc/{daemon.pid}/smaps_rollup").read_text() for daemon in self.daemons)
        return sum(int(rollup.split("Pss:")[1].split()[0]) for rollup in rollups)

    def adjacencies_lost(self) -> int:
        return (self.folder / self.LOG).read_text().count(self.ADJACENCY_LOST)

    def _spawn(self, line: str, environment: dict[str, str]) -> None:
        with self.space.entered(), open(self.folder / "output", "a") as output:
            self.daemons.append(subprocess.Popen(line.split(), stdin=subprocess.DEVNULL, stdout=output,
                                                 stderr=output, env=environment))

    def _connect(self, name: str) -> socket.socket:
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(60)
        connection.connect(str(self.folder / name))
        return connection


class Bird(Router):
    ADJACENCY_LOST = "from Up to Down"

    @staticmethod
    def port_address(router: int, link: int, end: int) -> str:
        """Peer addresses, for which BIRD advertises no prefix."""
        return f"{link_address(link, end)} peer {link_address(link, 1 - end)}/32"

    def _write_config(self, state: State) -> None:
        interfaces = "".join(f'interface "e{link}" {{ type ptp; cost {state.cost(link, end)}; hello 1; '
                             "dead 10; retransmit 2; check link yes; bfd yes; };\n"
                             for link, end in self.ports)
        (self.folder / "config").write_text(f"""router id {loopback(self.number)};
log "{self.folder}/log" all;
protocol device {{}}
protocol kernel {{ ipv4 {{ export all; }}; }}
protocol bfd {{ debug {{ events }};
interface "e*" {{ interval {self.settings.bfd_ms} ms; multiplier {self.settings.bfd_misses}; }}; }}
protocol ospf v2 {{ tick 1; ecmp yes; ipv4 {{ import all; }};
area 0 {{ stubnet {loopback(self.number)}/32;\n{interfaces}}}; }}
""")

    def start(self, state: State) -> None:
        self._write_config(state)
        self._spawn(f"/usr/sbin/bird -f -c {self.folder}/config -s {self.folder}/control", {})
        wait_for(self.folder / "control")

    def bfd_threads(self) -> list[int]:
        main = self.daemons[0].pid
        self._request("show status")  # answered only once the protocols have started
        return [int(thread) for thread in os.listdir(f"/proc/{main}/task") if int(thread) != main]

    def set_cost(self, link: int, end: int, state: State) -> None:
        self._write_config(state)
        self._request("configure")

    def _request(self, line: str) -> None:
        with self._connect("control") as connection, connection.makefile() as replies:
            replies.readline()
            connection.sendall(f"{line}\n".encode())
            last = next(reply for reply in replies if reply[:4].isdigit() and reply[4] == " ")
            if not last.startswith("0"):
                raise RuntimeError(f"BIRD refused '{line}': {last}")


class Frr(Router):
    PROTOCOL_DAEMON: str
    COST_COMMAND: str

    @abstractmethod
    def _protocol_config(self, state: State) -> str: ...

    def start(self, state: State) -> None:
        shutil.chown(self.folder, "frr", "frr")
        interval = self.settings.bfd_ms
        self._start_daemon("zebra", "-s 90000000", {},
                           "zebra work-queue 0\nzebra dplane limit 10000\nno zebra nexthop kernel enable\n")
        self._start_daemon("bfdd", f"--bfdctl {self.folder}/bfdctl",
                           {"LD_PRELOAD": str(self.settings.tools / "libpeers_no_spin.so")},
                           f"bfd\n profile fast\n  receive-interval {interval}\n"
                           f"  transmit-interval {interval}\n"
                           f"  detect-multiplier {self.settings.bfd_misses}\n")
        self._start_daemon(self.PROTOCOL_DAEMON, "", {}, self._protocol_config(state))

    def _start_daemon(self, name: str, options: str, environment: dict[str, str], config: str) -> None:
        stem = self.folder / name
        stem.with_suffix(".conf").write_text(config)
        self._spawn(f"/usr/lib/frr/{name} -f {stem}.conf -i {stem}.pid -z {self.folder}/zserv "
                    f"--vty_socket {self.folder} -P 0 --limit-fds 1024 {options}", environment)
        wait_for(stem.with_suffix(".vty"))

    def kill(self) -> None:
        crash_folders = [f"/var/tmp/frr/{name}.{daemon.pid}"
                         for name, daemon in zip(("zebra", "bfdd", self.PROTOCOL_DAEMON), self.daemons)]
        super().kill()
        for folder in crash_folders:
            shutil.rmtree(folder, ignore_errors=True)

    def bfd_threads(self) -> list[int]:
        return [self.daemons[1].pid]

    def set_cost(self, link: int, end: int, state: State) -> None:
        with self._connect(f"{self.PROTOCOL_DAEMON}.vty") as connection:
            for line in ("enable", "configure terminal", f"interface e{link}",
                         f"{self.COST_COMMAND} {state.cost(link, end)}", "end"):
                connection.sendall(line.encode() + b"\0")
                reply = b""
                while reply[-4:-1] != bytes(3):  # three zeros and a status end each reply
                    if not (part := connection.recv(4096)):
                        raise ConnectionError("FRR closed its terminal")
                    reply += part
                if reply[-1] != 0:
                    raise RuntimeError(f"FRR refused '{line}': {reply!r}")


class FrrOspf(Frr):
    ADJACENCY_LOST = "Full -> "
    PROTOCOL_DAEMON, COST_COMMAND = "ospfd", "ip ospf cost"

    @staticmethod
    def port_address(router: int, link: int, end: int) -> str:
        """Unnumbered."""
        return f"{loopback(router)}/32"

    def _protocol_config(self, state: State) -> str:
        return f"""log file {self.folder}/log
interface lo
 ip ospf area 0
 ip ospf passive
router ospf
 ospf router-id {loopback(self.number)}
 log-adjacency-changes
 timers throttle spf {self.settings.spf_throttle}
 timers throttle lsa all 0
 timers lsa min-arrival 0
""" + "".join(f"""interface e{link}
 ip ospf area 0
 ip ospf network point-to-point
 ip ospf cost {state.cost(link, end)}
 ip ospf hello-interval 1
 ip ospf dead-interval 10
 ip ospf retransmit-interval 2
 ip ospf bfd
 ip ospf bfd profile fast
""" for link, end in self.ports)


class FrrIsis(Frr):
    """With loop-free alternates. Remote ones and TI-LFA need a kernel that forwards MPLS."""
    ADJACENCY_LOST = "from Up to"
    PROTOCOL_DAEMON, COST_COMMAND = "isisd", "isis metric"

    def _protocol_config(self, state: State) -> str:
        return f"""log file {self.folder}/log
router isis core
 is-type level-2-only
 lsp-gen-interval 1
 spf-interval 1
 spf-delay-ietf init-delay 0 short-delay 0 long-delay 0 holddown 0 time-to-learn 0
 log-adjacency-changes
 net 49.0001.0000.0000.{self.number + 1:04}.00
interface lo
 ip router isis core
 isis passive
""" + "".join(f"""interface e{link}
 ip router isis core
 isis network point-to-point
 isis metric {state.cost(link, end)}
 isis hello-interval 1
 isis fast-reroute lfa
 isis bfd
 isis bfd profile fast
""" for link, end in self.ports)


class Plantain(Router):
    """With default timers, behind a TUN device. Every other router is upgraded."""
    ADJACENCY_LOST = "up -> "
    LOG = "output"

    def _write_config(self, state: State) -> None:
        ports = ""
        for number, (link, end) in enumerate(self.ports, start=1):
            far_ports = self.topology.ports[self.topology.links[link].ends[1 - end]]
            ports += (f'{{ number = {number}, interface = "e{link}", cost = {state.cost(link, end)}, '
                      f'neighbor = "{link_address(link, 1 - end)}:7000", '
                      f'neighbor_port = {far_ports.index((link, 1 - end)) + 1} }},\n')
        (self.folder / "router.toml").touch(0o600)
        (self.folder / "router.toml").write_text(f"""id = {self.number + 1}
listen = "0.0.0.0:7000"
mode = "{'legacy' if self.number % 2 else 'multipath'}"
{'fast_reroute = true' if self.settings.fast_reroute else ''}
prefixes = ["{loopback(self.number)}/32"]
key = [{{ id = 1, secret = "{PLANTAIN_SECRET}" }}]
access.tun = "pl0"
port = [\n{ports}]
""")

    def start(self, state: State) -> None:
        self._write_config(state)
        self._spawn(f"{self.settings.programs}/plantaind {self.folder}/router.toml", {})
        wait_for(self.folder / "router.sock")
        self._ask("show routes")  # answered only once the device is up
        with self.space.entered():
            command("ip route add 10.0.0.0/16 dev pl0")

    def bfd_threads(self) -> list[int]:
        return []

    def set_cost(self, link: int, end: int, state: State) -> None:
        self._write_config(state)
        self._ask("reload")

    def _ask(self, request: str) -> None:
        command(f"{self.settings.programs}/plantain {request} -s {self.folder}/router.sock")


STACKS: dict[str, type[Router]] = {"bird": Bird, "frr": FrrOspf, "frr-isis": FrrIsis, "plantain": Plantain}
