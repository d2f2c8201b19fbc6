"""Where `plan` does not yet say what routers do."""
import json

import pytest
from pytest import approx

from known_issues import expect_owed, known_issue


@pytest.fixture
def save(tmp_path):
    def write(name, content):
        (tmp_path / name).write_text(json.dumps(content))
        return tmp_path / name

    return write


@pytest.fixture
def plan(plantain, save):
    def run(topology, mbps, *options, size=1400):
        demands = {"from": "a", "demands": [{"to": "b", "mbps": mbps, "pps": mbps * 1e6 / 8 / size}]}
        return json.loads(plantain("plan", save("map.json", topology), "--json", *options,
                                   "--demands", save("demands.json", demands)).stdout)

    return run


def link(cost, mbps, a="a", b="b"):
    return {"a": a, "b": b, "cost": cost, "capacity_mbps": mbps}


def map_of(*links):
    names = sorted({each[end] for each in links for end in "ab"})
    return {"routers": [{"name": name} for name in names], "links": links}


def live_map(links, mode="legacy", standby=()):
    return {"seen_from": "a",
            "routers": [{"name": name, "mode": mode, "drained": False} for name in "ab"],
            "links": [{**each, "a_port": port, "b_port": port, "state": "up", "standby": port in standby,
                       "cost_ba": each["cost"], "capacity_ba_mbps": None, "tags": [], "risk_groups": []}
                      for port, each in enumerate(links, 1)]}


@known_issue("it compares customers' bytes with the wire's rate")
def test_demands_that_overfill_a_link_are_not_said_to_fit(plan):
    assert plan(map_of(link(10, 20)), 19, "--loads", size=340)["lost_mbps"] > 1
    answer = plan(map_of(link(10, 20)), 19, "--order-by", "capacity", size=340)
    expect_owed(answer["capacity"]["carried"]["rollout"] < 19, True, known=False)


@known_issue("it moves flows only off a default route that has a price")
def test_flows_leave_a_full_second_path(plan):
    answer = plan(map_of(link(10, 100), link(100, 10)), 60, "--loads", "--upgraded", 1)
    expect_owed(answer["lost_mbps"], approx(0, abs=0.06), known=approx(5.5, abs=1))


@known_issue("a live map's standby links all get the largest cost")
def test_the_cheaper_standby_link_takes_over(plan):
    topology = live_map([link(10, 100), link(100, 100), link(20, 2)], standby=(2, 3))
    expect_owed(plan(topology, 20, "--without", "a:1")["lost_mbps"], approx(18, abs=0.5), known=0)


@known_issue("a live map's values are not checked")
def test_a_misspelt_mode_in_a_live_map_is_refused(plantain, save):
    result = plantain("plan", save("map.json", live_map([link(10, 100)], mode="Legacy")), check=False)
    expect_owed((result.returncode, "Legacy" in result.stderr), (2, True), known=(0, False))


@known_issue("links are counted in the order of their ports")
def test_parallel_links_are_named_by_their_order_in_the_map(plan, plantain, save, tmp_path):
    old, new = link(20, 10), link(10, 100)
    for links in [old], [new, old]:
        plantain("config", "generate", save("map.json", map_of(*links)), cwd=tmp_path)
    expect_owed(plan(map_of(new, old), 50, "--without", "a,b,1")["lost_mbps"], 0, known=approx(40, abs=1))


@known_issue("loads are found with no limit on hops")
def test_nothing_is_delivered_past_the_hop_limit(plan):
    names = ["a", "b", *(f"r{n}" for n in range(298))]
    ring = map_of(*(link(1, 100, names[n - 1], names[n]) for n in range(300)))
    expect_owed(plan(ring, 50, "--without", "a,b")["lost_mbps"], approx(50), known=0)


@known_issue("it knows only Plantain's own largest cost")
def test_a_link_at_ospfs_largest_cost_gives_no_second_path(plantain, save):
    topology = save("map.json", map_of(link(10, 1, b="c"), link(10, 1, a="c"), link(65535, 1)))
    answer = plantain("plan", topology, "--igp", "ospf", "--router", "a", "--router", "b", "--json")
    expect_owed(json.loads(answer.stdout)["spreading"]["pairs"], 0, known=2)
