"""`plan` takes a map and its demands as routers do: with headers, standby links, drains and limits."""
import json

import pytest
from pytest import approx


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


def test_demands_that_overfill_a_link_are_not_said_to_fit(plan):
    assert plan(map_of(link(10, 20)), 19, "--loads", size=340)["lost_mbps"] > 1
    answer = plan(map_of(link(10, 20)), 19, "--order-by", "capacity", size=340)
    assert answer["capacity"]["carried"]["rollout"] < 19


def test_flows_leave_a_full_second_path(plan):
    answer = plan(map_of(link(10, 100), link(100, 10)), 60, "--loads", "--upgraded", 1)
    assert answer["lost_mbps"] == approx(0, abs=0.06)


def test_the_cheaper_standby_link_takes_over(plan):
    topology = live_map([link(10, 100), link(100, 100), link(20, 2)], standby=(2, 3))
    assert plan(topology, 20, "--without", "a:1")["lost_mbps"] == approx(18, abs=0.5)


def test_a_misspelt_mode_in_a_live_map_is_refused(plantain, save):
    result = plantain("plan", save("map.json", live_map([link(10, 100)], mode="Legacy")), check=False)
    assert (result.returncode, "Legacy" in result.stderr) == (2, True)


def test_parallel_links_are_named_by_their_order_in_the_map(plan, plantain, save, tmp_path):
    old, new = link(20, 10), link(10, 100)
    for links in [old], [new, old]:
        plantain("config", "generate", save("map.json", map_of(*links)), cwd=tmp_path)
    assert plan(map_of(new, old), 50, "--without", "a,b,1")["lost_mbps"] == 0


def test_nothing_is_delivered_past_the_hop_limit(plan):
    names = ["a", "b", *(f"r{n}" for n in range(298))]
    ring = map_of(*(link(1, 100, names[n - 1], names[n]) for n in range(300)))
    assert plan(ring, 50, "--without", "a,b")["lost_mbps"] == approx(50)


def test_a_link_at_ospfs_largest_cost_gives_no_second_path(plantain, save):
    topology = save("map.json", map_of(link(10, 1, b="c"), link(10, 1, a="c"), link(65535, 1)))
    answer = plantain("plan", topology, "--igp", "ospf", "--router", "a", "--router", "b", "--json")
    assert json.loads(answer.stdout)["spreading"]["pairs"] == 0


@pytest.mark.parametrize("key, value", [
    ("standby", "true"), ("capacity_mbps", "50"), ("state", "Up"), ("a_port", 1), ("capacity", 5)])
def test_a_slip_in_a_live_link_is_named(plantain, save, key, value):
    topology = live_map([link(10, 100), link(20, 100)])
    topology["links"][1][key] = value
    assert key in plantain("plan", save("map.json", topology), check=False).stderr


@pytest.mark.parametrize("demand, said", [
    ('"mbps": 5', '"pps"'), ('"mbps": "5"', 'demands[0]: "mbps"'), ('"mbps": 5, "mbps": 6', "twice")])
def test_a_slip_in_a_demand_is_named(plantain, save, tmp_path, demand, said):
    (tmp_path / "demands.json").write_text('{"from": "a", "demands": [{"to": "b", %s}]}' % demand)
    topology = save("map.json", map_of(link(10, 20)))
    assert said in plantain("plan", topology, "--demands", tmp_path / "demands.json", check=False).stderr


@pytest.mark.parametrize("drained", [0, 1])
def test_a_drained_routers_own_traffic_keeps_its_costs_and_both_paths(plan, drained):
    topology = live_map([link(20, 15), link(10, 15)], mode="multipath")
    topology["routers"][drained]["drained"] = True
    answer = plan(topology, 24)
    assert (answer["lost_mbps"], answer["spreading"]["pairs"], answer["loads"][0]["port"]) == (0, 2, 2)
    assert answer["capacity"]["carried"]["rollout"] > 24


def test_each_direction_of_a_live_link_has_its_own_capacity(plan):
    topology = live_map([link(10, 100)])
    topology["links"][0]["capacity_ba_mbps"] = 10
    answer = plan(topology, 50)
    assert answer["lost_mbps"] == 0 and answer["capacity"]["carried"]["rollout"] > 90
