"""Network namespaces on one bridge that stand in for a lab's hosts. Needs root."""
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

MOST_HOSTS = 254
QUEUE_MS = 130


def ip(*words: str) -> None:
    subprocess.run(["ip", *words], check=True)


class Hosts:
    """Each host has a 1,500-byte link, its own monotonic clock, and its folders under `folder`."""

    def __init__(self, count: int, plantain: Path, folder: Path) -> None:
        self.plantain = plantain
        self.folder = folder
        self.switch, *self.names = [f"plantain-hosts{os.getpid()}-{index}" for index in range(count + 1)]
        self.addresses = [f"192.0.2.{index + 1}" for index in range(count)]
        self.labs: dict[int, subprocess.Popen[bytes]] = {}
        self.scenario = Path()
        self.zero = 0.0
        self.options: list[str | Path] = []

    def build(self) -> None:
        (self.folder / "hosts").write_text("\n".join(self.addresses))
        (self.folder / "keys").write_text(f'[[key]]\nid = 1\nsecret = "{os.urandom(32).hex()}"\n')
        (self.folder / "keys").chmod(0o600)
        ip("netns", "add", self.switch)
        ip("-n", self.switch, "link", "add", "switch", "up", "type", "bridge")
        for index, name in enumerate(self.names):
            ip("netns", "add", name)
            port = f"port{index}"
            ip("-n", name, "link", "add", "eth0", "type", "veth", "peer", port, "netns", self.switch)
            ip("-n", self.switch, "link", "set", port, "master", "switch", "up")
            ip("-n", name, "address", "add", f"{self.addresses[index]}/24", "dev", "eth0")
            for device in ("lo", "eth0"):
                ip("-n", name, "link", "set", device, "up")

    def limit_rate(self, mbit: int) -> None:
        """Each host sends through one queue, which drops what would wait longer than QUEUE_MS."""
        for name in self.names:
            subprocess.run(["tc", "-n", name, "qdisc", "replace", "dev", "eth0", "root", "tbf", "rate",
                            f"{mbit}mbit", "burst", "128k", "latency", f"{QUEUE_MS}ms"], check=True)

    def remove(self) -> None:
        for index in self.labs:
            self.cut_power(index)
        for name in (self.switch, *self.names):
            subprocess.run(["ip", "netns", "delete", name])

    def start_all(self, scenario: Path, lead_seconds: float | None = None) -> None:
        """Given no lead, the hosts choose time 0, and host 0 gathers their traces and writes report.json."""
        self.scenario = scenario
        if lead_seconds:
            self.zero = time.time() + lead_seconds
            self.options += ["--start", str(self.zero)]
        else:
            self.options += ["--report", self.folder / "report.json"]
        for index in range(len(self.names)):
            self.start(index)
        while not self.zero:
            if self.labs[0].poll() is not None:
                raise RuntimeError(self.output(0))
            chosen = re.search(r"Time 0 is at ([0-9.]+) ", self.output(0))
            self.zero = float(chosen[1]) if chosen else 0
            time.sleep(0.1)

    def output(self, index: int) -> str:
        return (self.folder / f"host-{index}.txt").read_text()

    def out(self, index: int) -> Path:
        return (self.folder if "--start" in self.options else self.disk(index)) / "out"

    def disk(self, index: int) -> Path:
        return self.folder / "disks" / str(index)

    def start(self, index: int, just_booted: bool = False) -> None:
        clock_offset = -int(time.monotonic()) if just_booted else index * 1000
        with open(self.folder / f"host-{index}.txt", "a") as output:
            self.labs[index] = subprocess.Popen([
                "ip", "netns", "exec", self.names[index], "unshare", "--time", f"--monotonic={clock_offset}",
                self.plantain, "lab", "run", self.scenario, "--hosts", self.folder / "hosts",
                "--host", str(index), "--keys", self.folder / "keys", *self.options,
                "--out", self.out(index), "--state", self.disk(index)], stdout=output, stderr=output)

    def cut_power(self, index: int) -> None:
        self.labs[index].kill()
        self.labs[index].wait()

    def erase(self, index: int) -> None:
        for folder in (self.out(index) / f"host-{index}", self.disk(index)):
            shutil.rmtree(folder)

    def freeze(self, index: int, frozen: bool) -> None:
        lab = self.labs[index].pid
        for pid in [lab, *map(int, Path(f"/proc/{lab}/task/{lab}/children").read_text().split())]:
            os.kill(pid, signal.SIGSTOP if frozen else signal.SIGCONT)

    def filter(self, rules: str) -> None:
        table = f"table bridge faults {{ chain cut {{ type filter hook forward priority 0; {rules} }}; }}"
        subprocess.run(["ip", "netns", "exec", self.switch, "nft", f"flush ruleset; {table}"], check=True)

    def partition(self, side: list[int], one_way: bool = False) -> None:
        inside = "{ " + ", ".join(self.addresses[index] for index in side) + " }"
        self.filter(f"ip saddr {inside} ip daddr != {inside} drop;"
                    + ("" if one_way else f"ip daddr {inside} ip saddr != {inside} drop;"))

    def elapsed(self) -> float:
        return time.time() - self.zero

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(0.0, seconds - self.elapsed()))

    def wait(self) -> list[int]:
        return [lab.wait() for lab in self.labs.values()]


@contextmanager
def namespace_hosts(count: int, plantain: Path, folder: Path) -> Iterator[Hosts]:
    hosts = Hosts(count, plantain, folder)
    try:
        hosts.build()
        yield hosts
    finally:
        hosts.remove()
