"""Classes of traffic on running routers."""
import re
import time
import tomllib

import pytest

from marked_traffic import MarkedTraffic, Wire
from routers import wait_for
from test_metrics import samples

VOICE = 46
NO_SATELLITE = {"dscp": [VOICE], "paths": "shortest", "avoid": ["satellite"]}
FASTEST = {"dscp": [VOICE], "paths": "fastest"}


def flow(router, egress, *options):
    return router.json("show", "flow", "udp", "10.1.0.1:1", f"10.{egress.number}.0.1:80", "--dscp", VOICE,
                       *options)


def ports_of(answer):
    return [hop["port"] for hop in answer["path"]["hops"]]


def unmet(router):
    return {each["destination"]["name"]: each["status"] for each in router.ask("classes")[0]["not_honoured"]}


@pytest.mark.sanitized
def test_classes_come_and_go_by_reload_and_either_ends_tag_counts(network):
    a, b, _, _ = network.build("ab ac cb ad db")
    b.config["port"][0]["tags"] = ["satellite"]
    a.config["port"][2]["cost"] = 50
    network.start()
    traffic = MarkedTraffic(a, b)
    assert traffic.ports(a, b, VOICE) == {1, 2}
    a.config["class"] = [NO_SATELLITE, {"dscp": [34, 36], "paths": "shortest"},
                         {"dscp": [10], "avoid": ["satellite"]}]
    a.reload()
    network.converge()
    assert [traffic.ports(a, b, dscp) for dscp in (0, VOICE, 36, 10)] == [{1, 2}, {2}, {1}, {2, 3}]
    assert ports_of(flow(a, b)) == [2, 2] and flow(a, b)["class"]["status"] == "honoured"
    assert samples(a)['plantain_class_destinations{dscp="34 36",status="honoured"}'] == 3
    assert "satellite" in a.run("show", "classes").stdout
    assert b.counter("data", "delivered_marked") == 0
    assert not any("round_trip_ms" in link for entry in a.ask("database") for link in entry["links"])
    a.config["class"] = []
    a.reload()
    network.converge()
    assert traffic.ports(a, b, VOICE) == {1, 2}


@pytest.mark.parametrize("settings", [NO_SATELLITE, {**FASTEST, "avoid": ["satellite"]}])
def test_failures_send_nothing_by_satellite_until_no_other_way_is_left(network, settings):
    a, b, c = network.build("ab ac cb")
    a.config["port"][0]["tags"] = ["satellite"]
    fibre = Wire(a, b, cost=15)
    a.config["class"] = [settings]
    network.start()
    traffic = MarkedTraffic(a, b)
    assert traffic.ports(a, b, VOICE) == {3}
    fibre.is_cut = True
    wait_for(lambda: a.port(3)["status"] != "up", "the cut to be noticed")
    assert traffic.ports(a, b, VOICE) == {2}
    assert a.port(1)["counters"]["packets_out"] == 0
    c.stop()
    a.wait_for_log("DSCP 46 cannot be honoured to router 2: every way crosses")
    assert traffic.ports(a, b, VOICE) == {1}
    assert unmet(a) == {"b": "no_other_way"}
    fibre.is_cut = False
    a.wait_for_log("DSCP 46 no longer falls short")


@pytest.mark.parametrize("is_old", [False, True])
def test_a_router_says_when_legacy_routers_leave_it_no_choice_and_an_upgrade_cures_that(
        network, is_old, released):
    a, b, c = network.build("ab bc bc", legacy="bc")
    c.config["port"][0]["tags"] = ["satellite"]
    a.config["class"] = c.config["class"] = [NO_SATELLITE]
    if is_old:
        b.bin_dir = released("0.10.0")
    network.start()
    traffic = MarkedTraffic(a, c)
    assert traffic.ports(a, c, VOICE, at=b) == {2}
    a.wait_for_log("cannot be honoured to router 3: there is a better way")
    assert unmet(a) == {"c": "legacy_routers"}
    assert unmet(c) == {"a": "legacy_ingress", "b": "legacy_ingress"}
    assert samples(a)['plantain_class_destinations{dscp="46",status="legacy_routers"}'] == 1
    assert a.run("show", "classes", check=False).returncode == 1
    b.stop()
    b.config["mode"] = "multipath"
    network.start()
    assert traffic.ports(a, c, VOICE, at=b) == {3}
    assert unmet(a) == {}


def test_a_class_sends_another_way_what_its_path_has_no_room_for(network):
    a, b, _ = network.build("ab ac cb")
    a.config["port"][0]["capacity_mbps"] = 1
    a.config["class"] = [{"dscp": [VOICE], "paths": "shortest"}]
    network.start()
    traffic = MarkedTraffic(a, b)
    assert traffic.ports(a, b, VOICE) == {1}

    def has_given_way():
        for _ in range(200):
            traffic.send(a, b, VOICE, padding=1000)
        return flow(a, b)["class"]["status"] == "no_room" and a.port(2)["counters"]["packets_out"] > 0

    wait_for(has_given_way, "flows to leave the full link")
    wait_for(lambda: flow(a, b)["class"]["status"] == "honoured", "room for them again")


def test_a_class_applies_in_transit_to_what_a_legacy_router_took_in(network):
    a, b, c = network.build("ab bc bc", legacy="a")
    b.config["port"][1]["tags"] = ["satellite"]
    b.config["class"] = [NO_SATELLITE]
    network.start()
    traffic = MarkedTraffic(a, c)
    assert [traffic.ports(a, c, dscp, at=b) for dscp in (0, VOICE)] == [{2, 3}, {3}]
    assert ports_of(flow(b, c, "--from", "a")) == [3]


@pytest.mark.parametrize("is_old", [False, True])
def test_the_fastest_path_follows_the_delay_of_distant_links_but_not_their_jitter(network, is_old, released):
    a, b, c = network.add("a"), network.add("b"), network.add("c", mode="legacy")
    network.link(a, b)
    cheap, dear = Wire(b, c, cost=10, delay=0.075), Wire(b, c, cost=90, delay=0.02)
    a.config["class"] = [FASTEST]
    if is_old:
        b.bin_dir = released("0.10.0")
    network.start()
    traffic = MarkedTraffic(a, c)
    wait_for(lambda: ports_of(flow(a, c)) == [1, 3] and not unmet(a), "delays to be known")
    assert [traffic.ports(a, c, dscp, at=b) for dscp in (0, VOICE)] == [{2}, {3}]
    dear.jitter = 0.06
    for _ in range(10):
        assert traffic.ports(a, c, VOICE, at=b) == {3}
        time.sleep(0.4)
    cheap.delay, dear.jitter = 0.002, 0
    wait_for(lambda: ports_of(flow(a, c)) == [1, 2], "the change to be followed")
    assert traffic.ports(a, c, VOICE, at=b) == {2}


@pytest.mark.parametrize("classes, cause", [
    ([{"paths": "shortest"}], "dscp"), ([{"dscp": []}], "at least one"), ([{"dscp": [64]}], "63"),
    ([{"dscp": [1]}, {"dscp": [2, 1]}], "1 is already in a class"),
    ([{"dscp": [1], "paths": "fast"}], "fastest"), ([{"dscp": [1], "avoid": [""]}], "avoid"),
    ([{"dscp": [dscp]} for dscp in range(17)], "at most 16")])
def test_config_check_refuses_a_bad_class(network, plantain, classes, cause):
    a = network.add("a", **{"class": classes})
    a.write()
    result = plantain("config", "check", a.file, check=False)
    assert result.returncode == 1 and cause in result.stderr.replace(str(a.file), "")


def test_config_check_warns_of_a_tag_that_no_link_has(network, plantain):
    a, b = network.build("ab")
    b.config["port"][0]["tags"] = ["satelite"]
    a.config["class"] = [NO_SATELLITE]
    a.write(), b.write()
    assert 'avoids "satellite", but no port' in plantain("config", "check", a.file, b.file).stderr


def test_the_documented_example_works_and_the_inventory_can_undo_it(network, plantain, repository, tmp_path):
    page = (repository / "docs/guide/policy.md").read_text()
    (tmp_path / "map.json").write_text(re.search(r"```json\n(.*?)```", page, re.S)[1])
    inventory = re.search(r"```toml\n(# inventory.*?)```", page, re.S)[1]

    def generate(text):
        listens = "".join(f'[[router]]\nname = "{name}"\nlisten = "{network.subnet}.{number}:7000"\n'
                          for number, name in enumerate("abc", 1))
        (tmp_path / "inventory").write_text(text + listens)
        plantain("config", "generate", tmp_path / "map.json", "--inventory", tmp_path / "inventory",
                 "--output", tmp_path)
        return tomllib.loads((tmp_path / "a.toml").read_text())

    generate(inventory)
    undone = generate('class = []\n[[link]]\nname = ["a", "c", 1]\nstandby = false\n')
    assert "class" not in undone and not any(port.get("standby") for port in undone["port"])
    assert generate(inventory)["class"] == tomllib.loads(inventory)["class"]
    a, _, _ = (network.adopt(name) for name in "abc")
    network.start()
    assert [port["standby"] for port in a.ask("neighbors")] == [None, None, "idle"]
    wait_for(lambda: [each["destinations"]["honoured"] for each in a.ask("classes")] == [2, 2], "delays")
    assert a.run("show", "classes").stdout in page


def test_a_class_leaves_the_drained_link_of_a_drained_router(network):
    a, b, c = network.build("bc bc ab")
    a.config["class"] = [NO_SATELLITE]
    network.start()
    b.run("drain")
    b.run("drain", "--port", 1)
    network.converge()
    traffic = MarkedTraffic(a, c)
    assert traffic.ports(a, c, at=b) == {2}
    assert traffic.ports(a, c, VOICE, at=b) == {2}
