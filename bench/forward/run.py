#!/usr/bin/python3
"""Measures forwarding on real routers, beside the kernel's. The last line is one JSON object.

It runs in a network namespace of its own and needs no root. rows.py has the rows.
"""
import argparse
import json
import os
import statistics
import sys
import tomllib
from pathlib import Path

import kernel
from rows import ROWS, Bench

BUILD = Path(__file__).resolve().parents[2] / "build"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ROWS)}; default all")
    parser.add_argument("--build", type=Path, default=BUILD)
    parser.add_argument("--daemon", type=Path, help="another plantaind, such as an older version's")
    parser.add_argument("--seconds", type=float, default=2, help="of each measurement")
    parser.add_argument("--repeats", type=int, default=3, help="rounds over all rows; medians are reported")
    parser.add_argument("--set", action="append", default=[], metavar="TOML",
                        help="a line for the tested router's config; its neighbours share its timers")
    parser.add_argument("--encrypt", action="store_true", help="encrypt the tested router's links")
    parser.add_argument("--sleeping-edges", action="store_true",
                        help="let the edge routers sleep, so that sending must wake them")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if unknown := set(arguments.rows) - set(ROWS):
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    return arguments


def describe_processor() -> str:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    info = {key.strip(): value.strip() for key, _, value in (line.partition(":") for line in lines)}
    helpful = sorted(set(info.get("flags", "").split()) & {"avx2", "avx512f", "vpclmulqdq"})
    return (f"{len(os.sched_getaffinity(0))} cores of {info.get('model name', os.uname().machine)}, family "
            f"{info.get('cpu family')} model {info.get('model')}, with {', '.join(helpful) or 'no AVX2'}")


def main() -> None:
    arguments = parse_arguments()
    if not arguments.isolated:
        as_root = ["--map-root-user"] if os.geteuid() != 0 else []
        os.execvp("unshare", ["unshare", "--net", *as_root, sys.executable, *sys.argv, "--isolated"])
    kernel.ip(["link set lo up"])
    daemon = arguments.daemon or arguments.build / "bin" / "plantaind"
    bench = Bench(arguments.build, daemon.resolve(),
                  arguments.seconds, tomllib.loads("\n".join(arguments.set)),
                  not arguments.sleeping_edges, arguments.encrypt)
    print(describe_processor(), flush=True)
    samples: dict[str, list[float]] = {}
    for _ in range(arguments.repeats):
        for row in arguments.rows or ROWS:
            for name, value in ROWS[row](bench).items():
                samples.setdefault(name, []).append(value)
    medians = {name: round(statistics.median(values), 3) for name, values in samples.items()}
    for name, values in samples.items():
        print(f"{name:28}{medians[name]:9.2f}  ({min(values):.2f} to {max(values):.2f})")
    print(json.dumps(medians))


if __name__ == "__main__":
    main()
