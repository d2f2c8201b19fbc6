#!/usr/bin/python3
"""Finds a small difference in cost on a host whose speed varies.

Two runs of run.py go on at once, with their routers under test on the same core, so whatever slows one slows
the other. Give the same options twice to see the method's own error.
"""
import argparse
import json
import math
import shlex
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PATIENT = "--set=timers={suspect_ms=2000,dead_ms=4000}"  # Each router has only half a core.


def rate(row: str, options: str, seconds: float) -> float:
    output = subprocess.check_output([sys.executable, Path(__file__).with_name("run.py"), row, "--repeats=1",
                                      f"--seconds={seconds}", PATIENT, *shlex.split(options)], text=True)
    figures = json.loads(output.splitlines()[-1])
    return next(float(value) for name, value in figures.items() if name.endswith("_mpps_per_core"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row", choices=["imix", "small", "ingress", "egress"])
    parser.add_argument("--old", default="", metavar="OPTIONS", help="of run.py, such as --old='--daemon X'")
    parser.add_argument("--new", default="", metavar="OPTIONS")
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--repeats", type=int, default=12)
    arguments = parser.parse_args()
    costs = []
    with ThreadPoolExecutor() as threads:
        for repeat in range(arguments.repeats):
            turn = -1 if repeat % 2 else 1  # Each starts first as often as the other.
            old, new = list(threads.map(lambda options: rate(arguments.row, options, arguments.seconds),
                                        [arguments.old, arguments.new][::turn]))[::turn]
            costs.append(100 * (old / new - 1))
            print(f"old {old:.3f}, new {new:.3f} Mpps a core: {costs[-1]:+.2f}%", flush=True)
    error = statistics.stdev(costs) / math.sqrt(len(costs))
    print(f"CPU time a packet: {statistics.mean(costs):+.2f}%, with a standard error of {error:.2f}")


if __name__ == "__main__":
    main()
