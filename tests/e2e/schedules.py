#!/usr/bin/python3
"""Plays saved schedules. As a program, moves each that was failing to the folder for how it fares now."""
import argparse
import json
import os
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCHEDULES = Path(__file__).resolve().parents[1] / "sim" / "schedules"
DRAWS, DRAWS_IF_LARGE, LARGE = 40, 4, 100
# So many failures that no change of timing lets every draw pass.
OFTEN = 15


def broken_promises(program, arguments):
    with tempfile.TemporaryDirectory() as folder:
        report = Path(folder) / "report.json"
        result = subprocess.run([program, "sim", *map(str, arguments), "--report", report],
                                capture_output=True, encoding="utf-8", timeout=600)
        assert result.returncode in (0, 1), (arguments, result.stdout, result.stderr)
        promises = json.loads(report.read_text())["promises"]
    return {name for name, promise in promises.items() if promise["violations"] > 0}


def count_failures(program, runs):
    with ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as pool:
        outcomes = pool.map(lambda arguments: broken_promises(program, arguments), runs)
        return Counter(promise for broken in outcomes for promise in broken)


def draws_of(schedule):
    """With the hosts' timing under which it first failed, and with others."""
    routers = len(json.loads(schedule.with_suffix(".json").read_text())["routers"])
    seeds = range(1, 1 + (DRAWS_IF_LARGE if routers > LARGE else DRAWS))
    return [("--rough", schedule), *(("--rough", schedule, "--seed", seed) for seed in seeds)]


def refile(program, schedule):
    draws = draws_of(schedule)
    failures = count_failures(program, draws)
    folder = SCHEDULES / "mended"
    for promise, count in failures.most_common(1):
        folder = SCHEDULES / promise / ("often" if count >= min(OFTEN, len(draws) - 1) else "")
    moved = f", moved from {schedule.parent.relative_to(SCHEDULES)}" if folder != schedule.parent else ""
    print(f"{folder.relative_to(SCHEDULES)}/{schedule.stem}: {dict(failures)} of {len(draws)}{moved}")
    folder.mkdir(parents=True, exist_ok=True)
    for file in (schedule, schedule.with_suffix(".json")):
        file.rename(folder / file.name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the folder that holds plantain")
    plantain = parser.parse_args().bin.resolve() / "plantain"
    for each in sorted({*SCHEDULES.rglob("*.toml")} - {*SCHEDULES.glob("mended/*.toml")}):
        refile(plantain, each)
