"""plan's loads and losses: by arithmetic, against the simulator, and from a running network."""
import contextlib
import json
import time

import pytest

from customers import Background, Customer

DIAMOND = ["ab", "bz", "ac", "cz"]


def links_of(names, **settings):
    return [{"a": a, "b": b, "cost": 10, "capacity_mbps": 10} | settings.get(a + b, {}) for a, b in names]


@pytest.fixture
def plan(plantain, tmp_path):
    def run(links, demands, *options, text=False):
        names = sorted({link[end] for link in links for end in "ab"})
        (tmp_path / "map.json").write_text(json.dumps({"routers": [{"name": name} for name in names],
                                                       "links": links}))
        rows = [f"d {names.index(a)} {names.index(b)} {1000 * mbps}\n" for (a, b), mbps in demands.items()]
        (tmp_path / "x.demands").write_text(f"DEMANDS {len(rows)}\nlabel src dest bw\n" + "".join(rows))
        command = "plan", tmp_path / "map.json", "--demands", tmp_path / "x.demands", *options
        return plantain(*command, check=False) if text else json.loads(plantain(*command, "--json").stdout)

    return run


def loads(answer):
    return {link["from"] + link["to"]: round(link["carried_mbps"], 3)
            for link in answer["loads"] if link["carried_mbps"] > 1e-6}


def test_what_a_full_link_drops_loads_no_later_one(plan):
    answer = plan(links_of(["ab", "bc"]), {"ac": 20, "bc": 5}, "--loads")
    assert loads(answer) == {"ab": 10, "bc": 10}
    assert answer["lost_mbps"] == pytest.approx(15, abs=0.01)
    assert plan(links_of(["ab", "bc"]), {"ac": 2, "bc": 0.5}, "--loads")["lost_mbps"] == 0


def test_upgraded_routers_spread_and_steer_and_a_failure_takes_that_away(plan):
    links = links_of(DIAMOND)
    assert plan(links, {"az": 16}, "--loads")["lost_mbps"] == pytest.approx(6)
    assert loads(plan(links, {"az": 4}, "--loads", "--upgraded", 1)) == dict.fromkeys(DIAMOND, 2)
    assert plan(links, {"az": 16}, "--loads", "--router", "a")["lost_mbps"] == 0
    for name in ["b", "a,b", "b,a", "a,b,0", "z-b", "a:1"]:
        answer = plan(links, {"az": 16}, "--upgraded", 1, "--without", name)
        assert (loads(answer), answer["lost_mbps"]) == ({"ac": 10, "cz": 10}, pytest.approx(6, abs=0.01))
    assert plan(links, {"az": 16}, "--without", "b", "--without", "c,z")["unroutable_mbps"] == 16
    refusal = plan(links, {"az": 1}, "--without", "a,z", text=True)
    assert refusal.returncode == 2 and 'unknown router, risk group or link "a,z"' in refusal.stderr


def test_each_failure_agrees_with_trying_it_alone_and_puts_the_worst_first(plan):
    trench = {"risk_groups": ["trench"]}
    links = links_of([*DIAMOND, "zy"], bz=trench, cz=trench, ac={"capacity_mbps": 4})
    demands = {"az": 6, "ay": 1, "yb": 2}
    failures = plan(links, demands, "--each-failure", "--upgraded", 1)["failures"]
    assert len(failures) == 11 and failures[0]["without"] == "trench"
    for failure in failures:
        alone = plan(links, demands, "--without", failure["without"], "--upgraded", 1)
        assert failure["lost_mbps"] == pytest.approx(alone["lost_mbps"])
    router = next(failure for failure in failures if failure["without"] == "b")
    assert (router["of_failed_routers_mbps"], router["dropped_mbps"]) == pytest.approx((2, 3))
    assert router["full_links"] == [{"from": "a", "port": 2, "to": "c"}]
    assert "single failures lose traffic" in plan(links, demands, "--each-failure", text=True).stdout


@pytest.mark.parametrize("upgraded", [[], ["a"], list("abcdz")])
def test_the_loss_after_a_failure_is_what_simulated_routers_lose(simulate, plantain, tmp_path, upgraded):
    report = simulate(links_of([*DIAMOND, "ad", "dz"], ad={"cost": 14, "capacity_mbps": 4}), f"""
        upgraded = {json.dumps(upgraded)}
        duration_s = 15
        events = [{{ at = 0.1, do = "link_down", link = ["b", "z"] }}]
        traffic = {{ flows = 5000, pps = 2250, sizes = 1000, zipf = 0, pairs = [["a", "z"]], sweep_pps = 0 }}
        capacity = {{ room = false }}""")
    answer = json.loads(plantain("plan", tmp_path / "run.toml", "--without", "b,z", "--json").stdout)
    assert answer["offered_mbps"] == pytest.approx(18, rel=0.01)
    assert answer["lost_mbps"] == pytest.approx(18 * (1 - report["capacity"]["delivered_share"]), abs=0.6)


class Steady(Background):
    """500 packets of 500 bytes a second, in many flows, to each destination."""

    def __init__(self, router, destinations):
        self.customer, self.destinations = Customer(router), destinations
        self.began, self.sent = time.monotonic(), 0
        super().__init__()

    def step(self):
        time.sleep(max(0, self.began + self.sent / 500 - time.monotonic()))
        self.sent += 1
        for router in self.destinations:
            self.customer.send(f"10.{router.number}.0.1", bytes(472), source_port=self.sent % 60000)


def test_a_running_networks_map_and_demands_give_the_loads_that_it_has(network, plantain, tmp_path):
    a, b, c, d, z = routers = network.build("ab bz ac cz cd bd", legacy="d")
    b.config["port"][2].update(neighbor_port=3, capacity_mbps=100)
    c.config["port"][2]["neighbor_port"] = 9
    d.config["port"][0]["number"], d.config["port"][1]["number"] = 9, 3
    network.start()
    with contextlib.closing(Steady(a, [z, z])) as first, contextlib.closing(Steady(d, [z, a])) as second:
        answers = [router.json("show", "demands", "--seconds", 1.5) for router in (a, d)]
    assert {demand["to"] for demand in answers[1]["demands"]} == {"a", "z"}
    assert answers[0]["demands"][0]["mbps"] == pytest.approx(answers[0]["demands"][0]["pps"] * 0.004)
    counted, = a.json("show", "demands", "--seconds", 0.5)["demands"]
    assert (counted["packets"], counted["bytes"]) == (2 * first.sent, 1000 * first.sent)

    (tmp_path / "map.json").write_text(z.run("show", "links", "--json").stdout)
    files = [tmp_path / f"{answer['from']}.json" for answer in answers]
    # Each rate becomes its count of packets, so that loads can be compared however evenly they were sent.
    for file, answer, sent in zip(files, answers, (2 * first.sent, second.sent)):
        assert all(demand["mbps"] > 0 for demand in answer["demands"])
        file.write_text(json.dumps(answer | {"demands": [demand | {"mbps": sent / 1000}
                                                         for demand in answer["demands"]]}))
    answer = json.loads(plantain("plan", tmp_path / "map.json", "--demands", *files, "--json").stdout)
    assert answer["upgraded"] == 4
    planned = {(link["from"], link["port"]): link["carried_mbps"] * 1000 for link in answer["loads"]}
    carried = {(router.name, port["port"]): port["counters"]["packets_out"]
               for router in routers for port in router.ask("neighbors")}
    assert planned == pytest.approx(carried, rel=0.15)

    joined = tmp_path / "all.json"
    joined.write_text("".join(file.read_text() for file in files))
    command = "plan", tmp_path / "map.json", "--without", "d:3", "--demands", joined
    assert "d:9 -> c" in plantain(*command).stdout and "ignored" not in plantain(*command).stderr
    assert "given twice" in plantain(*command, files[0], check=False).stderr
