"""Risk groups, from a map to running routers.

The map is from docs/guide/risk-groups.md: of the three ways from a to z, the two shortest share a trench.
"""
import json
import re
import tomllib

import pytest

from customers import lossless_traffic
from routers import wait_for
from simulated import traffic
from test_metrics import samples

CUT = "events = [{ at = 1, do = 'link_cut', risk_group = 'trench-7' }]\n"


@pytest.fixture
def manual(repository):
    return (repository / "docs/guide/risk-groups.md").read_text()


@pytest.fixture
def topology(manual, tmp_path):
    text = re.search(r"```json\n(.*?)```", manual, re.DOTALL)[1]
    (tmp_path / "map.json").write_text(text)
    return json.loads(text)


def pair_of(source, destination):
    """The routers by which its two paths go, and what they share."""
    (entry,) = source.ask("paths", router=destination.name)
    vias = sorted(path["hops"][1]["router"]["name"] for path in entry["paths"] if path["disjoint"])
    return "".join(vias), entry["shared_risk_groups"]


@pytest.mark.sanitized
@pytest.mark.parametrize("is_old", [False, True])
def test_a_pair_follows_reloaded_groups_that_are_flooded_by_routers_without_any(network, is_old, released):
    a, b, c, d, z = network.build("ab bz ac cz ad dz")
    a.config["port"][1]["cost"], a.config["port"][2]["cost"] = 20, 50
    if is_old:
        b.bin_dir = c.bin_dir = d.bin_dir = released("0.10.0")
    network.start()
    assert pair_of(a, z) == ("bc", [])

    with lossless_traffic(a, z):
        for port in z.config["port"][:2]:
            port.update(risk_groups=["trench-7"], tags=["leased"], description="Fibre to Hull")
        z.reload()
        wait_for(lambda: pair_of(a, z) == ("bd", []), "the pair to leave the trench")
        wait_for(lambda: z.port(3)["counters"]["packets_in"] >= 50, "flows to take the long way")
        assert samples(a)["plantain_destinations_sharing_risk"] == 0

        for port in z.config["port"]:
            port["risk_groups"] = [*port.get("risk_groups", []), "door"]
        z.reload()
        wait_for(lambda: pair_of(a, z) == ("bd", ["door"]), "the pair to share the door alone")
    assert "door" in a.run("show", "paths", "z").stdout
    assert "door" in a.run("show", "paths").stdout
    assert samples(a)["plantain_destinations_sharing_risk"] == 1
    assert z.port(1)["description"] == "Fibre to Hull"
    assert "Fibre to Hull" in z.run("show", "neighbors").stdout
    link = a.ask("database", router="b")[0]["links"][1]
    assert (link["tags"], link["risk_groups"]) == (["leased"], ["door", "trench-7"])

    b.stop()
    network.start()
    network.dismiss_customers()
    with lossless_traffic(b, z):
        for port in z.config["port"]:
            port["risk_groups"] = []
        z.reload()
        wait_for(lambda: pair_of(a, z) == ("bc", []), "the cheapest pair to return")


@pytest.mark.parametrize("groups, cause", [
    ("trench", "must be"), ([7], "must be a string"), ([""], "1 to 48"), (["x" * 49], "1 to 48"),
    (["a\tb"], "printable"), (["x", "x"], "listed twice"), ([str(n) for n in range(129)], "at most 128")])
def test_bad_groups_are_refused_in_a_configuration_and_in_a_map(network, topology, tmp_path, groups, cause):
    a, _ = network.build("ab")
    a.config["port"][0]["risk_groups"] = topology["links"][0]["risk_groups"] = groups
    a.write()
    (tmp_path / "map.json").write_text(json.dumps(topology))
    for command in (("config", "check", a.file), ("topology", "info", tmp_path / "map.json")):
        result = network.plantain(*command, check=False)
        said = result.stdout + result.stderr
        assert result.returncode != 0 and "risk_groups" in said and cause in said


def test_generated_files_follow_the_maps_labels_unless_it_has_none(plantain, topology, tmp_path):
    def generated():
        (tmp_path / "map.json").write_text(json.dumps(topology))
        plantain("config", "generate", tmp_path / "map.json", "-o", tmp_path / "out")
        ports = tomllib.loads((tmp_path / "out" / "z.toml").read_text())["port"]
        return [(port.get("tags", []), port.get("risk_groups", [])) for port in ports[:3]]

    assert generated() == [([], ["trench-7"]), ([], ["trench-7"]), (["leased"], [])]
    topology["links"][1].update(risk_groups=[], tags=['a "b"'])
    edited = [(['a "b"'], []), ([], ["trench-7"]), (["leased"], [])]
    assert generated() == edited
    for link in topology["links"]:
        link.update(risk_groups=[], tags=[])
    assert generated() == edited


def test_plan_names_the_pairs_that_one_group_cuts_off(plantain, topology, manual, tmp_path):
    (cut,) = json.loads(plantain("plan", tmp_path / "map.json", "--json").stdout)["risk_cuts"]
    assert (cut["risk_group"], cut["pairs"], cut["islands"]) == ("bridge", 10, [["y"]])
    assert cut["traffic"] == pytest.approx(10 / 30)
    assert sorted(pair["from"] + pair["to"] for pair in cut["first_pairs"]) == sorted(
        pair for other in "abcdz" for pair in (other + "y", "y" + other))
    shown = re.search(r"Pairs that one risk group.*?(?=```)", manual, re.DOTALL)[0]
    assert shown in plantain("plan", tmp_path / "map.json").stdout


def test_the_simulator_keeps_a_pair_out_of_one_trench(simulate, topology):
    report = simulate(topology["links"], "duration_s = 8\nupgraded = ['a', 'z']\n" + traffic(2000))
    assert report["verdict"] == "held"
    assert report["promises"]["spreading"]["checked"] == 1


def test_prices_do_not_move_all_of_a_pairs_flows_into_one_trench(simulate, topology):
    for link in topology["links"]:
        link["capacity_mbps"] = 3 if "d" in link["a"] + link["b"] else 100
    report = simulate(topology["links"], "duration_s = 15\nupgraded = 1.0\ncapacity = {}\n" + traffic(2500))
    assert report["verdict"] == "held"
    assert report["promises"]["spreading"]["checked"] == 1


def test_the_simulator_and_the_lab_cut_a_group(plantain, simulate, topology, tmp_path):
    report = simulate(topology["links"], f"duration_s = 4\nupgraded = 1.0\n{CUT}{traffic(1000)}")
    assert (report["verdict"], report["changes"]) == ("held", 2)
    plantain("lab", "run", tmp_path / "run.toml", "--out", tmp_path / "out",
             "--report", tmp_path / "lab.json")
    report = json.loads((tmp_path / "lab.json").read_text())
    assert (report["verdict"], report["changes"]) == ("held", 2)


@pytest.mark.parametrize("edit, cause", [
    ("'trench-8'", 'did you mean "trench-7"'), ("'trench-7', link = ['a', 'b']", "either a link or"),
    ("'trench-7', one_way = true", "no direction")])
def test_a_bad_cut_is_refused(plantain, topology, tmp_path, edit, cause):
    events = CUT.replace("'trench-7'", edit)
    (tmp_path / "run.toml").write_text(f"topology = 'map.json'\nduration_s = 4\n{events}")
    assert cause in plantain("sim", tmp_path / "run.toml", check=False).stderr
