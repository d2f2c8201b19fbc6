"""`plantain plan`, as an operator runs it."""
import json
from itertools import product

import pytest

from simulated import loss_from, traffic

NAMES = ["Zürich", "Genève", *(f"r{number}" for number in range(10))]


@pytest.fixture
def ring(tmp_path):
    file = tmp_path / "ring.json"
    links = [{"a": a, "b": b} for a, b in zip(NAMES, NAMES[1:] + NAMES[:1])]
    file.write_text(json.dumps({"routers": [{"name": name} for name in NAMES], "links": links}))
    return file


def plan(plantain, *args):
    return json.loads(plantain("plan", *args, "--json").stdout)


def test_the_named_upgrade_cures_a_stuck_pair(plantain, ring):
    neighbours = ["--router", "Zürich", "--router", "Genève"]
    before = plan(plantain, ring, *neighbours)
    assert before["impossible"]["pairs"] == 2
    (cure,) = before["stuck"][0]["cured_by"]
    assert cure in plantain("plan", ring, *neighbours).stdout
    assert plan(plantain, ring, *neighbours, "--router", cure)["stuck"] == []


def test_a_list_saved_on_windows_means_the_same(plantain, ring, tmp_path):
    listed = tmp_path / "upgraded.txt"
    listed.write_bytes("\ufeffZürich\r\n\r\nr3 \r\n".encode())
    named = plan(plantain, ring, "--router", "Zürich", "--router", "r3")
    assert plan(plantain, ring, "--routers-from", listed) == named


def test_an_unknown_router_is_named_with_its_line(plantain, ring, tmp_path):
    listed = tmp_path / "upgraded.txt"
    listed.write_text("r1\nBern\n")
    result = plantain("plan", ring, "--routers-from", listed, check=False)
    assert result.returncode == 2
    assert "upgraded.txt:2" in result.stderr and "Bern" in result.stderr


def test_demands_that_leave_routers_out_get_a_notice(plantain, ring, tmp_path):
    demands = tmp_path / "other.demands"
    demands.write_text("DEMANDS 1\nlabel src dest bw\nd0 0 3 1000\n")
    assert "only 2 of the 12 routers have traffic" in plantain("plan", ring, "--demands", demands).stderr


@pytest.mark.parametrize("share", ["50", "-0.1"])
def test_a_share_outside_0_to_1_is_refused(plantain, ring, share):
    result = plantain("plan", ring, f"--upgraded={share}", check=False)
    assert result.returncode == 2 and "from 0 to 1" in result.stderr


def test_every_upgraded_pair_of_corvel_spreads(plantain, repository):
    result = plan(plantain, repository / "topologies" / "corvel-uneven.json", "--upgraded", 0.2, "--no-order")
    assert result["spreading"]["pairs"] == 84 * 83


@pytest.mark.parametrize("text", ["", "\ufeff\r\n  \r\n"])
def test_a_list_of_no_routers_is_refused(plantain, ring, tmp_path, text):
    listed = tmp_path / "upgraded.txt"
    listed.write_text(text, encoding="utf-8")
    result = plantain("plan", ring, "--routers-from", listed, check=False)
    assert result.returncode == 2 and "upgraded.txt: names no router" in result.stderr


def test_weights_demands_and_a_scenario_give_one_capacity(plantain, ring, tmp_path):
    """Two routers face each other across the ring, so their traffic can go both ways round."""
    (tmp_path / "weights.csv").write_bytes("\ufeffZürich, 3\r\n\r\nr4\t0.5\r\nr1 0\r\n".encode())
    (tmp_path / "a.demands").write_text("DEMANDS 2\nlabel src dest bw\nd0 0 6 10\nd1 6 0 10\n")
    (tmp_path / "run.toml").write_text("""
        topology = "ring.json"
        duration_s = 12
        upgraded = ["Zürich", "r4"]
        traffic = { flows = 99, pps = 9000, sweep_pps = 1, pairs = [["Zürich", "r4"], ["r4", "Zürich"]] }""")
    both = ["--router", "Zürich", "--router", "r4"]
    for args in ([ring, *both, "--weights", tmp_path / "weights.csv"],
                 [ring, *both, "--demands", tmp_path / "a.demands"], [tmp_path / "run.toml"]):
        capacity = plan(plantain, *args)["capacity"]
        assert (capacity["rollout"], capacity["ecmp"]) == pytest.approx((1 + 1 / 1.1, 2), rel=0.03)
    assert plan(plantain, tmp_path / "run.toml", "--upgraded", 0)["capacity"]["rollout"] == 1


@pytest.mark.parametrize("text, cause", [
    ("r1 1\nr2\n", "weights.txt:2: write a router's name and its weight"),
    ("r1 1\nr2 -1\n", 'weights.txt:2: "weight" must'), ("r1 1\nr2 much\n", 'weights.txt:2: "weight" must'),
    ("r1 1\nBern 2\n", "Bern"), ("r1 1\nr1 2\n", "has a weight already"), ("r1 1\nr2 0\n", "at least two")])
def test_bad_weights_are_refused_with_their_cause(plantain, ring, tmp_path, text, cause):
    (tmp_path / "weights.txt").write_text(text)
    result = plantain("plan", ring, "--weights", tmp_path / "weights.txt", check=False)
    assert result.returncode == 2 and cause in result.stderr


def test_an_order_by_capacity_beats_chance(plantain, repository):
    scenario = repository / "scenarios" / "capacity-small.toml"
    stage = plan(plantain, scenario, "--upgraded", 0, "--order-by", "capacity")["stages"][1]["capacity"]
    assert stage["proposed"] > 1.5 * stage["random"]


def write_map(folder, links, first=()):
    names = dict.fromkeys([*first, *(link[end] for link in links for end in "ab")])
    (folder / "map.json").write_text(json.dumps({"routers": [{"name": n} for n in names], "links": links}))
    return folder / "map.json"


def chain(names):
    return [{"a": a, "b": b} for a, b in zip(names, names[1:])]


@pytest.mark.parametrize("costs, spreading", [
    ({"cost": 16777214}, 12), ({"cost": 16777215}, 0), ({"cost": 1, "cost_ba": 16777215}, 0)])
def test_the_largest_cost_drains_a_link_both_ways(plantain, tmp_path, costs, spreading):
    ring = write_map(tmp_path, [*chain("abcd"), {"a": "d", "b": "a", **costs}])
    assert plan(plantain, ring, "--upgraded", 1, "--capacity")["spreading"]["pairs"] == spreading


def test_a_drained_link_that_is_the_only_way_still_carries_traffic(plantain, tmp_path):
    network = write_map(tmp_path, [*chain("abca"), {"a": "c", "b": "d", "cost": 16777215}])
    capacity = plan(plantain, network, "--upgraded", 1, "--capacity")["capacity"]
    assert {(link["from"], link["to"]) for link in capacity["full_links"]} == {("c", "d"), ("d", "c")}


def three_ways(folder, direct_cost, mbps, capacity=10_000):
    """From a to c: directly, by b and by d. Returns the arguments for that demand."""
    costs = {"ab": 10, "bc": 10, "ad": 10, "dc": 11, "ac": direct_cost}
    links = [{"a": a, "b": b, "cost": cost, "capacity_mbps": capacity} for (a, b), cost in costs.items()]
    (folder / "a.demands").write_text(f"DEMANDS 1\nlabel src dest bw\nd0 0 2 {mbps * 1000}\n")
    return write_map(folder, links, first="abcd"), "--demands", folder / "a.demands"


def test_what_is_carried_is_in_mbps_whatever_is_offered(plantain, tmp_path):
    for mbps, capacity in (5000, 10_000), (500_000, 10_000), (5000, 100):
        arguments = three_ways(tmp_path, 10, mbps, capacity)
        result = plan(plantain, *arguments)
        assert (result["capacity"]["unit"], result["offered_mbps"]) == ("mbps", mbps)
        assert result["capacity"]["carried"]["rollout"] == pytest.approx(capacity, rel=0.01)
        assert f"{100 * mbps / result['capacity']['carried']['rollout']:.0f}% of what" in plantain(
            "plan", *arguments).stdout


def test_draining_a_full_link_lowers_what_is_carried(plantain, tmp_path):
    whole, drained = (plan(plantain, *three_ways(tmp_path, cost, 5000), "--upgraded", 1)["capacity"]
                      for cost in (10, 16777215))
    assert 25_000 < whole["carried"]["rollout"] < 30_000 and drained["carried"]["rollout"] < 20_000


def test_routers_use_the_way_that_draining_the_full_link_would_open(plantain, tmp_path):
    three_ways(tmp_path, 10, 1)
    (tmp_path / "run.toml").write_text("""topology = "map.json"
        duration_s = 12
        upgraded = 1.0
        capacity.load = 2.3
        traffic = { flows = 10000, pps = 5000, sizes = 1000, zipf = 0, pairs = [["a", "c"]] }""")
    plantain("sim", tmp_path / "run.toml", "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["capacity"]["delivered_share"] >= 0.999


def test_traffic_with_no_route_is_not_counted_as_carried(plantain, tmp_path):
    capacity = plan(plantain, write_map(tmp_path, [*chain("ab"), *chain("cd")]), "--capacity")["capacity"]
    assert (capacity["unit"], capacity["routed"]) == ("links", pytest.approx(1 / 3))
    assert capacity["carried"]["rollout"] == pytest.approx(4, rel=0.01)


@pytest.mark.parametrize("mbps, upgrades, said", [
    (9000, [], "90% of what"), (15_000, ["a"], "They fit after upgrading: a\n"),
    (40_000, None, "links must grow")])
def test_the_upgrades_that_make_the_demands_fit_are_named(plantain, tmp_path, mbps, upgrades, said):
    arguments = *three_ways(tmp_path, 10, mbps), "--order-by", "capacity"
    relief = plan(plantain, *arguments)["relief"]
    assert relief == {"is_enough": upgrades is not None, "upgrades": upgrades or []}
    assert said in plantain("plan", *arguments).stdout


def test_a_second_path_that_is_too_long_for_a_packet_needs_another_link(plantain, tmp_path):
    ring = write_map(tmp_path, chain([f"r{number % 300}" for number in range(301)]))
    result = plan(plantain, ring, "--router", "r0", "--router", "r1", "--no-order")
    assert (result["no_disjoint_paths"]["pairs"], result["stuck"]) == (2, [])


def test_a_line_that_is_too_long_is_refused_whichever_router_comes_first(plantain, tmp_path):
    line = write_map(tmp_path, chain([f"r{number}" for number in range(400)]), first=["r200"])
    assert "a packet can make 255" in plantain("plan", line, "--upgraded", 0, check=False).stderr


@pytest.mark.parametrize("folder", [".", "configs"])
def test_ties_are_broken_by_the_port_numbers_that_the_routers_were_given(plantain, tmp_path, folder):
    """The link from a to c is written among a's others, but has its highest port."""
    def stuck(links):
        network = write_map(tmp_path, [dict(zip("ab", link)) for link in links], first="abcdefg")
        plantain("config", "generate", network, "-o", tmp_path / folder)
        return plan(plantain, network, "--router", "f", "--router", "g")["stuck"]

    ring = "ab ag bc cd de ef fg".split()
    assert stuck([*ring, "ac"]) == stuck(sorted([*ring, "ac"])) != []


def over_parallel_links(folder, links, flows, load=1):
    (folder / "map.json").write_text(json.dumps({"routers": [{"name": name} for name in "ab"],
                                                 "links": [{"a": "a", "b": "b"}] * links}))
    (folder / "run.toml").write_text(f"""topology = "map.json"
        duration_s = 20
        capacity.load = {load}
        traffic = {{ flows = {flows}, pps = 5000, sizes = 1000, zipf = 0, pairs = [["a", "b"]] }}""")
    return folder / "run.toml"


@pytest.mark.parametrize("flows, carried", [(1, 1), (3, 1.5), (10_000, 1.9)])
def test_no_flow_is_divided_between_two_ways(plantain, tmp_path, flows, carried):
    one, two = (plan(plantain, over_parallel_links(tmp_path, links, flows))["capacity"]["carried"]["rollout"]
                for links in (1, 2))
    assert two / one == pytest.approx(carried, rel=0.02)


@pytest.mark.parametrize("flows", [4, 16, 500, 10_000])
def test_routers_carry_the_planned_traffic_beside_a_thin_second_path(plantain, simulate, tmp_path, flows):
    def play(mbps):
        links = [{"a": "a", "b": "z", "capacity_mbps": capacity} for capacity in (100, 1)]
        return simulate(links, "duration_s = 12\ncapacity.room = false\n"
                        + traffic(mbps * 1e6 / 8 / 1028).replace("4096", str(flows)) + "traced = 0")

    play(1)
    carried = plan(plantain, tmp_path / "run.toml")["capacity"]["carried"]["rollout"]
    assert loss_from(6, play(0.95 * carried)) < 0.002 < loss_from(6, play(1.05 * carried))


def test_routers_carry_the_planned_traffic_in_a_few_large_flows(plantain, tmp_path):
    for (links, flows), part, seed in product([(2, 2), (3, 6)], [0.97, 1], range(1, 5)):
        load = part * plan(plantain, over_parallel_links(tmp_path, links, flows))["capacity"]["rollout"]
        scenario = over_parallel_links(tmp_path, links, flows, load)
        plantain("sim", scenario, "--seed", seed, "--report", tmp_path / "r", check=False)
        if (share := json.loads((tmp_path / "r").read_text())["capacity"]["delivered_share"]) < 0.999:
            pytest.fail(f"{share:.1%} of {load:.2f} was delivered in {flows} flows, with seed {seed}")
