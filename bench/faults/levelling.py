#!/usr/bin/python3
"""What routers that share too few cores deliver within 1 s, at several loads. It must level off."""
import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RING = 12
# The onset of an overload is reported apart.
ONSET_S = 3


def ring(folder: Path) -> str:
    """Each router sends to the one opposite."""
    names = [f"r{n}" for n in range(RING)]
    links = [{"a": names[n - 1], "b": names[n], "cost": 10, "delay_ms": 0} for n in range(RING)]
    topology = {"name": "ring", "routers": [{"name": name} for name in names], "links": links}
    (folder / "ring.json").write_text(json.dumps(topology))
    pairs = json.dumps([[names[n - RING // 2], names[n]] for n in range(RING)])
    return ('topology = "ring.json"\nduration_s = 8\n[traffic]\nflows = 10000\npps = 0\nsizes = 1400\n'
            f"zipf = 0\ntraced = 0.001\nsweep_pps = 0\npairs = {pairs}\n")


def crowded() -> str:
    return (ROOT / "scenarios/crowded.toml").read_text().replace("../topologies", str(ROOT / "topologies"))


def move_traffic(lab: int, cores: set[int]) -> None:
    for child in Path(f"/proc/{lab}/task/{lab}/children").read_text().split():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{child}/comm").read_text().startswith("lab-"):
                os.sched_setaffinity(int(child), cores)


def play(options: argparse.Namespace, pps: int, folder: Path) -> str:
    scenario, report_file = folder / "scenario.toml", folder / "report.json"
    text = ring(folder) if options.network == "ring" else crowded()
    scenario.write_text(re.sub(r"(?m)^pps = \d+", f"pps = {pps}", text))
    cores = sorted(os.sched_getaffinity(0))
    command = ["taskset", "-c", ",".join(map(str, cores[:options.cores])), options.bin / "plantain",
               "lab", "run", scenario, "--report", report_file, "--out", folder / "out"]
    with open(folder / "log", "w") as log, subprocess.Popen(command, stdout=log, stderr=log) as lab:
        while lab.poll() is None:
            if cores[options.cores:]:
                move_traffic(lab.pid, set(cores[options.cores:]))
            time.sleep(0.2)
    if not report_file.exists():
        return "no report: " + (folder / "log").read_text()[-200:]
    report = json.loads(report_file.read_text())
    seconds, bins = report["duration_s"], report["delivery"]
    later = bins["delivered"][round(ONSET_S * 1000 / bins["bin_ms"]):]
    sent, delivered = (report["packets"][name] / seconds for name in ("sent", "delivered"))
    return (f"sent {sent:.0f}, delivered {delivered:.0f}, "
            f"after {ONSET_S} s {sum(later) / (seconds - ONSET_S):.0f}; sound links withdrawn "
            f"{report['false_link_downs']}, costed out {report['false_cost_outs']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", choices=["ring", "crowded"], help=f"{RING} routers, or crowded.toml")
    parser.add_argument("pps", type=int, nargs="+", help="the loads, in packets a second")
    parser.add_argument("--cores", type=int, required=True, help="for the routers; others run the traffic")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin")
    options = parser.parse_args()
    for pps in options.pps:
        with tempfile.TemporaryDirectory() as folder:
            print(f"{options.network} {pps}: {play(options, pps, Path(folder))}", flush=True)


if __name__ == "__main__":
    main()
