#!/usr/bin/env python3
"""Plays many small flows that have room, but only once prices have spread them, in the simulator.

A run fails if it loses over 0.1% from 2 s after its last change.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
Link = dict[str, Any]

START_S = 9  # The lab's links have their capacities from 8 s.
WIRE_BITS = 8 * 1108
TOLERATED = 0.001


@dataclass
class Case:
    links: list[Link]
    mbps: float
    is_stated: bool = True
    event: str = ""
    event_after_s: int = 0
    judged_s: int = 3


def ways(count: int, mbps: float, cost_step: int = 0, delay_ms: int = 5) -> list[Link]:
    return [{"a": a, "b": b, "cost": cost, "capacity_mbps": rate, "delay_ms": delay_ms}
            for number, way in enumerate("bcdefghi"[:count])
            for a, b, cost, rate in (("a", way, 10, 1000), (way, "z", 10 + cost_step * number, mbps))]


def parallel(default_mbps: float, second_mbps: float) -> list[Link]:
    return [{"a": "a", "b": "z", "cost": cost, "capacity_mbps": rate, "delay_ms": 2}
            for cost, rate in ((2, default_mbps), (5, second_mbps))]


def shrinking(mbps: float) -> Case:
    """The pair's quarter is a fifth too much for what is left of the link."""
    links = [{"a": a, "b": b, "capacity_mbps": 1000} for a, b in (("a", "z"), ("a", "b"), ("b", "z"))]
    return Case(links, 4.8 * mbps, False, f"do = 'impair', link = ['a', 'z'], rate_mbps = {mbps}", 1)


CASES = {
    "surge": Case(ways(8, 5, 3), 28),
    "surge, unstated": Case(ways(8, 5, 3), 28, False),
    "surge, unstated, 40 ms": Case(ways(4, 10, 3, 40), 28, False),
    "three at 88%": Case(ways(3, 10), 26.4, judged_s=10),
    "three at 93%": Case(ways(3, 10), 27.9, judged_s=10),
    "far sources": Case(ways(3, 10, 3, 150), 22, judged_s=8),
    "stall": Case(ways(3, 10, 3), 24, event="do = 'stall', router = 'b', ms = 100", event_after_s=6),
    "thin 1": Case(parallel(12, 1), 4.4),
    "thin 2": Case(parallel(24, 2), 8.8),
    "thin 1, unstated": Case(parallel(12, 1), 4.4, False),
    "thin 2, unstated": Case(parallel(24, 2), 8.8, False),
    "thin default, unstated": Case(parallel(2, 24), 8.8, False),
    "shrinks to 1, unstated": shrinking(1),
    "shrinks to 2, unstated": shrinking(2),
}


def write_scenario(case: Case, folder: Path) -> Path:
    routers = [{"name": name} for name in sorted({link[end] for link in case.links for end in "ab"})]
    (folder / "map.json").write_text(json.dumps({"routers": routers, "links": case.links}))
    # At this load the lab keeps the map's capacities. The first link into z is the default route's slowest.
    load = case.mbps / next(link["capacity_mbps"] for link in case.links if link["b"] == "z")
    changed = START_S + case.event_after_s
    (folder / "run.toml").write_text(f"""topology = "map.json"
        duration_s = {changed + 2 + case.judged_s}
        upgraded = 1.0
        capacity = {{ load = {load}, known = {json.dumps(case.is_stated)} }}
        events = [{f"{{ at = {changed}, {case.event} }}" if case.event else ""}]
        [traffic]
        flows = 4096
        pps = {int(case.mbps * 1e6 / WIRE_BITS)}
        sizes = 1028
        zipf = 0
        pairs = [["a", "z"]]
        sweep_pps = 0
        probes.pairs = 0
        traced = 0
        rests = [{{ from = 0, to = {START_S} }}]""")
    return folder / "run.toml"


def loss(plantain: Path, case: Case, seed: int) -> float:
    with tempfile.TemporaryDirectory() as name:
        report = Path(name) / "report.json"
        result = subprocess.run([plantain, "sim", write_scenario(case, Path(name)), "--seed", str(seed),
                                 "--report", report], capture_output=True, text=True)
        if not report.exists():
            raise RuntimeError(result.stderr)
        bins = json.loads(report.read_text())["delivery"]
    first = int((START_S + case.event_after_s + 2) * 1000 / bins["bin_ms"])
    return float(1 - sum(bins["delivered"][first:]) / sum(bins["sent"][first:]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plantain", type=Path, default=ROOT / "build/bin/plantain")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=40)
    parser.add_argument("--only", default="", help="the cases whose names contain this")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name, case in CASES.items():
            if options.only in name:
                losses = list(pool.map(lambda seed: loss(options.plantain, case, seed), seeds))
                failed = sum(each > TOLERATED for each in losses)
                print(f"{name:24} {failed:3} failed, {sum(losses) / len(losses):7.2%} lost", flush=True)


if __name__ == "__main__":
    main()
