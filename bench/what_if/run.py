#!/usr/bin/python3
"""Compares what `plantain plan --without` says is lost with what real routers lose in the lab."""
import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
SCENARIO = """
topology = "{topology}"
upgraded = {upgraded}
duration_s = 20
events = [{events}]
traffic = {{ flows = 20000, pps = 12500, sizes = 1000, zipf = 0 }}
capacity = {{ load = {load}, room = false }}
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=REPOSITORY / "build" / "bin")
    parser.add_argument("--topology", type=Path, default=REPOSITORY / "topologies" / "compass.json")
    parser.add_argument("--upgraded", type=float, default=0.5)
    parser.add_argument("--load", type=float, default=1.8, help="of the fullest link, on default routes")
    parser.add_argument("--ranks", type=int, nargs="+", default=[1, 3, 6], help="of the links, worst first")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        scenario, report = Path(folder, "run.toml"), Path(folder, "report.json")

        def run(events: str, *words: Any) -> bytes:
            scenario.write_text(SCENARIO.format(topology=options.topology.resolve(), events=events,
                                                upgraded=options.upgraded, load=options.load))
            return subprocess.run([options.bin / "plantain", *words], capture_output=True).stdout

        plan = json.loads(run("", "plan", scenario, "--each-failure", "--json"))
        links = [failure for failure in plan["failures"] if failure["kind"] == "link"]
        for rank in options.ranks:
            failure = links[rank - 1]
            a, b, *nth = failure["without"].split(",")
            event = f'{{ at = 0.1, do = "link_down", link = {json.dumps([a, b, *map(int, nth)])} }}'
            report.unlink(missing_ok=True)
            run(event, "lab", "run", scenario, "--report", report, "--out", Path(folder, str(rank)))
            delivered = json.loads(report.read_text())["capacity"]["delivered_share"]
            print(f"{options.upgraded:.0%} upgraded, without {failure['without']}: "
                  f"plan {failure['lost_mbps']:.2f}, lab {plan['offered_mbps'] * (1 - delivered):.2f} "
                  f"of {plan['offered_mbps']:.0f} Mbit/s")


if __name__ == "__main__":
    main()
