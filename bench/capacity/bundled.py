#!/usr/bin/env python3
"""Writes a scenario again, on a map in which each link is a bundle of the same capacity."""

import argparse
import json
import re
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="its map must be JSON, with capacities")
    parser.add_argument("folder", type=Path, help="gets map.json and scenario.toml")
    parser.add_argument("--members", type=int, default=4)
    options = parser.parse_args()

    text = options.scenario.read_text()
    named = re.search(r'^topology = "(.*)"', text, re.M)
    if not named:
        parser.error("the scenario names no topology")
    network = json.loads((options.scenario.parent / named[1]).read_text())
    links = []
    for link in network["links"]:
        links += [link | {"capacity_mbps": link["capacity_mbps"] / options.members}] * options.members
    options.folder.mkdir(parents=True, exist_ok=True)
    (options.folder / "map.json").write_text(json.dumps(network | {"links": links}))
    text = re.sub(r"^load = ([\d.]+)", lambda old: f"load = {float(old[1]) * options.members}", text, 1, re.M)
    (options.folder / "scenario.toml").write_text(text.replace(named[0], 'topology = "map.json"'))


if __name__ == "__main__":
    main()
