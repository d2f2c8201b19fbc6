#!/usr/bin/env python3
"""Measures the disruption (lost or late) and outage (lost) per topology change, by kind, under peak load.

A series is played as several lab runs, each with its own seed, and their events are pooled.
Series with the same `events` checksum played the same events. The last line of the output is JSON.
"""

import argparse
import json
import math
import shutil
import statistics
import subprocess
import sys
import tempfile
import zlib
from concurrent.futures import ThreadPoolExecutor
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
# Every change lasts over 2 s: a quicker repair would deliver packets that wait on a failed link, and so hide
# their loss. Isolated changes come three a second.
HOLD_S = [2.2, 3]
ISOLATED_BATCH = 7
SERIES = {
    # Each of the first six has at least 300 events of each kind. A cost's undoing is a cost change too.
    "links": Series(("link_down", "link_cut", "link_down", "link_cut", "cost"), 3, True, 4, 132),
    "routers": Series(ROUTER_KINDS, 3, True, 4, 160),
    "churn": Series(LINK_KINDS, 5, False, 4, 104),
    "router_churn": Series(ROUTER_KINDS, 5, False, 4, 102),
    "restarts_in_churn": Series(("stop",), 3, True, 2, 104, link_changes_per_second=5),
    "failures_in_churn": Series(("crash", "pause"), 3, True, 4, 104, link_changes_per_second=5),
    # Only what loses packets, for the simulator, where time is dear.
    "failures": Series(("link_down", "link_cut", "crash", "pause"), 3, True, 4, 68),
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
SUBSETS = ("outage_ms_legacy", "outage_ms_upgraded", "outage_ms_connected")
# An alarm is a healthy link that was costed out.
COUNTS = {"alarms": "false_cost_outs", "false_link_downs": "false_link_downs",
          "losses_without_event": "losses_without_event", "late_without_event": "late_without_event"}
PLANNED_KINDS = ("cost", "link_up", "stop")
MOST_LOSSES_SHOWN = 2
LONGEST_REMARK = 110
# Routers that have just started together were late, and so are slower to suspect a link for about 2 s.
LEAD_IN_S = 3
QUIET_TAIL_S = 6.5  # Long enough for every promise to be judged.


def scenario_text(series: Series, seed: int, options: argparse.Namespace) -> str:
    timers = "\n".join(options.timer)
    holding = f"isolated = true\nbatch = {ISOLATED_BATCH}" if series.isolated else f"hold_s = {HOLD_S}"
    link_changes = f"""
        [[churn]]
        from = {LEAD_IN_S}
        to = {LEAD_IN_S + series.seconds}
        kinds = {json.dumps(LINK_KINDS)}
        per_second = {series.link_changes_per_second}
        hold_s = {HOLD_S}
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
        probes = {{ pairs = {options.pairs}, pps = {options.pair_pps}, traced = 1.0 }}
        [[churn]]
        from = {LEAD_IN_S}
        to = {LEAD_IN_S + series.seconds}
        kinds = {json.dumps(series.kinds)}
        per_second = {series.per_second}
        {holding}
        probed_only = {json.dumps(series.probed_only)}
    """ + (link_changes if series.link_changes_per_second else "")


def lab_with(routers: Path, lab: Path, folder: Path) -> Path:
    """The lab starts the routers that lie beside it."""
    folder.mkdir()
    for program in (lab / "plantain", *lab.glob("cold_start_bench"), routers / "plantaind-lab"):
        shutil.copy(program, folder)
    return folder


def run_once(name: str, series: Series, seed: int, options: argparse.Namespace) -> None:
    report = options.reports / f"{name}-{seed}.json"
    scenario = report.with_suffix(".toml")
    scenario.write_text(scenario_text(series, seed, options))
    if series.only_start:
        report.write_bytes(subprocess.check_output([options.bin / "cold_start_bench", scenario]))
        return
    run = subprocess.run([options.bin / "plantain", *(["sim"] if options.simulate else ["lab", "run"]),
                          scenario, "--report", report, *(["--fast-reroute"] if options.fast_reroute else []),
                          *(["--out", options.traces / report.stem] if options.traces else [])],
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not report.exists():
        sys.exit(run.stdout)
    found = json.loads(report.read_text())
    offences = [f"{promise}: {texts[0].splitlines()[0]}" for promise, texts in found["offences"].items()]
    remark = "; ".join(found["problems"][:1] + offences)[:LONGEST_REMARK]
    print(f"{name}, seed {seed}: exit {run.returncode} {remark}", flush=True)


def run_series(name: str, series: Series, options: argparse.Namespace) -> list[Report]:
    """Plays the seeds that follow those already in the folder of reports, and returns all."""
    first = options.seed + len(list(options.reports.glob(f"{name}-*.json")))
    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(lambda seed: run_once(name, series, seed, options), range(first, first + series.runs)))
    return [json.loads(path.read_text()) for path in sorted(options.reports.glob(f"{name}-*.json"))]


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1] if values else math.nan


def values_of(records: list[Report], key: str) -> list[float]:
    return [record[key] for record in records if record.get(key) is not None]


def spread_text(values: list[float]) -> str:
    return "/".join(f"{percentile(values, share):.0f}" for share in (0.5, 0.99, 1)) if values else "-"


def print_outages(reports: list[Report]) -> dict[str, float]:
    events = [event for report in reports for event in report["events"] if event["outage_ms"] is not None]
    print("kind events disruption(p50/p99/worst) by-count outage lost/event lossless",
          "p99(legacy/upgraded/connected)")
    results = {}
    for kind in sorted({event["do"] for event in events}):
        of_kind = [event for event in events if event["do"] == kind]
        disruptions, outages = values_of(of_kind, "disruption_ms"), values_of(of_kind, "outage_ms")
        lost = values_of(of_kind, "lost")
        print(kind, len(of_kind), spread_text(disruptions),
              spread_text(values_of(of_kind, "disruption_ms_by_count")), spread_text(outages),
              f"{statistics.mean(lost):.1f} {lost.count(0) / len(lost):.0%}",
              "/".join(f"{percentile(values_of(of_kind, key), 0.99):.0f}" for key in SUBSETS))
        results[f"{kind}_p99_ms"] = round(percentile(outages, 0.99), 1)
        if disruptions:
            results[f"{kind}_disruption_p99_ms"] = round(percentile(disruptions, 0.99), 1)
    if shams := [report["disruption_ms"]["sham"] for report in reports if "sham" in report["disruption_ms"]]:
        print("sham", sum(values_of(shams, "events")), "in each run:",
              *(f"{sham['p50']:.0f}/{sham['p99']:.0f}/{sham['max']:.0f}" for sham in shams))
        results["sham_disruption_p99_ms"] = round(max(values_of(shams, "p99")), 1)
    return results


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


def print_side_effects(reports: list[Report]) -> None:
    print(*(f"{label} {sum(values)}" for label, key in COUNTS.items() if (values := values_of(reports, key))))
    sent, delivered, traced, downgraded = (sum(report["packets"][key] for report in reports)
                                           for key in ("sent", "delivered", "traced", "downgraded"))
    when_stable = sum(count["stable"] for report in reports for count in report["downgrades"].values())
    reordered = values_of(reports, "reordered_share")
    print(f"undelivered {1 - delivered / sent:.4%} downgraded {downgraded / traced:.4%}",
          f"({when_stable} when stable)",
          *([f"reordered {statistics.mean(reordered):.4%}"] if reordered else []))


def events_checksum(reports: list[Report]) -> int:
    """Without the times, which on real routers are those at which the events really happened."""
    played = [sorted((event["do"], event["subject"]) for event in report["events"]) for report in reports]
    return zlib.crc32(json.dumps(played).encode())


def print_summary(name: str, reports: list[Report]) -> dict[str, float]:
    verdicts = [report["verdict"] for report in reports]
    print(f"\n{name}: {verdicts.count('held')} of {len(reports)} runs held every promise, "
          f"{verdicts.count('broken')} broke one; events {events_checksum(reports):08x}")
    results = print_outages(reports)
    print_slowest(reports)
    print_planned_losses(reports)
    for figure in FIGURES:
        if values := values_of(reports, figure):
            print(f"{figure} {statistics.median(values):.3g} ({min(values):.3g}-{max(values):.3g})",
                  *([f"in {len(values)} runs"] if len(values) < len(reports) else []))
    print_side_effects(reports)
    return {f"{name}_{key}": value for key, value in results.items()}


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
    parser.add_argument("--pairs", type=int, default=100, help="watched pairs")
    parser.add_argument("--pair-pps", type=int, default=1000, help="sent by each; it sets the resolution")
    parser.add_argument("--upgraded", type=float, help="share of the routers, in place of the series' own")
    parser.add_argument("--fast-reroute", action="store_true", help="turn it on in every router")
    parser.add_argument("--timer", action="append", default=[], help="such as suspect_ms=200")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin", help="where the programs are")
    parser.add_argument("--reports", type=Path, default=scratch, help="keep and pool the reports here")
    parser.add_argument("--traces", type=Path, help="keep each run's folder here")
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--routers", type=Path, metavar="BIN_DIR",
                      help="take the routers from here, and only the lab and its meter from --bin")
    mode.add_argument("--simulate", action="store_true", help="play in the simulator")
    parser.add_argument("--jobs", type=int, default=1, help="simulations side by side")
    options = parser.parse_args()
    if options.jobs > 1 and not options.simulate:
        parser.error("--jobs needs --simulate: real runs would disturb each other")
    if options.routers:
        options.bin = lab_with(options.routers, options.bin, scratch / "bin")
    if options.simulate:
        options.series = [name for name in options.series if not SERIES[name].only_start]
    return options


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        options = parse_options(Path(scratch))
        options.reports.mkdir(parents=True, exist_ok=True)
        results: dict[str, float] = {}
        for name in options.series:
            series = SERIES[name]
            series = replace(series, runs=series.runs if options.runs is None else options.runs,
                             seconds=options.seconds or series.seconds,
                             upgraded=series.upgraded if options.upgraded is None else options.upgraded)
            reports = run_series(name, series, options)
            results |= (print_starts if series.only_start else print_summary)(name, reports)
        print(json.dumps(results))


if __name__ == "__main__":
    main()
