#!/usr/bin/python3
"""Runs a scenario as a lab on many hosts, each a network namespace of this machine, and judges it.

With --faults, whole hosts also lose power, freeze, are partitioned (once one way), come back with empty
disks and lose packets, none of which the lab is told. That suits scenarios/hosts/outside-faults.toml.
With --replace, a host is then destroyed, logs and all, and a new one takes its place: replacement.toml.
"""
import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Iterator

from namespace_hosts import MOST_HOSTS, Hosts, namespace_hosts

REPOSITORY = Path(__file__).resolve().parents[2]
LOSS = 0.05


class Saboteur:
    """Makes faults from outside. The labs find all but a lossy host, which `plantain check` is told of."""

    def __init__(self, hosts: Hosts) -> None:
        self.hosts = hosts
        self.events: list[str] = []

    def power_cut(self, start: float, end: float, victims: list[int], lose_disks: bool) -> None:
        self.hosts.sleep_until(start)
        for victim in victims:
            self.hosts.cut_power(victim)
        self.hosts.sleep_until(end)
        for victim in victims:
            if lose_disks:
                self.hosts.erase(victim)
            self.hosts.start(victim, just_booted=True)

    def freeze(self, start: float, end: float, victims: list[int]) -> None:
        for at, frozen in ((start, True), (end, False)):
            self.hosts.sleep_until(at)
            for victim in victims:
                self.hosts.freeze(victim, frozen)

    def partition(self, start: float, end: float, victims: list[int], one_way: bool) -> None:
        self.hosts.sleep_until(start)
        self.hosts.partition(victims, one_way)
        self.hosts.sleep_until(end)
        self.hosts.filter("")

    def links_leaving(self, victim: int) -> Iterator[str]:
        topology = json.loads((self.hosts.out(0) / "host-0" / "topology.json").read_text())
        routers = json.loads((self.hosts.out(victim) / f"host-{victim}" / "host.json").read_text())["routers"]
        inside = {topology["routers"][router]["name"] for router in routers}
        for link in topology["links"]:
            if (link["a"] in inside) != (link["b"] in inside):
                yield json.dumps([link["a"], link["b"]])

    def lose_packets(self, start: float, end: float, victim: int) -> None:
        links = list(self.links_leaving(victim))
        rule = f"ip saddr {self.hosts.addresses[victim]} numgen random mod 1000 < {LOSS * 1000:.0f} drop;"
        for at, action, rules in ((start, f'"impair", loss = {LOSS}', rule), (end, '"link_up"', "")):
            self.hosts.sleep_until(at)
            self.hosts.filter(rules)
            interval = [at, self.hosts.elapsed()]
            self.events += [f"{{ at = {interval}, do = {action}, link = {link} }}" for link in links]

    def play(self) -> None:
        count = len(self.hosts.names)
        self.power_cut(4, 8, [1, count // 2], lose_disks=False)
        self.freeze(12, 17, [2, count // 3])
        self.partition(22, 31, list(range(count // 4, count // 2)), one_way=False)
        self.partition(36, 45, list(range(count // 2, count * 2 // 3)), one_way=True)
        self.power_cut(48, 51, [3, count - 1], lose_disks=True)
        self.lose_packets(54, 61, 4)


def run(arguments: argparse.Namespace, folder: Path) -> int:
    with namespace_hosts(arguments.hosts, arguments.plantain, folder) as hosts:
        saboteur = Saboteur(hosts)
        if arguments.mbit:
            hosts.limit_rate(arguments.mbit)
        hosts.start_all(arguments.scenario)
        if arguments.faults:
            saboteur.play()
        if arguments.replace:
            saboteur.power_cut(70, 90, [5], lose_disks=True)
        hosts.wait()
    (folder / "faults.toml").write_text(f"events = [{', '.join(saboteur.events)}]\n")
    report = ["--report", arguments.report] if arguments.report else []
    return subprocess.run([arguments.plantain, "check", hosts.out(0), "--faults", folder / "faults.toml",
                           *report]).returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--hosts", type=int, default=60, choices=range(12, MOST_HOSTS + 1), metavar="N")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--replace", action="store_true")
    parser.add_argument("--mbit", type=int, help="the most that a host can send; the lab is not told")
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
