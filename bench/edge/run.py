#!/usr/bin/python3
"""Measures traffic from customer to customer through two edge routers, beside wireguard-go and the kernel.

Needs root, and four cores or more. Contenders take turns, and every byte is checked. The last line is one
JSON object. docs/reference/benchmarks.md explains each row.
"""
import argparse
import json
import os
import signal
import statistics
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import edge_tunnels
from edge_hub import Hub
from edge_line import VXLAN_OVERHEAD, Line, Shape
from edge_rows import HUB_ROWS, ROWS, Figures

BUILD = Path(__file__).resolve().parents[2] / "build"
Samples = dict[str, dict[str, list[float]]]  # By figure, then by contender.
ALL_ROWS = [*ROWS, *HUB_ROWS]


def worker_counts(text: str) -> list[int]:
    counts = [int(text.split(":", 1)[end]) for end in (0, -1)]
    if not all(1 <= count <= 16 for count in counts):
        raise ValueError(text)
    return counts


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ALL_ROWS)}; default all")
    parser.add_argument("--workers", type=worker_counts, action="append", metavar="N",
                        help="of each edge or the hub, or as 1:4 of the ingress and egress; may be repeated")
    parser.add_argument("--build", type=Path, default=BUILD, help="where edge-load was built")
    parser.add_argument("--bin", type=Path, action="append",
                        help="a folder with plantaind, of any version; may be repeated; default the build's")
    parser.add_argument("--port", action="append", default=[], metavar="TOML",
                        help="a line for each of Plantain's ports, such as 'encrypt = true'")
    parser.add_argument("--wireguard-go", type=Path, metavar="PROGRAM", help="or a fork of it; needs `wg`")
    parser.add_argument("--vxlan", action="store_true", help="also measure the kernel's VXLAN")
    parser.add_argument("--seconds", type=float, default=2, help="each trial of sockets takes a quarter")
    parser.add_argument("--repeats", type=int, default=7)
    arguments = parser.parse_args()
    if unknown := set(arguments.rows) - set(ALL_ROWS):
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    if os.geteuid() != 0:
        parser.error("making network namespaces needs root")
    return arguments


def measure_line(arguments: argparse.Namespace, shape: Shape, workers: list[int], overhead: int,
                 join_edges: Callable[[Line], None]) -> Iterator[tuple[str, Figures]]:
    with ExitStack() as stack:
        line = Line(stack, sorted(os.sched_getaffinity(0)), arguments.build / "bench", shape, workers,
                    overhead)
        join_edges(line)
        for row in arguments.rows or ROWS:
            if row in ROWS and ROWS[row][0] == shape:
                line.wait_for_a_way()
                yield row, ROWS[row][1](line, arguments.seconds)


def measure_hub(arguments: argparse.Namespace, row: str, workers: int,
                programs: Path) -> Iterator[tuple[str, Figures]]:
    with ExitStack() as stack:
        hub = Hub(stack, sorted(os.sched_getaffinity(0)), arguments.build / "bench", workers, HUB_ROWS[row])
        hub.start_routers(programs, arguments.port)
        yield row, hub.measure(arguments.seconds)


def turns(arguments: argparse.Namespace,
          workers: list[int]) -> Iterator[tuple[str, Iterator[tuple[str, Figures]]]]:
    """Each contender's name, with a measurement that has yet to begin."""
    rows, folders = arguments.rows or ALL_ROWS, arguments.bin or [arguments.build / "bin"]
    for shape in dict.fromkeys(ROWS[row][0] for row in rows if row in ROWS):
        measure = partial(measure_line, arguments, shape, workers)
        for folder in folders:
            yield str(folder), measure(0, partial(edge_tunnels.plantain, programs=folder.resolve(),
                                                  port_settings=arguments.port))
        if arguments.wireguard_go:
            yield "wireguard-go", measure(edge_tunnels.WIREGUARD_OVERHEAD,
                                          partial(edge_tunnels.wireguard_go, program=arguments.wireguard_go))
        if arguments.vxlan:
            yield "vxlan", measure(VXLAN_OVERHEAD, edge_tunnels.vxlan)
    for row in (row for row in rows if row in HUB_ROWS):
        for folder in folders:
            yield str(folder), measure_hub(arguments, row, workers[0], folder.resolve())


def run_round(arguments: argparse.Namespace, samples: Samples, failures: list[str]) -> None:
    for workers in arguments.workers or [[1, 1]]:
        width = ":".join(map(str, dict.fromkeys(workers)))
        for contender, measurement in turns(arguments, workers):
            try:
                for row, figures in measurement:
                    for name, value in figures.items():
                        by_contender = samples.setdefault(f"{row}/{width} {name}", {})
                        by_contender.setdefault(contender, []).append(value)
            except RuntimeError as error:
                failures.append(f"{contender}, {width} workers: {error}")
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
