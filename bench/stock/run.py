#!/usr/bin/python3
"""Builds a map out of FRR routers, upgrades some, and compares plain and carried traffic under cuts.

It needs root, and `make build`. Each cut prints a line, and the last line has all figures, as JSON.
"""
import argparse
import json
import math
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import trials
from instruments import Relay
from model import Topology
from stock_network import StockNetwork

REPOSITORY = Path(__file__).resolve().parents[2]
SIDE_KM, KM_PER_MS = 600, 200


def draw_map(routers: int, chance: random.Random) -> str:
    """A ring round scattered towns, and from half of them a link to the nearest that it lacks."""
    towns = [complex(chance.uniform(-1, 1), chance.uniform(-1, 1)) * SIDE_KM / 2 for _ in range(routers)]
    towns.sort(key=lambda town: math.atan2(town.imag, town.real))
    links = {frozenset((a, (a + 1) % routers)) for a in range(routers)}
    for a in chance.sample(range(routers), routers // 2):
        others = [b for b in range(routers) if b != a and {a, b} not in links]
        links.update(frozenset((a, b)) for b in sorted(others, key=lambda b: abs(towns[a] - towns[b]))[:1])
    lengths = {(a, b): abs(towns[a] - towns[b]) for a, b in sorted(sorted(link) for link in links)}
    return json.dumps({"routers": [{"name": f"r{router + 1}"} for router in range(routers)],
                       "links": [{"a": f"r{a + 1}", "b": f"r{b + 1}", "cost": 10 + round(km),
                                  "delay_ms": round(km / KM_PER_MS, 3)} for (a, b), km in lengths.items()]})


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("map", nargs="?", type=Path, help="a JSON map; without one, a network is drawn")
    parser.add_argument("--routers", type=int, default=40, help="of a drawn network")
    parser.add_argument("--protocol", choices=["ospf", "isis"], default="ospf", help="of the stock routers")
    parser.add_argument("--upgraded", type=float, default=0.25, help="a share, drawn as by `plan`")
    parser.add_argument("--seed", type=int, default=1, help="for all that is drawn")
    parser.add_argument("--cuts", type=int, default=100, help="of links between stock routers")
    parser.add_argument("--hold", type=float, default=1.3, help="seconds of a cut; the IGP needs up to 40")
    parser.add_argument("--pps", type=int, default=1000, help="each way, of plain and of carried traffic")
    parser.add_argument("--pairs", type=int, default=30, help="to judge by the interfaces' counters")
    parser.add_argument("--failures", type=int, default=0, help="rounds of killing and freezing a plantaind")
    parser.add_argument("--relabel", action="store_true", help="time the risk groups after a change of cost")
    parser.add_argument("--idle", type=float, default=1, help="seconds over which to measure idle routers")
    parser.add_argument("--quick", action="store_true", help="shorter IGP timers, and no fibre delay")
    parser.add_argument("--set", default="", help="a line for every plantaind's configuration")
    parser.add_argument("--folder", type=Path, help="keep the configurations and logs in this new folder")
    parser.add_argument("--bin", type=Path, default=os.environ.get("PLANTAIN_BIN", REPOSITORY / "build/bin"),
                        help="Plantain's programs")
    return parser.parse_args()


def measure(options: argparse.Namespace, folder: Path) -> trials.Figures:
    chance, programs, map_file = random.Random(options.seed), options.bin.resolve(), folder / "map.json"
    content = json.loads(options.map.read_bytes() if options.map else draw_map(options.routers, chance))
    for link in content["links"] if options.quick else []:
        link["delay_ms"] = 0
    map_file.write_text(json.dumps(content))
    plan = json.loads(subprocess.check_output([
        programs / "plantain", "plan", map_file, "--json", "--igp", options.protocol,
        f"--upgraded={options.upgraded}", f"--seed={options.seed}"]))
    topology = Topology(map_file)
    upgraded = sorted(topology.index[name] for name in plan["ports"])
    if len(upgraded) < 2:
        sys.exit("--upgraded must give at least two routers")
    network = StockNetwork(topology, options.protocol, programs, folder, options.quick)
    relay = Relay(programs.parent / "peers", network.wires) if network.wires.delayed_ports() else None
    for router in upgraded:
        network.prepare(router, options.set)
    with network.running():
        network.await_igp()
        for router in upgraded:
            network.start_plantaind(router)
        network.await_tunnels()
        time.sleep(trials.SETTLING_S if options.quick else 5)
        figures = {"protocol": options.protocol, "routers": len(topology.names), "upgraded": len(upgraded)}
        figures |= trials.idling(network, options.idle)
        figures |= trials.spreading(network, plan, options.pairs, chance)
        figures["wrong_risk_groups"] = trials.wrong_risk_groups(network)
        print(json.dumps(figures), flush=True)
        figures |= trials.cuts(network, options.cuts, options.hold, options.pps, chance)
        if options.relabel:
            figures |= trials.relabelling(network, 2.5 if options.quick else 35)
        figures |= trials.failures(network, options.failures, chance)
    return figures | ({"relay": relay.take_tally()} if relay else {})


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if options.folder:
        options.folder.mkdir()
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(measure(options, (options.folder or Path(scratch)).resolve())))


if __name__ == "__main__":
    main()
