#!/usr/bin/env python3
"""Real TCP over two ways of unequal rate, which the routers are not told. Needs root and iperf3."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

WAYS = ("apz", "aqz")
WARM_UP_S = 4


def write_scenario(folder: Path, upgraded: str) -> Path:
    """The first way is the default route."""
    links = [{"a": a, "b": b, "cost": cost, "delay_ms": 2.5}
             for way, cost in zip(WAYS, (10, 11)) for a, b in zip(way, way[1:])]
    routers = [{"name": name} for name in "apqz"]
    (folder / "map.json").write_text(json.dumps({"routers": routers, "links": links}))
    scenario = folder / "scenario.toml"
    scenario.write_text(f'topology = "map.json"\nupgraded = {json.dumps(list(upgraded))}\nduration_s = 1\n')
    return scenario


def goodput_mbps(hosts: dict[str, dict[str, str]], flows: int, seconds: int) -> float:
    def on(host: str) -> list[str]:
        return ["ip", "netns", "exec", hosts[host]["namespace"]]

    with subprocess.Popen([*on("z"), "iperf3", "--server", "--one-off"], stdout=subprocess.DEVNULL) as server:
        try:
            time.sleep(0.5)
            report = subprocess.check_output([
                *on("a"), "iperf3", "--client", hosts["z"]["ipv4"], "--json", f"--parallel={flows}",
                f"--omit={WARM_UP_S}", f"--time={seconds}"])
        finally:
            server.terminate()
    return float(json.loads(report)["end"]["sum_received"]["bits_per_second"]) / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plantain", default="build/bin/plantain")
    parser.add_argument("--rates", type=float, nargs=2, default=[120, 20],
                        help="Mbit/s; the default route's first")
    parser.add_argument("--upgraded", default="az", help="of the routers a, p, q and z")
    parser.add_argument("--flows", type=int, default=48)
    parser.add_argument("--seconds", type=int, default=12)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)

        def lab(*words: str) -> None:
            subprocess.run([options.plantain, "lab", *words, "--dir", folder / "lab"], check=True,
                           stdout=subprocess.DEVNULL)

        lab("up", str(write_scenario(folder, options.upgraded)), "--host", "a", "--host", "z")
        try:
            for way, rate in zip(WAYS, options.rates):
                lab("event", "impair", way[1], way[2], "--set", f"rate_mbps={rate}")
            hosts = json.loads((folder / "lab/lab.json").read_text())["hosts"]
            mbps = goodput_mbps(hosts, options.flows, options.seconds)
        finally:
            lab("down")
    print(f"{mbps:.1f} Mbit/s, {mbps / sum(options.rates):.0%} of the two rates")


if __name__ == "__main__":
    main()
