#!/usr/bin/env python3
"""Finds the highest `load` at which a scenario delivers 99.9%, beside what `plantain plan` expects.

It does the same with no router upgraded. The last line of the output is JSON.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
Table = dict[str, Any]

ENOUGH = 0.999
FIRST_STEP = 1.06
LEAST_LOAD = 0.1
MOST_LOAD = 50


def inline(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {inline(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(inline, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


def read_scenario(options: argparse.Namespace) -> Table:
    scenario = tomllib.loads(options.scenario.read_text(encoding="utf-8-sig"))
    traffic = scenario["traffic"]
    for table, key in (scenario, "topology"), (traffic, "demands"):
        if isinstance(table.get(key), str):
            table[key] = str(options.scenario.resolve().parent / table[key])
    # In the file and not by `sim --thin`, so that the plan and the lab see the same traffic.
    traffic["flows"] = math.ceil(traffic["flows"] / options.thin)
    traffic["pps"] /= options.thin
    replaced = {"duration_s": options.seconds, "upgraded": options.upgraded, "seed": options.seed}
    return scenario | {key: value for key, value in replaced.items() if value is not None}


def save(scenario: Table, folder: Path) -> Path:
    file = folder / "scenario.toml"
    lines = (f"{key} = {inline(value)}\n" for key, value in scenario.items())
    file.write_text("".join(lines), encoding="utf-8")
    return file


def delivers(options: argparse.Namespace, scenario: Table, load: float, folder: Path) -> bool:
    file = save(scenario | {"capacity": scenario.get("capacity", {}) | {"load": load}}, folder)
    report = folder / "report.json"
    report.unlink(missing_ok=True)
    command = ["lab", "run", "--out", tempfile.mkdtemp(dir=folder)] if options.real else ["sim"]
    result = subprocess.run([options.plantain, *command, file, "--report", report],
                            capture_output=True, text=True)
    # A broken promise is to be expected at too high a load, but a run that cannot be judged shows nothing.
    if result.returncode not in (0, 1):
        sys.exit(result.stdout + result.stderr)
    outcome = json.loads(report.read_text())
    share: float = outcome["capacity"]["delivered_share"]
    print(f"{outcome['upgraded']} upgraded, load {load:.3f}: {share:.3%} delivered, {outcome['verdict']}",
          flush=True)
    return share >= ENOUGH


def highest(carries: Callable[[float], bool], guess: float, precision: float) -> float:
    """Takes growing steps from `guess` until the answer changes, and then bisects."""
    good, bad = 0.0, math.inf
    load, step = guess, FIRST_STEP
    while bad > good * (1 + precision):
        if not LEAST_LOAD <= load <= MOST_LOAD:
            sys.exit(f"the limit is not between loads of {LEAST_LOAD} and {MOST_LOAD}")
        good, bad = (load, bad) if carries(load) else (good, load)
        load = bad / step if good == 0 else good * step if bad == math.inf else math.sqrt(good * bad)
        step *= step
    return good


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--plantain", type=Path, default=ROOT / "build/bin/plantain")
    parser.add_argument("--real", action="store_true", help="run real routers, not the simulator")
    parser.add_argument("--thin", type=float, default=1, help="divide the flows and the packet rate")
    parser.add_argument("--seconds", type=float, help="of each run; the first 10 do not count")
    parser.add_argument("--upgraded", type=float, help="draw a rollout of this share")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--precision", type=float, default=0.02)
    parser.add_argument("--all-legacy", type=float, help="its highest load, if that has been measured")
    options = parser.parse_args()
    scenario = read_scenario(options)
    with tempfile.TemporaryDirectory(prefix="plantain-capacity-") as name:
        folder = Path(name)

        def measure(rollout: Table, guess: float) -> float:
            return highest(lambda load: delivers(options, rollout, load, folder), guess, options.precision)

        command = [options.plantain, "plan", save(scenario, folder), "--no-order", "--json"]
        plan = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)["capacity"]
        all_legacy = options.all_legacy or measure(scenario | {"upgraded": 0.0}, 1)
        load = measure(scenario, plan["rollout"] * all_legacy)
    figures = {"load": load, "all_legacy_load": all_legacy, "gain": load / all_legacy,
               "planned_gain": plan["rollout"], "planned_ecmp_gain": plan["ecmp"],
               "plan_error": plan["rollout"] * all_legacy / load - 1}
    print(json.dumps({key: round(value, 3) for key, value in figures.items()}))


if __name__ == "__main__":
    main()
