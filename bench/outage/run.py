#!/usr/bin/env python3
"""Measures the outage per topology change, by kind, on real routers under peak load.

A series is played as several lab runs, each with its own seed, and their events are pooled.
The last line of the output is JSON.
"""

import argparse
import json
import math
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
Report = dict[str, Any]


@dataclass(frozen=True)
class Series:
    kinds: tuple[str, ...]
    per_second: float
    isolated: bool
    runs: int
    seconds: float = 20  # Of changes in each run.
    probed_only: bool = True
    upgraded: float = 0.5
    link_changes_per_second: float = 0  # Beside the series' own changes.
    only_start: bool = False  # Time the cold start until all pairs deliver, and play no changes.


LINK_KINDS = ("link_down", "link_cut", "cost")
ROUTER_KINDS = ("crash", "pause", "stop")
# Isolated changes are held for 1.33 s: until a paused router's queue is too late to count as delivered, a
# cut link is withdrawn and a stopping router has drained.
ISOLATED_BATCH = 4
SERIES = {
    # Each of the first six has at least 300 events of each kind. A cost's undoing is a cost change too.
    "links": Series(("link_down", "link_cut", "link_down", "link_cut", "cost"), 3, True, 4, 132),
    "routers": Series(ROUTER_KINDS, 3, True, 4, 160),
    "churn": Series(LINK_KINDS, 5, False, 4, 104),
    "router_churn": Series(ROUTER_KINDS, 5, False, 4, 102),
    "restarts_in_churn": Series(("stop",), 3, True, 2, 104, link_changes_per_second=5),
    "failures_in_churn": Series(("crash", "pause"), 3, True, 4, 104, link_changes_per_second=5),
    # Shorter runs leave its CPU in doubt by a third.
    "upgraded80": Series(LINK_KINDS, 5, False, 3, 50, probed_only=False, upgraded=0.8),
    "routers80": Series(ROUTER_KINDS, 5, False, 3, upgraded=0.8),
    "routers0": Series(ROUTER_KINDS, 5, False, 3, upgraded=0.0),  # routers80 without any paths.
    "cold_start": Series(LINK_KINDS, 5, False, 10, only_start=True),
    "cold_start80": Series(LINK_KINDS, 5, False, 10, upgraded=0.8, only_start=True),
    "churn50": Series(LINK_KINDS, 50, False, 3, 15, probed_only=False),
    "churn200": Series(LINK_KINDS, 200, False, 3, 15, probed_only=False),
}
FIGURES = ("until_delivering_ms", "until_spreading_ms", "control_cpu_ms_per_change", "control_cpu_doubt_ms",
           "cold_start_s_max", "idle_cores", "router_pss_mb_max",
           "untouched_flows_moved_per_change", "flows_moved_per_change",
           "host_busy_share_max", "host_stolen_share_max")
OUTAGES = ("outage_ms", "outage_ms_legacy", "outage_ms_upgraded", "outage_ms_connected")
COUNTS = ("false_link_downs", "false_cost_outs")
PLANNED_KINDS = ("cost", "link_up", "stop")
MOST_LOSSES_SHOWN = 6
# Routers that have just started together were late, and so are slower to suspect a link for about 2 s.
LEAD_IN_S = 3
QUIET_TAIL_S = 6.5  # Long enough for every promise to be judged.


def scenario_text(series: Series, seed: int, options: argparse.Namespace) -> str:
    timers = "\n".join(options.timer)
    isolation = f"isolated = true\nbatch = {ISOLATED_BATCH}" if series.isolated else ""
    link_changes = f"""
        [[churn]]
        from = {LEAD_IN_S}
        to = {LEAD_IN_S + series.seconds}
        kinds = {json.dumps(LINK_KINDS)}
        per_second = {series.link_changes_per_second}
        probed_only = {json.dumps(series.probed_only)}
    """
    return f"""
        topology = {json.dumps(str(options.topology.resolve()))}
        seed = {seed}
        upgraded = {series.upgraded}
        duration_s = {LEAD_IN_S + series.seconds + QUIET_TAIL_S}
        [timers]
        {timers}
        [traffic]
        flows = 2000000
        pps = {options.pps}
        traced = 0.05
        probes = {{ pairs = 100, pps = 1000, traced = 1.0 }}
        [[churn]]
        from = {LEAD_IN_S}
        to = {LEAD_IN_S + series.seconds}
        kinds = {json.dumps(series.kinds)}
        per_second = {series.per_second}
        {isolation}
        probed_only = {json.dumps(series.probed_only)}
    """ + (link_changes if series.link_changes_per_second else "")


def run_once(name: str, series: Series, options: argparse.Namespace) -> None:
    seed = options.seed + len(list(options.reports.glob(f"{name}-*.json")))
    report = options.reports / f"{name}-{seed}.json"
    scenario = report.with_suffix(".toml")
    scenario.write_text(scenario_text(series, seed, options))
    if series.only_start:
        report.write_bytes(subprocess.check_output([options.bin / "cold_start_bench", scenario]))
        return
    run = subprocess.run([options.bin / "plantain", "lab", "run", scenario, "--report", report],
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not report.exists():
        sys.exit(run.stdout)
    found = json.loads(report.read_text())
    offences = [f"{promise}: {texts[0].splitlines()[0]}" for promise, texts in found["offences"].items()]
    print(f"{name}, seed {seed}: exit {run.returncode}", *found["problems"][:1], *offences,
          *found["false_alarms"][:1], flush=True)


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1] if values else math.nan


def print_outages(reports: list[Report]) -> dict[str, float]:
    events = [event for report in reports for event in report["events"] if event["outage_ms"] is not None]
    print("kind events lossy p50 p99 max p99-legacy p99-upgraded p99-connected")
    p99 = {}
    for kind in sorted({event["do"] for event in events}):
        of_kind = [event for event in events if event["do"] == kind]
        every, *subsets = ([event[key] for event in of_kind if event.get(key) is not None] for key in OUTAGES)
        p99[kind] = percentile(every, 0.99)
        cells = (percentile(every, 0.5), p99[kind], max(every), *(percentile(s, 0.99) for s in subsets))
        print(kind, len(every), sum(outage > 0 for outage in every), *(f"{cell:.0f}" for cell in cells))
    return p99


def print_slowest(reports: list[Report]) -> None:
    """Splits the longest outages at the event: what was sent before it was already on its way."""
    events = [event for report in reports for event in report["events"] if event["outage_ms"]]
    print("slowest twentieth, means: kind outage sent-before sent-after fibre-round-trip")
    for kind in sorted({event["do"] for event in events} - set(PLANNED_KINDS)):
        of_kind = [event for event in events if event["do"] == kind]
        least = percentile([event["outage_ms"] for event in of_kind], 0.95)
        parts = []
        for event in (event for event in of_kind if event["outage_ms"] >= least):
            outage, worst = event["outage_ms"], event["worst"]
            before = min(max(-worst["first_loss_ms"], 0), outage)
            parts.append((outage, before, outage - before, worst.get("round_trip_ms", math.nan)))
        print(kind, *(f"{statistics.mean(part):.0f}" for part in zip(*parts)))


def print_planned_losses(reports: list[Report]) -> None:
    """A planned change should lose nothing, so show what else had just happened when one did."""
    lines = []
    for report in reports:
        for number, event in enumerate(report["events"]):
            if event["do"] in PLANNED_KINDS and event["outage_ms"]:
                before = report["events"][max(number - 1, 0)]
                lines.append(f"{event['do']} {event['outage_ms']:.0f} ms from "
                             f"{event['worst']['first_loss_ms']:+.0f} {'/'.join(event['worst']['causes'])}, "
                             f"{(event['at'] - before['at']) * 1000:.0f} ms after {before['do']}")
    for line in lines[:MOST_LOSSES_SHOWN]:
        print(f"  {line}")


def print_summary(name: str, reports: list[Report]) -> dict[str, float]:
    verdicts = [report["verdict"] for report in reports]
    print(f"\n{name}: {verdicts.count('held')} of {len(reports)} runs held every promise, "
          f"{verdicts.count('broken')} broke one")
    p99 = print_outages(reports)
    print_slowest(reports)
    print_planned_losses(reports)
    for figure in FIGURES:
        if values := [report[figure] for report in reports if report.get(figure) is not None]:
            print(f"{figure} {statistics.median(values):.3g} ({min(values):.3g}-{max(values):.3g})",
                  *([f"in {len(values)} runs"] if len(values) < len(reports) else []))
    print(*(f"{count} {sum(report[count] for report in reports)}" for count in COUNTS))
    sent, delivered = (sum(report["packets"][key] for report in reports) for key in ("sent", "delivered"))
    print(f"undelivered {1 - delivered / sent:.4%}")
    return {f"{name}_{kind}_p99_ms": value for kind, value in p99.items()}


def print_starts(name: str, reports: list[Report]) -> dict[str, float]:
    print(f"\n{name}: {reports[0]['pairs']} pairs")
    for figure in ("each_pair_delivered_s", "cold_start_s"):
        print(figure, *sorted(report[figure] for report in reports))
    return {f"{name}_max_s": max(report["cold_start_s"] for report in reports)}


def parse_options(scratch: Path) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--series", nargs="+", choices=SERIES, default=list(SERIES), help="what to play")
    parser.add_argument("--runs", type=int, help="runs of each series, in place of its own number")
    parser.add_argument("--seconds", type=float, help="of changes in each run, in place of its own")
    parser.add_argument("--seed", type=int, default=1, help="of the first run")
    parser.add_argument("--topology", type=Path, default=ROOT / "topologies/corvel.json", help="the network")
    parser.add_argument("--pps", type=int, default=400_000, help="background traffic")
    parser.add_argument("--timer", action="append", default=[], help="such as suspect_ms=200")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin", help="where the programs are")
    parser.add_argument("--reports", type=Path, default=scratch, help="keep and pool the reports here")
    return parser.parse_args()


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        options = parse_options(Path(scratch))
        options.reports.mkdir(parents=True, exist_ok=True)
        results: dict[str, float] = {}
        for name in options.series:
            series = SERIES[name]
            series = replace(series, runs=series.runs if options.runs is None else options.runs,
                             seconds=options.seconds or series.seconds)
            for _ in range(series.runs):
                run_once(name, series, options)
            reports = [json.loads(path.read_text()) for path in options.reports.glob(f"{name}-*.json")]
            results |= (print_starts if series.only_start else print_summary)(name, reports)
        print(json.dumps(results))


if __name__ == "__main__":
    main()
