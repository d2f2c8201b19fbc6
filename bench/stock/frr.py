"""Debian's FRR in one namespace, configured for OSPFv2 or IS-IS."""
import shutil
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from network import Namespace, loopback

# FRR insists on writing to these, so each process sees its router's folder there.
PRIVATE_FOLDERS = ["unshare", "--mount", "sh", "-ec",
                   "mount -t tmpfs none /var/tmp; mount -t tmpfs none /run;"
                   'mkdir /run/frr; mount --bind . /run/frr; exec "$@"', "sh"]


def wait_for(condition: Callable[[], object], what: str, timeout: float = 60) -> None:
    deadline = time.monotonic() + timeout
    while True:
        start = time.monotonic()
        if condition():
            return
        if start > deadline:
            raise TimeoutError(f"waited {timeout:.0f} s for {what}")
        time.sleep(0.01 + time.monotonic() - start)


def ospf_config(router: int, costs: dict[str, int], is_quick: bool) -> str:
    text = f"router ospf\n ospf router-id {loopback(router)}\n"
    text += " timers throttle lsa all 0\n timers lsa min-arrival 0\n" * is_quick
    for name in "lo", "cust1":
        text += f"interface {name}\n ip ospf area 0\n ip ospf passive\n"
    for name, cost in costs.items():
        text += f"interface {name}\n ip ospf network point-to-point\n ip ospf cost {cost}\n"
        text += " ip ospf hello-interval 1\n ip ospf dead-interval 40\n" * is_quick
        text += " ip ospf retransmit-interval 1\n" * is_quick
        text += " ip ospf area 0\n"
    return text


def isis_config(router: int, costs: dict[str, int], is_quick: bool) -> str:
    text = "router isis core\n is-type level-2-only\n" + " lsp-gen-interval 1\n" * is_quick
    text += f" net 49.0001.0000.0000.{router + 1:04}.00\n"
    for name in "lo", "cust1":
        text += f"interface {name}\n ip router isis core\n isis passive\n"
    for name, cost in costs.items():
        text += f"interface {name}\n ip router isis core\n isis network point-to-point\n isis metric {cost}\n"
        text += " isis hello-interval 1\n isis hello-multiplier 30\n" * is_quick
    return text


CONFIGS = {"ospf": ospf_config, "isis": isis_config}
COST_COMMANDS = {"ospf": "ip ospf cost", "isis": "isis metric"}
DATABASE_COMMANDS = {"ospf": "show ip ospf database", "isis": "show isis database"}


class Frr:
    def __init__(self, space: Namespace, folder: Path, protocol: str, config: str) -> None:
        self.space, self.folder, self.protocol = space, folder, protocol
        self.daemons: list[subprocess.Popen[bytes]] = []
        folder.mkdir()
        shutil.chown(folder, "frr", "frr")
        (folder / "zebra.conf").touch()
        (folder / f"{protocol}d.conf").write_text(config)

    def spawn(self, *line: str) -> "subprocess.Popen[bytes]":
        with self.space.entered(), open(self.folder / f"{Path(line[0]).name}.log", "a") as log:
            return subprocess.Popen([*PRIVATE_FOLDERS, *line], cwd=self.folder, stdin=subprocess.DEVNULL,
                                    stdout=log, stderr=log)

    def start(self) -> None:
        for name in "zebra", f"{self.protocol}d":
            (self.folder / f"{name}.vty").unlink(missing_ok=True)
            self.daemons.append(
                self.spawn(f"/usr/lib/frr/{name}", "-f", f"/run/frr/{name}.conf", "-P0", "--limit-fds=1024"))
            wait_for((self.folder / f"{name}.vty").exists, f"{name} to start in {self.folder}")

    def stop(self, signal: int) -> None:
        while self.daemons:
            self.daemons[-1].send_signal(signal)
            self.daemons.pop().wait()

    def ask(self, *lines: str) -> str:
        """Returns the answer to the last."""
        with socket.socket(socket.AF_UNIX) as terminal:
            terminal.settimeout(60)
            terminal.connect(str(self.folder / f"{self.protocol}d.vty"))
            for line in lines:
                terminal.sendall(line.encode() + b"\0")
                answer = b""
                while answer[-4:-1] != bytes(3) and (part := terminal.recv(1 << 20)):
                    answer += part
                if answer[-4:] != bytes(4):
                    raise RuntimeError(f"FRR refused '{line}': {answer!r}")
        return answer[:-4].decode()

    def configure(self, *lines: str) -> None:
        self.ask("enable", "configure terminal", *lines, "end")

    def set_cost(self, interface: str, cost: int) -> None:
        self.configure(f"interface {interface}", f"{COST_COMMANDS[self.protocol]} {cost}")

    def database_version(self) -> list[str]:
        return [word for word in self.ask(DATABASE_COMMANDS[self.protocol]).split() if word.startswith("0x")]
