#!/usr/bin/python3
"""Offers one router at least twice what it can carry. Exits 0 only if nothing but data suffered.

What it can carry is what it did carry meanwhile. With --slow-hub its forwarding thread gets about 4% of a
core, so that a few cores can overload it.
"""
import argparse
import json
import os
import subprocess
import sys
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from fleet import REPOSITORY, Lab, Sample
from memory_rule import MIB, Survey, link_buffers_are_too_large
from soak import read_router

LEAST_OVERLOAD = 2
MOST_MIB = 7
SETTLING_S = 0.5  # Until the queues are full, more is delivered than is carried.
SLOW_NICE = 14


def forwarding_thread_of_hub(sample: Sample) -> tuple[int, int] | None:
    for pid in sample.kib:
        if Path(f"/proc/{pid}/cmdline").read_text().endswith("/hub.toml\0"):
            for task in Path(f"/proc/{pid}/task").iterdir():
                if (task / "comm").exists() and (task / "comm").read_text() == "data\n":
                    return pid, int(task.name)
    return None


@contextmanager
def slowed(pid: int, forwarding_thread: int) -> Iterator[None]:
    """The hub's control and forwarding threads share one core with a program that never sleeps."""
    core = {max(os.sched_getaffinity(0))}
    with subprocess.Popen(["yes"], stdout=subprocess.DEVNULL) as rival:
        try:
            for thread in (rival.pid, pid, forwarding_thread):
                os.sched_setaffinity(thread, core)
            os.setpriority(os.PRIO_PROCESS, forwarding_thread, os.nice(0) + SLOW_NICE)
            yield
        finally:
            rival.kill()


def watch(lab: Lab, slow_hub: bool) -> tuple[list[Sample], list[Survey]]:
    samples, surveys = [], []
    with ExitStack() as stack:
        for sample in lab.samples(0.25):
            samples.append(sample)
            readings = {pid: read_router(pid, kib, 0) for pid, kib in sample.kib.items()}
            surveys.append(Survey(sample.at, {pid: reading for pid, reading in readings.items() if reading}))
            if slow_hub and (hub := forwarding_thread_of_hub(sample)):
                stack.enter_context(slowed(*hub))
                slow_hub = False
    return samples, surveys


def largest_router_mib(samples: list[Sample], surveys: list[Survey]) -> float:
    """Link buffers apart. Their peak counts, since the pages of freed ones may stay. A router that is too
    busy to answer is weighed too."""
    buffers: defaultdict[int, int] = defaultdict(int)
    for survey in surveys:
        for pid, reading in survey.routers.items():
            buffers[pid] = max(buffers[pid], reading.link_buffers)
    return max(kib * 1024 - buffers[pid] for sample in samples for pid, kib in sample.kib.items()) / MIB


def rate(report: dict[str, Any], what: str, start: float, end: float) -> float:
    width = report["delivery"]["bin_ms"] / 1000
    bins = report["delivery"][what][round(start / width):round(end / width)]
    return float(sum(bins) / (len(bins) * width))


def figures(report: dict[str, Any], scenario: Path) -> dict[str, float]:
    start, end = (event["at"] for event in tomllib.loads(scenario.read_text())["events"])
    offered, carried = (rate(report, what, start + SETTLING_S, end - SETTLING_S)
                        for what in ("sent", "delivered"))
    drops = {reason: count["total"] for reason, count
             in report["drops"].items() if reason != "not_traced"}
    # What was lost before it reached the hub's full socket was never offered to the hub.
    at_hub = drops.get("healthy_link", 0) / max(sum(drops.values()), 1)
    return {"offered_pps": round(offered), "carried_pps": round(carried), "drops_at_hub": round(at_hub, 3),
            "overload": round(1 + at_hub * (offered - carried) / max(carried, 1), 2),
            "false_link_downs": report["false_link_downs"], "false_cost_outs": report["false_cost_outs"]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", type=Path, default=REPOSITORY / "scenarios" / "overload.toml")
    parser.add_argument("--slow-hub", action="store_true")
    parser.add_argument("--build", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for traces, samples and report")
    arguments = parser.parse_args()

    lab = Lab(arguments.build, arguments.scenario, arguments.out)
    samples, surveys = watch(lab, arguments.slow_hub)
    if lab.process.returncode != 0:
        return lab.process.returncode
    mib = largest_router_mib(samples, surveys)
    overfull = link_buffers_are_too_large(surveys)
    found = figures(lab.report(), arguments.scenario) | {"largest_router_mib": round(mib, 2)}
    print(json.dumps(found))
    is_too_large = mib > MOST_MIB or overfull
    return int(found["overload"] < LEAST_OVERLOAD or found["false_link_downs"] > 0 or is_too_large)


if __name__ == "__main__":
    sys.exit(main())
