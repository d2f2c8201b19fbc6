#!/usr/bin/python3
"""Measures traffic from customer to customer through two edge routers, beside wireguard-go and the kernel.

Needs root, and four cores or more. Contenders take turns, and every byte is checked. The last line is one
JSON object. docs/benchmarks.md explains each row.
"""
import argparse
import json
import os
import signal
import statistics
import sys
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import edge_tunnels
from edge_line import Line
from edge_rows import ROWS

BUILD = Path(__file__).resolve().parents[2] / "build"
Samples = dict[str, dict[str, list[float]]]  # By figure, then by contender.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ROWS)}; default all")
    parser.add_argument("--build", type=Path, default=BUILD, help="where edge-load was built")
    parser.add_argument("--bin", type=Path, action="append",
                        help="a folder with plantaind, of any version; may be repeated; default the build's")
    parser.add_argument("--encrypt", action="store_true", help="set `encrypt = true` on Plantain's link")
    parser.add_argument("--wireguard-go", type=Path, metavar="PROGRAM", help="also measure it; needs `wg`")
    parser.add_argument("--vxlan", action="store_true", help="also measure the kernel's VXLAN")
    parser.add_argument("--seconds", type=float, default=2, help="of TCP; each UDP trial takes a quarter")
    parser.add_argument("--repeats", type=int, default=7)
    arguments = parser.parse_args()
    if unknown := set(arguments.rows) - set(ROWS):
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    if os.geteuid() != 0:
        parser.error("making network namespaces needs root")
    return arguments


def contenders_of(arguments: argparse.Namespace) -> dict[str, Callable[[Line], None]]:
    contenders: dict[str, Callable[[Line], None]] = {
        str(folder): partial(edge_tunnels.plantain, programs=folder.resolve(), encrypt=arguments.encrypt)
        for folder in arguments.bin or [arguments.build / "bin"]}
    if arguments.wireguard_go:
        contenders["wireguard-go"] = partial(edge_tunnels.wireguard_go, program=arguments.wireguard_go)
    if arguments.vxlan:
        contenders["vxlan"] = edge_tunnels.vxlan
    return contenders


def run_round(arguments: argparse.Namespace, samples: Samples, failures: list[str]) -> None:
    rows = arguments.rows or list(ROWS)
    cores = sorted(os.sched_getaffinity(0))
    for shape in dict.fromkeys(ROWS[row][0] for row in rows):
        for contender, join_edges in contenders_of(arguments).items():
            try:
                if len(cores) < shape.egress_workers + 3:
                    raise RuntimeError(f"needs {shape.egress_workers + 3} cores")
                with ExitStack() as stack:
                    line = Line(stack, shape, cores, arguments.build / "bench" / "edge-load")
                    join_edges(line)
                    for row in (row for row in rows if ROWS[row][0] == shape):
                        line.wait_for_a_way()
                        for name, value in ROWS[row][1](line, arguments.seconds).items():
                            samples.setdefault(f"{row} {name}", {}).setdefault(contender, []).append(value)
            except RuntimeError as error:
                failures.append(f"{contender}, {shape}: {error}")
                print(failures[-1], file=sys.stderr)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    samples: Samples = {}
    failures: list[str] = []
    for _ in range(arguments.repeats):
        run_round(arguments, samples, failures)
    for figure, by_contender in samples.items():
        for contender, values in by_contender.items():
            spread = f"({min(values):.2f} to {max(values):.2f})"
            print(f"{figure:38}{statistics.median(values):9.2f} {spread:24}{contender}")
            values[:] = [round(value, 2) for value in values]
    print(json.dumps({"runs": samples, "failures": failures}))
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
