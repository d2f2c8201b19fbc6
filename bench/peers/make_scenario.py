#!/usr/bin/python3
"""Writes a scenario whose events and probe pairs are all listed, so that any router can be given the same."""
import argparse
import json
import os
import random
from pathlib import Path

from model import ROUTER_EVENTS, Event, State, Topology
from network import RELAYED_FROM_MS

PAIRS, PROBE_PPS = 100, 500
SINGLE_PAIRS, SINGLE_PROBE_PPS = 50, 1000
# IS-IS takes up to 2 s to bring a link back, and then wants a second before its next advertisement.
SINGLE_HOLD_S, SINGLE_PERIOD_S = 1.0, 4.0
SILENT_HOLD_S, SILENT_PERIOD_S = 2.2, 5.0
FIRST_EVENT_S, ISOLATED_GAP_S, CHANGES_PER_SECOND = 1.0, 2.0, 5
REPAIRS = {"link_down": "link_up", "link_cut": "link_up", "cost": "cost", "crash": "restart",
           "pause": "resume"}
LINK_FAULTS = ("link_down", "link_cut", "cost")


class Author:
    """Draws faults on long-haul links, and their routers, that carry probes."""

    def __init__(self, topology: Topology, seed: int, pairs: int) -> None:
        self.topology, self.random, self.whole = topology, random.Random(seed), State(topology)
        every = topology.all_pairs()
        self.pairs = every[sorted(self.random.sample(range(len(every)), pairs))]
        self.links = [number for number, link in enumerate(topology.links) if link.delay_ms >= RELAYED_FROM_MS
                      and self.whole.routes_over(Event(0, "cost", number), self.pairs).any()]

    def fault(self, kind: str, at: float, until: float, link: int) -> list[Event]:
        if kind in ROUTER_EVENTS:
            router = self.random.choice(self.topology.links[link].ends)
            return [Event(at, kind, router), Event(until, REPAIRS[kind], router)]
        cost = self.topology.links[link].costs[0] if kind == "cost" else 0
        return [Event(at, kind, link, 10 * cost), Event(until, REPAIRS[kind], link, cost)]

    def isolated(self, seconds: float) -> list[Event]:
        """Rounds of four faults and their repairs. No router has two changes within 8 s, as BIRD needs."""
        events: list[Event] = []
        recent: list[int] = []
        for number in range(int(seconds / (8 * ISOLATED_GAP_S))):
            for slot, kind in enumerate((("crash", "pause")[number % 2], *LINK_FAULTS), start=8 * number):
                near = {router for link in recent[-7:] for router in self.topology.links[link].ends}
                free = [link for link in self.links if near.isdisjoint(self.topology.links[link].ends)]
                recent.append(self.random.choice(free))
                at = FIRST_EVENT_S + slot * ISOLATED_GAP_S
                events += self.fault(kind, at, at + 4 * ISOLATED_GAP_S, recent[-1])
        return events

    def single(self, seconds: float) -> list[Event]:
        """One failed link at a time, told and silent by turns. The links take turns too."""
        links = self.random.sample(self.links, len(self.links))
        events: list[Event] = []
        for number in range(int(seconds / SINGLE_PERIOD_S)):
            at = FIRST_EVENT_S + number * SINGLE_PERIOD_S + self.random.uniform(0, 0.1)
            kind = ("link_down", "link_cut")[number % 2]
            events += self.fault(kind, at, at + SINGLE_HOLD_S, links[number % len(links)])
        return events

    def silent(self, seconds: float) -> list[Event]:
        """Cuts and crashes by turns. Each lasts, so that no repair delivers what waits on a failed link."""
        links = self.random.sample(self.links, len(self.links))
        events: list[Event] = []
        for number in range(int(seconds / SILENT_PERIOD_S)):
            at = FIRST_EVENT_S + number * SILENT_PERIOD_S + self.random.uniform(0, 0.1)
            kind = ("link_cut", "crash")[number % 2]
            events += self.fault(kind, at, at + SILENT_HOLD_S, links[number % len(links)])
        return events

    def churn(self, seconds: float) -> list[Event]:
        """Poisson faults, each held for 0.5 to 3 s; a fault and its repair are two changes."""
        events: list[Event] = []
        busy_until = dict.fromkeys(self.links, 0.0)
        count = round(seconds * CHANGES_PER_SECOND / 2)
        for at in sorted(FIRST_EVENT_S + self.random.uniform(0, seconds - 0.5) for _ in range(count)):
            link = self.random.choice([link for link, until in busy_until.items() if until < at])
            busy_until[link] = min(at + self.random.uniform(0.5, 3), FIRST_EVENT_S + seconds)
            events += self.fault(self.random.choice(LINK_FAULTS), at, busy_until[link], link)
        return events

    def describe(self, event: Event) -> str:
        if event.kind in ROUTER_EVENTS:
            subject = f'router = "{self.topology.names[event.subject]}"'
        else:
            ends = [self.topology.names[end] for end in self.topology.links[event.subject].ends]
            subject = f"link = {json.dumps(ends)}" + (f", cost = {event.cost}" if event.cost else "")
        return f'  {{ at = {event.at:.3f}, do = "{event.kind}", {subject} }},\n'


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Path)
    parser.add_argument("style", choices=("single", "silent", "isolated", "churn"))
    parser.add_argument("seconds", type=float)
    parser.add_argument("seed", type=int)
    parser.add_argument("output", type=Path)
    options = parser.parse_args()
    is_single = options.style in ("single", "silent")
    pair_count, pps = (SINGLE_PAIRS, SINGLE_PROBE_PPS) if is_single else (PAIRS, PROBE_PPS)
    author = Author(Topology(options.topology), options.seed, pair_count)
    draw, quiet_tail = {"single": (author.single, 4), "silent": (author.silent, 4),
                        "isolated": (author.isolated, 4), "churn": (author.churn, 8)}[options.style]
    events = sorted(draw(options.seconds), key=lambda event: event.at)
    pairs = [json.dumps([author.topology.names[end] for end in pair]) for pair in author.pairs]
    rows = "".join(f"  {', '.join(pairs[first:first + 5])},\n" for first in range(0, len(pairs), 5))
    options.output.write_text(f"""# Written by make_scenario.py: {options.style}, {options.seconds:g} s.
topology = "{os.path.relpath(options.topology, options.output.parent)}"
seed = {options.seed}
upgraded = 0.5
duration_s = {round(events[-1].at + quiet_tail)}

events = [
{''.join(map(author.describe, events))}]

[traffic]
flows = 2000000
pps = 200000
sizes = "imix"
zipf = 1.0

[traffic.probes]
pps = {pps}
pairs = [
{rows}]
""")


if __name__ == "__main__":
    main()
