#!/usr/bin/env python3
"""Counts the packets that each build loses to false alarms, in the simulator. Nothing really fails.

A router stalls, or a link holds its datagrams back, for long enough to be costed out. Traffic surges around
the moment of the alarm, so that its few losses can be counted.
"""
import argparse
import json
import random
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

ALARMS, APART_S = 15, 1.3


def scenario_text(options: argparse.Namespace, stalls: str, seed: int) -> str:
    links = [(link["a"], link["b"]) for link in json.loads(options.topology.read_text())["links"]]
    degrees = Counter(router for link in links for router in link)
    routers = [router for router, degree in degrees.items() if degree > 2]
    trunks = [link for link in links if min(degrees[router] for router in link) > 2]
    draw = random.Random(seed)
    events: list[tuple[float, str]] = []
    for alarm in range(ALARMS):
        at, length = 1 + alarm * APART_S, draw.choice([0.12, 0.2, 0.3])
        if stalls == "router":
            target, begin, end = f'router = "{draw.choice(routers)}"', '"pause"', '"resume"'
        else:
            target = f"link = {json.dumps(draw.choice(trunks))}"
            begin, end = f'"impair", delay_ms = {length * 1000}', '"link_up"'
        events += [(at, f"{begin}, {target}"), (at + 0.02, f'"overload", factor = {options.surge}'),
                   (at + 0.08, '"overload", factor = 1'), (at + length, f"{end}, {target}")]
    return f"""
        topology = {json.dumps(str(options.topology.resolve()))}
        seed = {seed}
        upgraded = 0.5
        duration_s = {3.6 + ALARMS * APART_S}
        events = [{", ".join(f"{{ at = {at:.3f}, do = {what} }}" for at, what in events)}]
        traffic = {{ flows = 200000, sizes = 64, zipf = 0, pps = {options.pps} }}
    """


def losses(options: argparse.Namespace, program: Path, stalls: str, seed: int) -> int:
    with tempfile.TemporaryDirectory() as folder:
        scenario, report = Path(folder, "alarms.toml"), Path(folder, "report.json")
        scenario.write_text(scenario_text(options, stalls, seed))
        subprocess.run([program, "sim", "--rough", scenario, "--report", report], stdout=subprocess.DEVNULL)
        return sum(count["total"] for count in json.loads(report.read_text())["drops"].values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Path, help="in Plantain's JSON")
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--pps", type=int, default=10000)
    parser.add_argument("--surge", type=int, default=100)
    options = parser.parse_args()
    with ThreadPoolExecutor() as pool:
        for program in options.programs:
            for stalls in ("link", "router"):
                lost = list(pool.map(partial(losses, options, program, stalls), range(4, 10)))
                print(program, stalls, sum(lost), lost, flush=True)


if __name__ == "__main__":
    main()
