#!/usr/bin/env python3
"""Prints a map like Corvel's at any scale: `bench/scale/grow_map.py 24 > topologies/corvel-x24.json`.

PoPs are as dense as Corvel's. Each has two core routers, and edge routers that are linked to both.
The cores make two planes, which join neighbouring PoPs. A fifth of the PoPs are hubs, which express links
join in the same way.
"""
import argparse
import json
import math
import random
from collections.abc import Iterator

Place = tuple[int, int]
Entry = dict[str, object]

ROUTERS, POPS, WIDTH_KM, HEIGHT_KM = 420, 60, 1500, 900
LEAST_GAP_KM = 60
MS_PER_KM = 0.007
CANDIDATES = 12


def draw_places(count: int, stretch: float, draw: random.Random) -> list[Place]:
    places: list[Place] = []
    while len(places) < count:
        place = (round(draw.random() * WIDTH_KM * stretch), round(draw.random() * HEIGHT_KM * stretch))
        if all(math.dist(place, other) >= LEAST_GAP_KM for other in places):
            places.append(place)
    return places


def neighbours(places: list[Place], express: bool) -> Iterator[tuple[int, int]]:
    """The relative neighbourhood graph, or for express links the denser Gabriel graph; at least two each."""
    for a, here in enumerate(places):
        near = sorted(range(len(places)), key=lambda other: math.dist(here, places[other]))[1:CANDIDATES + 1]
        for rank, b in enumerate(near):
            legs = ((math.dist(here, places[c]), math.dist(places[c], places[b])) for c in near[:rank])
            detours = (math.hypot(*leg) if express else max(leg) for leg in legs)
            if rank < 2 or min(detours) >= math.dist(here, places[b]):
                yield min(a, b), max(a, b)


def link(a: str, b: str, cost: int, delay_ms: float, gbps: int) -> Entry:
    return {"a": a, "b": b, "cost": cost, "delay_ms": round(delay_ms, 2), "capacity_mbps": gbps * 1000}


def grow(scale: int, draw: random.Random) -> tuple[list[Entry], list[Entry]]:
    places = draw_places(POPS * scale, math.sqrt(scale), draw)
    names = [f"p{pop + 1:04}" for pop in range(len(places))]
    hubs = range(0, len(places), 5)
    edge_counts = [2] * len(places)
    weights = [8 if pop in hubs else 1 for pop in range(len(places))]
    for pop in draw.choices(range(len(places)), weights, k=(ROUTERS - 4 * POPS) * scale):
        edge_counts[pop] += 1

    routers: list[Entry] = []
    links: list[Entry] = []
    for name, (x, y), count in zip(names, places, edge_counts):
        cores = [f"{name}-c1", f"{name}-c2"]
        edges = [f"{name}-e{number + 1}" for number in range(count)]
        routers += [{"name": router, "pop": name, "x_km": x, "y_km": y} for router in cores + edges]
        links.append(link(cores[0], cores[1], 2, 0.02, 400))
        links += [link(edge, core, 100, 0.02, 100) for edge in edges for core in cores]
    express = {(hubs[a], hubs[b]) for a, b in neighbours(places[::hubs.step], express=True)}
    for a, b in sorted(express.union(neighbours(places, express=False))):
        delay_ms = math.dist(places[a], places[b]) * MS_PER_KM
        gbps = 400 if (a, b) in express else 100
        for core in ("-c1", "-c2"):
            links.append(link(names[a] + core, names[b] + core, round(20 * delay_ms), delay_ms, gbps))
    return routers, links


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scale", type=int, choices=range(1, 157), metavar="SCALE", help="times 420 routers")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    routers, links = (",\n  ".join(map(json.dumps, each))
                      for each in grow(options.scale, random.Random(options.seed)))
    print(f'{{"name": "corvel-x{options.scale}",')
    print(f' "routers": [\n  {routers}\n ],\n "links": [\n  {links}\n ]}}')


if __name__ == "__main__":
    main()
