#!/usr/bin/python3
"""Runs fault scenarios on real routers, each with several seeds, and reports every run.

Exits 0 only if every run passed. The traces of the others are kept, for `plantain check`.
"""
import argparse
import json
import os
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
SCENARIOS = REPOSITORY / "scenarios"
# Labs share the machine only while each core has no more routers than this.
ROUTERS_PER_CORE = 12


@dataclass
class Outcome:
    scenario: Path
    seed: int
    exit_code: int
    report: dict[str, Any] | None

    def line(self) -> str:
        start = f"{self.scenario.stem:26} seed {self.seed:<3} exit {self.exit_code}"
        if self.report is None:
            return f"{start}  did not run"
        promises = "  ".join(f"{name} {result['violations']}/{result['checked']}"
                             for name, result in self.report["promises"].items())
        problems = "".join(f"  [{problem.splitlines()[0]}]" for problem in self.report["problems"])
        return f"{start}  {promises}  false_link_downs {self.report['false_link_downs']}{problems}"


def run_one(arguments: argparse.Namespace, scenario: Path, seed: int) -> Outcome:
    program, out = arguments.build / "bin" / "plantain", arguments.out
    name = f"{scenario.stem}-{seed}"
    traces, report = out / name, out / f"{name}.json"
    with open(out / f"{name}.log", "w") as log:
        code = subprocess.call([str(program), "lab", "run", str(scenario), "--seed", str(seed),
                                "--out", str(traces), "--report", str(report)], stdout=log, stderr=log)
    if code == 0 and not arguments.keep:
        shutil.rmtree(traces)
    outcome = Outcome(scenario, seed, code, json.loads(report.read_text()) if report.exists() else None)
    sys.stdout.write(outcome.line() + "\n")
    sys.stdout.flush()
    return outcome


def labs_at_once(scenario: Path) -> int:
    topology = scenario.parent / tomllib.loads(scenario.read_text())["topology"]
    routers = max(ROUTERS_PER_CORE, len(json.loads(topology.read_text())["routers"]))
    return max(1, len(os.sched_getaffinity(0)) * ROUTERS_PER_CORE // routers)


def run_all(arguments: argparse.Namespace) -> list[Outcome]:
    scenarios = arguments.scenarios
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    outcomes: list[Outcome] = []
    for width in sorted({labs_at_once(scenario) for scenario in scenarios}, reverse=True):
        with ThreadPoolExecutor(width) as pool:
            runs = [pool.submit(run_one, arguments, scenario, seed)
                    for seed in seeds for scenario in scenarios if labs_at_once(scenario) == width]
        outcomes += [run.result() for run in runs]
    return outcomes


def print_table(scenarios: list[Path], outcomes: list[Outcome]) -> None:
    print("\n| scenario | passed | broke a promise | not judged | healthy links withdrawn "
          "| slowest return to 99.9%, ms |\n| --- | --- | --- | --- | --- | --- |")
    for scenario in scenarios:
        own = [outcome for outcome in outcomes if outcome.scenario == scenario]
        codes = [outcome.exit_code for outcome in own]
        reports = [outcome.report for outcome in own if outcome.report]
        withdrawn = sum(report["false_link_downs"] for report in reports)
        slowest = max((float("inf") if report["never_delivering"] else report["until_delivering_ms"] or 0
                       for report in reports), default=0)
        print(f"| `{scenario.stem}` | {codes.count(0)} | {codes.count(1)} "
              f"| {len(codes) - codes.count(0) - codes.count(1)} | {withdrawn} | {slowest:.0f} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path,
                        default=[*sorted(SCENARIOS.glob("faults/*.toml")), SCENARIOS / "faults.toml"],
                        help="default: scenarios/faults/*.toml and scenarios/faults.toml")
    parser.add_argument("--seeds", type=int, default=10, help="how many (default: 10)")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--build", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for logs, reports and traces")
    parser.add_argument("--keep", action="store_true", help="also keep the traces of runs that pass")
    arguments = parser.parse_args()
    if arguments.out.exists():
        parser.error(f"{arguments.out} already exists")
    arguments.out.mkdir(parents=True)

    outcomes = run_all(arguments)
    print_table(arguments.scenarios, outcomes)
    return int(any(outcome.exit_code != 0 for outcome in outcomes))


if __name__ == "__main__":
    sys.exit(main())
