#!/usr/bin/python3
"""Plays a scenario of link changes on this host, and prints where the time goes. It needs root, and perf.

journal/where-the-time-goes.md explains each figure. Times are in ms, and shares in per cent.
"""
import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from phases import ONE_PACKET_IN, Change, Journeys, Phases, Start, journeys
from run import ROOT, lab_with
from traces import Array, Traces
from usage import USES, Threads, find_threads, read_core_ticks, read_samples, read_threads, recording

CORES = os.sched_getaffinity(0)
ROUTERS, SINGLES = (50, 90, 100), (50, 90, 99)  # Percentiles.
THREADS = {"worker": "data", "control": "plantaind", "planner": "planner"}
PRECEDENCE = 10  # Or a reading can take many seconds on a full host.
BUSIEST = 10
STUB_PORTS = 2
SOON_AFTER_MS = 100


@dataclass(frozen=True)
class Reading:
    at_s: float
    threads: Threads
    ticks: Array


def play(options: argparse.Namespace, folder: Path) -> list[Reading]:
    """Takes a reading when the network has converged, and at each of the lab's lines of progress."""
    command = [*recording(CORES, folder / "perf"), options.bin / "plantain", "lab", "run", options.scenario,
               "--out", folder / "run", "--report", folder / "report.json"]
    readings, said = [], []
    names: dict[Path, str] = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
        os.nice(-PRECEDENCE)
        for line in lab.stdout or ():
            said.append(line)
            if re.match(r"All routes after| *\d+ of [\d.]+ s:", line):
                names = names or find_threads(folder / "run" / "routers")
                readings.append(Reading(time.monotonic(), read_threads(names), read_core_ticks(CORES)))
        os.nice(PRECEDENCE)
    if not (folder / "report.json").exists():
        sys.exit("".join(said))
    return readings


def figures(values: Any) -> str:
    return "/".join(f"{value:.{0 if value >= 10 else 1 if value >= 1 else 2}f}" for value in values)


def spread(values: Any, percentiles: tuple[int, ...] = SINGLES) -> str:
    return figures(np.percentile(values, percentiles)) if len(values) else "-"


def print_outcome(report: dict[str, Any]) -> None:
    sent, delivered = report["packets"]["sent"], report["packets"]["delivered"]
    print(f"{report['routers']} routers, {len(CORES)} cores, {report['flows']} flows, {report['changes']}",
          f"changes: {report['verdict']}; lost {sent - delivered} of {sent},",
          f"late with no event {report['late_without_event']}, false alarms {report['false_cost_outs']}")
    print("disruption n p50/p99:", *(f"{kind} {times['events']} {figures((times['p50'], times['p99']))};"
                                     for kind, times in report["disruption_ms"].items()))


def print_start(start: Start, phases: Phases, report: dict[str, Any]) -> None:
    # A link comes up by three messages, and its news must then cross the network.
    longest_link = max(delay for ports in phases.traces.ports for _, delay in ports)
    print("START half/90/last: launched", spread(start.launched, ROUTERS), "links up",
          spread(start.advertised, ROUTERS), "settled", spread(start.settled, ROUTERS),
          "limit", spread(3 * longest_link + phases.fibre.max(0), ROUTERS),
          f"paths {report['cold_start_paths_s_max'] * 1e3:.0f}")


def print_changes(changes: list[Change], traces: Traces) -> None:
    print("CHANGE n detect p50/p90/p99 (limit); flood half/90/last, median (limit), p99")
    for kind in sorted({change.kind for change in changes}):
        own = [change for change in changes if change.kind == kind]
        # A cut shows once its last packet has crossed. A repair takes three messages.
        crossings = {"link_cut": 1, "link_up": 3}.get(kind, 0)
        heard, fibre = (np.percentile(rows, ROUTERS, axis=1)
                        for rows in ([each.heard for each in own], [each.fibre for each in own]))
        print(kind, len(own), spread([each.detected for each in own]),
              f"({spread([crossings * each.link_delay for each in own])});", figures(np.median(heard, 1)),
              f"({figures(np.median(fibre, 1))}),", figures(np.percentile(heard, 99, axis=1)))
    ways = [(len(way), *way.sum(0), way[:, 1].max()) for way in (each.way_of_last for each in changes)]
    print("news to the last, median hops/fibre/waits/longest wait:", figures(np.median(ways, 0)))
    is_stub = np.array([len(ports) - 1 <= STUB_PORTS for ports in traces.ports])
    print(f"last was a stub: {100 * np.mean([is_stub[each.heard.argmax()] for each in changes]):.0f}%;",
          "the others' flood:",
          figures(np.median([np.percentile(each.heard[~is_stub], ROUTERS) for each in changes], 0)))
    installs = np.concatenate([each.installed - each.heard for each in changes])
    installs = installs[~np.isnan(installs)]
    print(f"install, {len(installs)} samples, p50/p90/p99:", spread(installs))


def print_journeys(packets: Journeys, changes: list[Change], seconds: float) -> None:
    print("PACKET p50/p90/p99", spread(packets.took), "limit", spread(packets.fibre),
          f"hops a second {(packets.hops + 1).sum() * ONE_PACKET_IN / seconds:.0f}")
    is_near = np.zeros(len(packets.sent), bool)
    for change in changes:
        is_near |= (packets.sent + packets.took >= change.at) & (packets.sent < change.at + SOON_AFTER_MS)
    print("means: hops/fibre/waits/longest wait/ports there/% near a change")
    for name, percentile in ("all", 0), ("slowest 1%", 99):
        chosen = packets.took >= np.percentile(packets.took, percentile)
        columns = (packets.hops, packets.fibre, packets.took - packets.fibre, packets.longest_wait,
                   packets.ports_at_longest, 100 * is_near)
        print(name, figures(column[chosen].mean() for column in columns))


def print_cores(times: Array, uses: Array, spans: dict[str, list[tuple[float, float]]]) -> None:
    print("CORES %", "/".join(USES))
    for name, own in spans.items():
        chosen = uses[np.any([(times >= start) & (times < end) for start, end in own], axis=0)]
        print(name, figures(100 * np.bincount(chosen, minlength=len(USES)) / max(len(chosen), 1)))


def print_threads(started: Reading, first: Reading, last: Reading) -> None:
    seconds = last.at_s - first.at_s
    ticks = last.ticks - first.ticks
    print(f"THREADS (iowait/stolen % {figures(100 * ticks[1:] / ticks[0])}): start s running/queued;",
          "churn cores, % running/queued, turns a second, ms queued a turn")
    for label, name in THREADS.items():
        keys = [key for key in last.threads if key[1] == name]
        used = np.array([last.threads[key] - first.threads[key] for key in keys]).reshape(-1, 3)
        groups = {label: used}
        if name == "data":
            groups["busiest"] = used[used[:, 0].argsort()[-BUSIEST:]]
        at_start = sum((started.threads[key] for key in keys), np.zeros(3))
        for title, rows in groups.items() if keys else ():
            running, queued, turns = rows.mean(0) / seconds
            print(title, f"{figures(at_start[:2]) if title == label else '-'}; {running * len(rows):.1f},",
                  f"{figures((100 * running, 100 * queued))}, {turns:.0f}, {1e3 * queued / (turns or 1):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?", default=ROOT / "scenarios/peak-50.toml")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin", help="where the programs are")
    parser.add_argument("--routers", type=Path, metavar="BIN_DIR", help="take the routers from here")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        if options.routers:
            options.bin = lab_with(options.routers, options.bin, folder / "bin")
        readings = play(options, folder)
        report = json.loads((folder / "report.json").read_text())
        traces = Traces(folder / "run")
        events = [event for event in report["events"] if event["subject"] in traces.ends]
        churn = events[0]["at"] * 1e3, events[-1]["at"] * 1e3
        in_churn = [each for each in readings if churn[0] <= traces.ms(each.at_s * 1e9) <= churn[1]]
        if len(in_churn) < 2:
            sys.exit("the scenario must change links for 10 s or more")
        phases = Phases(traces)
        start, changes = phases.start(), [change for event in events if (change := phases.change(event))]
        print_outcome(report)
        print_start(start, phases, report)
        print_changes(changes, traces)
        print_journeys(journeys(traces), changes, report["duration_s"])
        times, uses = read_samples(folder / "perf")
        starting = start.began, start.began + float(np.percentile(start.settled, 90))
        floods = [(each.at + each.detected, each.at + each.detected + float(np.percentile(each.heard, 90)))
                  for each in changes]
        spans = {"start to 90%": [starting], "flood to 90%": floods, "churn": [churn]}
        print_cores(traces.ms(times), uses, spans)
        print_threads(readings[0], in_churn[0], in_churn[-1])


if __name__ == "__main__":
    main()
