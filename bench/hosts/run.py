#!/usr/bin/python3
"""Runs a scenario as a lab on many hosts, each a network namespace of this machine, and judges it.

With --faults, whole hosts also lose power, freeze, are partitioned (once one way), come back with empty
disks and lose packets, none of which the lab is told. That suits scenarios/hosts/outside-faults.toml.
With --replace, a host is then destroyed, logs and all, and a new one takes its place: replacement.toml.
"""
import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Iterator

from namespace_hosts import MOST_HOSTS, Hosts, namespace_hosts

REPOSITORY = Path(__file__).resolve().parents[2]
LOSS = 0.05


class Saboteur:
    """Makes faults from outside, and writes them down for `plantain check`."""

    def __init__(self, hosts: Hosts) -> None:
        self.hosts = hosts
        self.host_events: list[str] = []
        self.events: list[str] = []

    @contextmanager
    def timed(self, at: float, log: list[str], entries: list[str]) -> Iterator[None]:
        """Waits for a fault's time, and notes from when to when it was being made."""
        self.hosts.sleep_until(at)
        earliest = self.hosts.elapsed()
        yield
        interval = [earliest, self.hosts.elapsed()]
        log += [f"{{ at = {interval}, {entry} }}" for entry in entries]

    def host_event(self, at: float, kind: str, victims: list[int]) -> AbstractContextManager[None]:
        return self.timed(at, self.host_events, [f'do = "{kind}", hosts = {victims}'])

    def power_cut(self, start: float, end: float, victims: list[int], lose_disks: bool) -> None:
        with self.host_event(start, "crash", victims):
            for victim in victims:
                self.hosts.cut_power(victim)
        with self.host_event(end, "restart", victims):
            for victim in victims:
                if lose_disks:
                    shutil.rmtree(self.hosts.disk(victim))
                self.hosts.start(victim)

    def replace(self, start: float, end: float, victim: int) -> None:
        with self.host_event(start, "crash", [victim]):
            self.hosts.cut_power(victim)
        self.hosts.erase(victim)
        with self.host_event(end, "restart", [victim]):
            self.hosts.start(victim, just_booted=True)

    def freeze(self, start: float, end: float, victims: list[int]) -> None:
        for at, kind in ((start, "pause"), (end, "resume")):
            with self.host_event(at, kind, victims):
                for victim in victims:
                    self.hosts.freeze(victim, kind == "pause")

    def filter(self, rules: str) -> None:
        table = f"table bridge faults {{ chain cut {{ type filter hook forward priority 0; {rules} }}; }}"
        command = ["nft", f"flush ruleset; {table}"]
        subprocess.run(["ip", "netns", "exec", self.hosts.switch, *command], check=True)

    def address_set(self, victims: list[int]) -> str:
        return "{ " + ", ".join(self.hosts.addresses[victim] for victim in victims) + " }"

    def partition(self, start: float, end: float, victims: list[int], one_way: bool) -> None:
        side = self.address_set(victims)
        with self.host_event(start, "partition", victims):
            self.filter(f"ip saddr {side} ip daddr != {side} drop;"
                        + ("" if one_way else f"ip daddr {side} ip saddr != {side} drop;"))
        with self.host_event(end, "heal", []):
            self.filter("")

    def links_leaving(self, victim: int) -> Iterator[str]:
        out = self.hosts.folder / "out"
        topology = json.loads((out / "host-0" / "topology.json").read_text())
        routers = json.loads((out / f"host-{victim}" / "host.json").read_text())["routers"]
        inside = {topology["routers"][router]["name"] for router in routers}
        for link in topology["links"]:
            if (link["a"] in inside) != (link["b"] in inside):
                yield json.dumps([link["a"], link["b"]])

    def lose_packets(self, start: float, end: float, victim: int) -> None:
        links = list(self.links_leaving(victim))
        rule = f"ip saddr {self.address_set([victim])} numgen random mod 1000 < {LOSS * 1000:.0f} drop;"
        for at, action, rules in ((start, f'"impair", loss = {LOSS}', rule), (end, '"link_up"', "")):
            with self.timed(at, self.events, [f"do = {action}, link = {link}" for link in links]):
                self.filter(rules)

    def play(self) -> None:
        count = len(self.hosts.names)
        self.power_cut(4, 8, [1, count // 2], lose_disks=False)
        self.freeze(12, 17, [2, count // 3])
        self.partition(22, 31, list(range(count // 4, count // 2)), one_way=False)
        self.partition(36, 45, list(range(count // 2, count * 2 // 3)), one_way=True)
        self.power_cut(48, 51, [3, count - 1], lose_disks=True)
        self.lose_packets(54, 61, 4)

    def as_toml(self) -> str:
        return (f"host_count = {len(self.hosts.names)}\nhost_events = [{', '.join(self.host_events)}]\n"
                f"events = [{', '.join(self.events)}]\n")


def run(arguments: argparse.Namespace, folder: Path) -> int:
    with namespace_hosts(arguments.hosts, arguments.plantain, folder) as hosts:
        saboteur = Saboteur(hosts)
        if arguments.mbit:
            hosts.limit_rate(arguments.mbit)
        hosts.start_all(arguments.scenario, arguments.lead)
        if arguments.faults:
            saboteur.play()
        if arguments.replace:
            saboteur.replace(70, 90, 5)
        hosts.wait()
    (folder / "faults.toml").write_text(saboteur.as_toml())
    report = ["--report", arguments.report] if arguments.report else []
    return subprocess.run([arguments.plantain, "check", folder / "out", "--faults", folder / "faults.toml",
                           *report]).returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--hosts", type=int, default=60, choices=range(12, MOST_HOSTS + 1), metavar="N")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--replace", action="store_true")
    parser.add_argument("--mbit", type=int, help="the most that a host can send; the lab is not told")
    parser.add_argument("--lead", type=float, default=12, help="seconds allowed for converging")
    parser.add_argument("--plantain", type=Path, default=REPOSITORY / "build" / "bin" / "plantain")
    parser.add_argument("--report", type=Path)
    parser.add_argument("--out", type=Path, help="keep the hosts' folders in this new one")
    arguments = parser.parse_args()
    if arguments.out:
        arguments.out.mkdir()
        return run(arguments, arguments.out)
    with tempfile.TemporaryDirectory() as folder:
        return run(arguments, Path(folder))


if __name__ == "__main__":
    sys.exit(main())
