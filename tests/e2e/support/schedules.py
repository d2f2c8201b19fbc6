#!/usr/bin/python3
"""Plays saved schedules. As a program, moves to mended/ each that now holds on many hosts."""
import argparse
import json
import os
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCHEDULES = Path(__file__).resolve().parents[2] / "sim" / "schedules"
MENDED = SCHEDULES / "mended"
LARGE = 100  # Routers. Such a schedule gets a tenth of the draws.


def failing_schedules():
    return sorted({*SCHEDULES.glob("*/*.toml")} - {*MENDED.glob("*.toml")})


def broken_promises(program, arguments):
    with tempfile.TemporaryDirectory() as folder:
        report = Path(folder) / "report.json"
        result = subprocess.run([program, "sim", *map(str, arguments), "--report", report],
                                capture_output=True, encoding="utf-8", timeout=600)
        assert result.returncode in (0, 1), (arguments, result.stdout, result.stderr)
        found = json.loads(report.read_text())
    broken = {name for name, promise in found["promises"].items() if promise["violations"] > 0}
    # A broken promise hides no defect of the same run.
    broken |= {note for note in found["notes"] if note.startswith("defect: ")}
    return broken or ({found["verdict"]} if result.returncode else set())


def count_failures(program, runs):
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        outcomes = pool.map(lambda arguments: broken_promises(program, arguments), runs)
        return Counter(promise for broken in outcomes for promise in broken)


def draws_of(schedule, count):
    """With the hosts' timing under which it first failed, and with `count` others."""
    routers = len(json.loads(schedule.with_suffix(".json").read_text())["routers"])
    seeds = range(1, 1 + (count // 10 if routers > LARGE else count))
    return [("--rough", schedule), *(("--rough", schedule, "--seed", seed) for seed in seeds)]


def refile(program, schedule):
    draws = draws_of(schedule, 200)
    failures = count_failures(program, draws)
    print(f"{schedule.relative_to(SCHEDULES)}: {dict(failures) or 'mended, with no failure'} of {len(draws)}")
    if not failures:
        for file in (schedule, schedule.with_suffix(".json")):
            file.rename(MENDED / file.name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the folder that holds plantain")
    plantain = parser.parse_args().bin.resolve() / "plantain"
    for each in failing_schedules():
        refile(plantain, each)
