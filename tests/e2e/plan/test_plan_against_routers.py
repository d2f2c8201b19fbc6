"""What `plan` foretells of drawn networks, against what simulated routers then deliver."""
import json
import os
import random

import pytest

from known_issues import expect_owed, known_issue
from simulated import loss_from

SEEDS = range(int(os.environ.get("PLANNED_NETWORKS", 40)))


class Drawn:
    """A ring with chords and parallel links, of which one may be drained, as may a router."""

    def __init__(self, seed, plantain, simulate, folder):
        self.plantain, self.simulate, self.folder = plantain, simulate, folder
        draw = self.draw = random.Random(seed)
        self.names = "abcdefgh"[:draw.randint(3, 8)]
        ends = [*zip(self.names, self.names[1:] + "a"),
                *(draw.sample(self.names, 2) for _ in range(draw.randint(1, 5)))]
        self.links = [{"a": a, "b": b, "cost": draw.choice([10, 10, 15, 30]),
                       "cost_ba": draw.choice([10, 10, 20]), "capacity_mbps": draw.choice([4, 10, 10, 25])}
                      for a, b in ends]
        share = draw.choice([0.3, 0.6, 1])
        self.upgraded = [name for name in self.names if draw.random() < share]
        self.size = draw.choice([300, 1000, 1400])
        self.pattern = {tuple(draw.sample(self.names, 2)): draw.uniform(1, 4)
                        for _ in range(draw.randint(1, 5))}
        self.drained_router = draw.choice([None, None, draw.choice(self.names)])
        self.is_first_link_drained = draw.random() < 0.25

    def plan(self, mbps, *options):
        links = [{**link, "a_port": port, "b_port": port, "standby": False,
                  "capacity_ba_mbps": link["capacity_mbps"], "tags": [], "risk_groups": [],
                  "state": "drained" if port == 1 and self.is_first_link_drained else "up"}
                 for port, link in enumerate(self.links, 1)]
        routers = [{"name": name, "mode": "multipath" if name in self.upgraded else "legacy",
                    "drained": name == self.drained_router} for name in self.names]
        unit = mbps / sum(self.pattern.values())
        demands = [{"from": name,
                    "demands": [{"to": b, "mbps": unit * part, "pps": unit * part * 1e6 / 8 / self.size}
                                for (a, b), part in self.pattern.items() if a == name]}
                   for name in self.names]
        live, measured = self.folder / "live.json", self.folder / "demands.json"
        live.write_text(json.dumps({"seen_from": "a", "routers": routers, "links": links}))
        measured.write_text(json.dumps(demands))
        return json.loads(self.plantain("plan", live, "--demands", measured, "--json", *options).stdout)

    def lost_by_routers(self, mbps, events=()):
        events = [*events, *(['do = "drain", link = ["a", "b"]'] * self.is_first_link_drained),
                  *([f'do = "drain", router = "{self.drained_router}"'] if self.drained_router else [])]
        demands = [[self.names.index(a), self.names.index(b), part] for (a, b), part in self.pattern.items()]
        return loss_from(5, self.simulate(self.links, f"""
            upgraded = {self.upgraded}
            duration_s = 10
            events = [{", ".join(f"{{ at = 0.1, {event} }}" for event in events)}]
            capacity.room = false
            [traffic]
            flows = 200000
            pps = {mbps * 1e6 / 8 / self.size}
            sizes = {self.size}
            zipf = 0
            demands = {demands}
            sweep_pps = 0
            traced = 0"""))


@pytest.fixture
def networks(plantain, simulate, tmp_path):
    return [Drawn(seed, plantain, simulate, tmp_path) for seed in SEEDS]


def capacity_of(network):
    return network.plan(1, "--no-order")["capacity"]["carried"]["rollout"]


# On nearly full links routers' shares keep moving, so their own loss varies by some points.
def test_routers_carry_the_planned_capacity_and_little_more(networks):
    below, above = ([network.lost_by_routers(part * capacity_of(network)) for network in networks]
                    for part in (0.95, 1.15))
    missed = [seed for seed in SEEDS if below[seed] > 0.005 or above[seed] < 0.001]
    print(f"missed {missed}; at worst {max(below):.1%} was lost")
    assert len(missed) <= 0.125 * len(SEEDS) and max(below) < 0.05


def error_without_a_link(network):
    mbps = network.draw.uniform(0.5, 1.2) * capacity_of(network)
    lost = network.lost_by_routers(mbps, ['do = "link_down", link = ["b", "c"]'])
    return abs(network.plan(mbps, "--without", "b,c")["lost_mbps"] / mbps - lost)


def test_routers_lose_what_is_planned_without_a_link(networks):
    errors = [error_without_a_link(network) for network in networks]
    missed = [seed for seed in SEEDS if errors[seed] > 0.015]
    print(f"missed {missed}; mean error {sum(errors) / len(errors):.2%}, worst {max(errors):.1%}")
    assert sum(errors) / len(errors) < 0.007 and max(errors) < 0.08


# The worst five of the first 200.
@known_issue("on full links shares keep moving, and the plan leaves out acknowledgements")
def test_no_plan_is_off_by_over_one_and_a_half_points(plantain, simulate, tmp_path):
    worst = max(error_without_a_link(Drawn(seed, plantain, simulate, tmp_path))
                for seed in (21, 78, 96, 164, 185))
    assert worst < 0.08
    expect_owed(worst <= 0.015, True, known=False)
