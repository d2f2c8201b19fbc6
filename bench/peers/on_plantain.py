#!/usr/bin/python3
"""Plays lab scenarios on Plantain and prints one JSON summary in the form of compare.py's."""
import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

Summary = dict[str, Any]


def play(programs: Path, scenario: Path) -> Summary:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "report.json"
        subprocess.run([programs / "plantain", "lab", "run", scenario, "--report", path], stdout=sys.stderr)
        report = json.loads(path.read_bytes())
    outages: dict[str, list[int]] = defaultdict(list)
    for event in report["events"]:
        if event.get("outage_ms_connected") is not None:
            outages[event["do"]].append(round(event["outage_ms_connected"]))
    revisits = report["promises"]["no_revisit"]
    cpu_ms = report["control_cpu_ms_per_change"]
    return {"verdict": report["verdict"], "outage_ms": outages, "changes": report["changes"],
            "traced": revisits["checked"], "looped": revisits["violations"],
            "lost": sum(event.get("lost", 0) for event in report["events"]),
            "cpu_ms_per_change": cpu_ms and round(cpu_ms), "recovery_ms": report["until_delivering_ms"],
            "idle_cores": round(report["idle_cores"], 2),
            "pss_mib_max": round(report["router_pss_mb_max"], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", type=Path, nargs="+", help="played in turn, each on a fresh network")
    parser.add_argument("--bin", type=Path, default=Path("build/bin"), help="where the programs are")
    options = parser.parse_args()
    start = json.loads(subprocess.check_output([options.bin / "cold_start_bench", options.scenarios[0]]))
    summary = {"stack": "plantain", "cores": len(os.sched_getaffinity(0)),
               "cold_start_s": start["cold_start_s"]}
    summary |= {path.stem: play(options.bin, path) for path in options.scenarios}
    print(json.dumps(summary, separators=(",", ":")))


if __name__ == "__main__":
    main()
