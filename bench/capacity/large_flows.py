#!/usr/bin/env python3
"""How often a few large flows lose packets where there is room for all, in the simulator.

A run fails if it loses over 0.1% from 2 to 5 s after the traffic begins, or from 2 s to the end.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
WIRE_BITS = 1080 * 8
START_S = 3
TOLERATED = 0.001


@dataclass(frozen=True)
class Case:
    """Sources lead to router a, from which each way leads by a router of its own to z."""
    ways: tuple[tuple[float, int], ...]  # Mbit/s and cost
    flows: int
    mbps: float
    zipf: float = 0
    sources: tuple[float, ...] = ()  # their parts of the traffic; with none, it enters at a
    has_legacy_ends: bool = False


EQUAL = ((20, 10),) * 3
RISING = ((20, 10), (20, 14), (20, 18))
CASES = {
    "2 on 2 ways at 63%": Case(((10, 10),) * 2, 2, 12.6),
    "3 on 3 at 60%": Case(EQUAL, 3, 36),
    "6 on 3 at 72%": Case(EQUAL, 6, 43),
    "6 beside a way of 5 Mbit/s": Case(((1000, 10), (5, 30)), 6, 48),
    "16 beside one of 2": Case(((1000, 10), (2, 30)), 16, 48),
    "3 from 3 sources at 60%": Case(EQUAL, 3, 36, sources=(1, 1, 1)),
    "3 in transit at 60%": Case(RISING, 3, 36, sources=(1,), has_legacy_ends=True),
    "200 skewed at 75%": Case(RISING, 200, 45, zipf=1.5),
    "9 skewed at 90%": Case(EQUAL, 9, 54, zipf=1),
    "6 from 6 sources at 80%": Case(EQUAL, 6, 48, sources=(1,) * 6),
    "40 on 3 at 85%": Case(RISING, 40, 51),
    "2 beside thin ways, for a far one": Case(((20, 10), (3, 14), (3, 15), (3, 16), (20, 19)), 2, 26),
}


def write_scenario(case: Case, seed: int, seconds: int, folder: Path) -> Path:
    sources = [f"s{number}" for number in range(len(case.sources))]
    links: list[dict[str, object]] = [{"a": source, "b": "a", "capacity_mbps": 1000} for source in sources]
    for number, (mbps, cost) in enumerate(case.ways):
        links += [{"a": "a", "b": f"w{number}", "capacity_mbps": 1000, "cost": 10, "delay_ms": 2},
                  {"a": f"w{number}", "b": "z", "capacity_mbps": mbps, "cost": cost, "delay_ms": 2}]
    # The routers' numbers decide the flows' hashes, and the seed does not.
    links += [{"a": "z", "b": f"idle{number}", "capacity_mbps": 1000} for number in range(6)]
    names = sorted({str(link[end]) for link in links for end in "ab"})
    random.Random(seed).shuffle(names)
    demands = [[names.index(source), names.index("z"), part]
               for source, part in zip(sources or ["a"], case.sources or [1])]
    (folder / "map.json").write_text(json.dumps({"routers": [{"name": name} for name in names],
                                                 "links": links}))
    (folder / "run.toml").write_text(f"""topology = "map.json"
        duration_s = {START_S + seconds}
        upgraded = {["a"] if case.has_legacy_ends else 1.0}
        capacity.room = false
        [traffic]
        flows = {case.flows}
        pps = {int(case.mbps * 1e6 / WIRE_BITS)}
        sizes = 1000
        zipf = {case.zipf}
        demands = {demands}
        sweep_pps = 0
        probes.pairs = 0
        traced = 0
        rests = [{{ from = 0, to = {START_S} }}]""")
    return folder / "run.toml"


def losses(plantain: Path, case: Case, seed: int, seconds: int) -> tuple[float, float]:
    """The shares lost from 2 to 5 s, and from 2 s on."""
    with tempfile.TemporaryDirectory() as name:
        report = Path(name) / "report.json"
        result = subprocess.run([plantain, "sim", write_scenario(case, seed, seconds, Path(name)), "--seed",
                                 str(seed), "--report", report], capture_output=True, text=True)
        if not report.exists():
            raise RuntimeError(result.stderr)
        bins = json.loads(report.read_text())["delivery"]

    def lost_until(second: int) -> float:
        span = slice(*(int((START_S + each) * 1000 / bins["bin_ms"]) for each in (2, second)))
        return float(1 - sum(bins["delivered"][span]) / sum(bins["sent"][span]))

    return lost_until(5), lost_until(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plantain", type=Path, default=ROOT / "build/bin/plantain")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=40)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--only", default="", help="the cases whose names contain this")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    failures = runs = 0
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name, case in CASES.items():
            if options.only not in name:
                continue
            results = list(
                pool.map(lambda seed: losses(options.plantain, case, seed, options.seconds), seeds))
            failed = [seed for seed, result in zip(seeds, results) if max(result) > TOLERATED]
            mean = sum(result[1] for result in results) / len(results)
            print(f"{name:34} {len(failed):3} failed, {mean:7.3%} lost", *failed[:8], flush=True)
            failures += len(failed)
            runs += len(results)
    print(f"{failures} of {runs} failed")


if __name__ == "__main__":
    main()
