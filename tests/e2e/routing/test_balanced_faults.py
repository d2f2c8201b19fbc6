"""Faults strike simulated networks that balance their load, and that have room for it after each fault.

The room is counted here, from the map alone: every link carries the same, so it is the number of disjoint
paths that a detour may take.
"""
import itertools
import json
import random

import pytest

from known_issues import Owed
from simulated import loss_from

LINK_MBPS, WIRE_BYTES, FULLNESS = 10, 1080, 0.7
TRAFFIC_FROM_S, FAULTS_AT_S = 9, (13, 17, 21)  # the lab's links have their capacities from 8 s


def paths_from(router, costs, visited=()):
    """(last router, cost, links) of each loop-free path."""
    yield router, 0, frozenset()
    for link, cost in costs.items():
        if router in link and (following := link.replace(router, "")) not in visited:
            for last, rest, links in paths_from(following, costs, (*visited, router)):
                yield last, cost + rest, links | {link}


def disjoint_ways(costs):
    """From a to z, up to three."""
    paths = list(paths_from("a", costs))
    distances = {last: min(cost for end, cost, _ in paths if end == last) for last, _, _ in paths}
    bound = distances.get("z", 0) + max(distances.values())
    ways = [links for last, cost, links in paths if last == "z" and cost <= bound]
    return max(count for count in range(4) for chosen in itertools.combinations(ways, count)
               if len(frozenset().union(*chosen)) == sum(map(len, chosen)))


def draw_fault(draws, at, costs):
    """The events, and the links' costs after them."""
    link, router = draws.choice(sorted(costs)), draws.choice("bcdef")
    return draws.choice([
        ([f"at = {at}, do = 'stall', router = '{router}', ms = {draws.randint(30, 180)}"], costs),
        ([f"at = {at}, do = 'restart', router = '{router}'"], costs),
        ([f"at = {at - 0.5}, do = 'link_cut', link = {list(link)}",
          f"at = {at}, do = 'link_up', link = {list(link)}"], costs),
        ([f"at = {at}, do = 'cost', link = {list(link)}, cost = 20"], costs | {link: 20}),
        ([f"at = {at}, do = 'link_cut', link = {list(link)}"],
         {other: cost for other, cost in costs.items() if other != link})])


def draw_schedule(seed):
    """The links' first costs, the events, and the fewest ways that any of them leaves: two or three."""
    draws = random.Random(seed)
    while True:
        links = draws.sample(["".join(ends) for ends in itertools.combinations("abcdefz", 2)], 13)
        states, events = [{link: draws.randint(8, 14) for link in links}], []
        for at in FAULTS_AT_S:
            fault, costs = draw_fault(draws, at, states[-1])
            events += fault
            states.append(costs)
        if set("".join(links)) == set("abcdefz") and (ways := min(map(disjoint_ways, states))) >= 2:
            return states[0], events, ways


def play(plantain, tmp_path, seed):
    costs, events, ways = draw_schedule(seed)
    load = ways * FULLNESS
    (tmp_path / "map.json").write_text(json.dumps({
        "routers": [{"name": name} for name in "abcdefz"],
        "links": [{"a": a, "b": b, "cost": cost, "capacity_mbps": LINK_MBPS, "delay_ms": 2}
                  for (a, b), cost in costs.items()]}))
    (tmp_path / "run.toml").write_text(
        f"topology = 'map.json'\nseed = {seed}\nduration_s = 25\nupgraded = 1.0\n"
        f"capacity = {{ load = {load} }}\nevents = [{', '.join('{' + event + '}' for event in events)}]\n"
        f"[traffic]\nflows = 4096\npps = {int(load * LINK_MBPS * 1e6 / 8 / WIRE_BYTES)}\nsizes = 1028\n"
        "zipf = 0\ntraced = 0\npairs = [['a', 'z']]\nsweep_pps = 0\nprobes = { pairs = 0 }\n"
        f"rests = [{{ from = 0.1, to = {TRAFFIC_FROM_S} }}]")
    plantain("sim", tmp_path / "run.toml", "--report", tmp_path / "report.json", check=False)
    bins = json.loads((tmp_path / "report.json").read_text())["delivery"]
    for at in FAULTS_AT_S:
        judged = slice(*(int(second * 1000 / bins["bin_ms"]) for second in (at + 2, at + 3.4)))
        delivered = sum(bins["delivered"][judged]) / sum(bins["sent"][judged])
        assert delivered > 0.9, (seed, at, events)
        if delivered < 0.999:
            raise Owed(f"seed {seed} delivered {delivered:.2%} from {at + 2} s on")


@pytest.mark.xfail(strict=True, raises=Owed, reason="prices settle late in one schedule of a hundred")
def test_delivery_is_back_within_two_seconds_of_each_fault(plantain, tmp_path):
    for seed in range(1, 1001):
        play(plantain, tmp_path, seed)


@pytest.mark.xfail(strict=True, raises=Owed, reason="three rivals still push a little load back and forth")
def test_prices_come_to_rest_beside_a_free_way_that_no_source_can_use(simulate):
    """e's way by b leads back to e, since b is a legacy router. The other three are 83% full together."""
    links = [{"a": a, "b": b, "cost": cost, "cost_ba": back, "capacity_mbps": mbps}
             for (a, b), cost, back, mbps in [
                 ("ab", 10, 10, 10), ("de", 10, 10, 10), ("ef", 10, 10, 10), ("fg", 15, 10, 10),
                 ("gh", 10, 20, 10), ("ha", 10, 10, 10), ("fe", 30, 10, 4), ("gf", 10, 10, 25),
                 ("eb", 30, 20, 4), ("hd", 10, 10, 10), ("cd", 30, 20, 10)]]
    scenario = ("upgraded = ['a', 'c', 'e', 'g']\nduration_s = 16\ncapacity.room = false\n[traffic]\n"
                "flows = 200000\npps = 2691\nsizes = 1400\nzipf = 0\ndemands = [[6, 7, 2.02], [4, 6, 3.05]]\n"
                "sweep_pps = 0\ntraced = 0")
    losses = sorted(loss_from(6, simulate(links, scenario, seed)) for seed in range(1, 4))
    assert losses[1] < 0.01, losses  # It was 3% while their gains kept growing.
    if losses[-1] > 0.001:
        raise Owed(f"{losses[-1]:.2%} was lost from 6 s on")
