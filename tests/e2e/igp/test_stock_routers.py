"""Runs docs/guide/stock-routers.md, and a small bench/stock/run.py, among Debian's FRR for both protocols."""
import importlib
import json
import os
import re
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from routers import wait_for

REPOSITORY = Path(__file__).resolve().parents[3]
sys.path.append(str(REPOSITORY / "bench/stock"))
model, stock, traffic, trials = map(importlib.import_module, ["model", "stock_network", "traffic", "trials"])

both_protocols = pytest.mark.parametrize("protocol", ["ospf", "isis"])

PAGE = (REPOSITORY / "docs/guide/stock-routers.md").read_text()
LINKS = [(1, 3, 10), (3, 4, 10), (4, 5, 10), (5, 2, 10), (1, 6, 10), (6, 7, 25), (7, 2, 10)]
FIRST, SECOND, THIRD, STOCK = 0, 1, 3, 6


def write_map(folder, links):
    (folder / "map.json").write_text(json.dumps({
        "routers": [{"name": f"r{number}"} for number in range(1, 8)],
        "links": [{"a": f"r{a}", "b": f"r{b}", "cost": cost} for a, b, cost in links]}))
    return folder / "map.json"


@pytest.fixture
def map_file(tmp_path):
    return write_map(tmp_path, LINKS)


def block(title):
    return re.search(rf"```\w+\n# {title}\n(.*?)```", PAGE, re.DOTALL)[1]


def printed_for(command):
    return re.search(rf"\$ plantain {command}.*\n((?:[^$`\n].*\n|\n)*)", PAGE)[1]


def run_from_page(network, router, title, **variables):
    with network.wires.spaces[router].entered():
        subprocess.run(["sh", "-ec", block(title)], cwd=network.frrs[router].folder, check=True,
                       env=os.environ | {name: str(value) for name, value in variables.items()})


def upgrade(network, router):
    (network.frrs[router].folder / "network.keys").write_text(f"[[key]]\nid = 1\nsecret = '{stock.SECRET}'")
    run_from_page(network, router, "The box", id=router + 1, protocol=network.protocol,
                  prefix=f"{stock.customer_address(stock.CARRIED, router, 0)}/28")
    network.start_plantaind(router)


def is_carried(network, source=FIRST, destination=SECOND):
    ends = [stock.customer_address(stock.CARRIED, router) for router in (destination, source)]
    return "pl0" in network.run_in(source, "ip route get {} from {} iif cust1".format(*ends))


def await_paths(network, *expected):
    def are_in_use():
        paths = (network.show(FIRST, "paths", "r2") or {}).get("paths", [])
        return (sorted([hop["stock_routers"] for hop in path["hops"]] for path in paths) == wanted
                and is_carried(network) and is_carried(network, SECOND, FIRST))
    wanted = [[[network.name_in_igp(number - 1) for number in hop] for hop in path] for path in expected]
    wait_for(are_in_use, "both paths")


def delivers(network, far=SECOND):
    streams = [traffic.Stream(network, stock.CARRIED, *pair) for pair in [(FIRST, far), (far, FIRST)]]
    traffic.play(streams, 1280, 0.1)
    return all(stream.lost() == stream.duplicated == 0 for stream in streams)


def check_a_frozen_box_leaves_its_traffic_to_the_igp(network):
    network.run_in(FIRST, "nft delete table inet plantain1")
    wait_for(lambda: "plantain1" in network.run_in(FIRST, "nft list tables"), "its table to be put back")
    network.plantainds[FIRST].send_signal(signal.SIGSTOP)
    wait_for(lambda: delivers(network), "the IGP to carry it")
    network.plantainds[FIRST].send_signal(signal.SIGCONT)


def check_a_crashed_box_does_too_and_keeps_its_numbers(network):
    def ports():
        tunnels = (network.show(FIRST, "igp") or {}).get("tunnels", [])
        return {each["port"]: each["risk_groups"] for each in tunnels if each["status"] != "leaving"}
    before = ports()
    assert max(before) > len(before), "a fresh start would number them otherwise"
    network.plantainds[FIRST].kill()
    network.plantainds[FIRST].wait()
    wait_for(lambda: delivers(network), "the IGP to carry it")
    network.start_plantaind(FIRST)
    wait_for(lambda: ports() == before, "the same ports")


def check_it_steps_aside(network, complaint):
    wait_for(lambda: complaint in network.plantain(FIRST, "show", "igp").stdout, complaint)
    assert network.plantain(FIRST, "show", "igp").returncode == 1
    wait_for(lambda: "pl0" not in network.run_in(FIRST, "ip route show table all proto 112"), "no route")


@pytest.mark.root
@both_protocols
def test_the_page_takes_a_network_from_two_boxes_to_more(protocol, map_file, tmp_path, bin_dir):
    network = stock.StockNetwork(model.Topology(map_file), protocol, bin_dir, tmp_path, is_quick=True)
    for router in [FIRST, SECOND] if protocol == "ospf" else []:
        for link, end in network.topology.ports[router]:
            run_from_page(network, router, "Each OSPF link", interface=f"e{link}",
                          own=stock.link_address(link, end), peer=stock.link_address(link, 1 - end))
    with network.running():
        for router in FIRST, SECOND:
            upgrade(network, router)
        network.await_igp()
        await_paths(network, [[3, 4, 5]], [[6, 7]])
        if protocol == "isis":
            shown = network.plantain(FIRST, "show", "paths", "r2").stdout
            assert re.findall(r"\(.*?\)", shown) == re.findall(r"\(.*?\)", printed_for("show paths"))
        wait_for(lambda: trials.spreads(network, FIRST, SECOND), "the counters to show both paths")
        assert delivers(network, STOCK) and not is_carried(network, FIRST, STOCK)
        assert "follow its IGP" in network.plantain(FIRST, "drain", "--port", "1").stderr

        upgrade(network, THIRD)
        await_paths(network, [[3], [5]], [[6, 7]])
        assert network.plantain(FIRST, "reload").returncode == 0 and is_carried(network)
        check_a_frozen_box_leaves_its_traffic_to_the_igp(network)
        await_paths(network, [[3], [5]], [[6, 7]])
        check_a_crashed_box_does_too_and_keeps_its_numbers(network)
        await_paths(network, [[3], [5]], [[6, 7]])
        if protocol == "isis":
            network.run_in(FIRST, "sysctl -w net.ipv4.conf.all.rp_filter=1")
            check_it_steps_aside(network, "rp_filter would drop packets")
        else:
            network.frrs[FIRST].stop(signal.SIGKILL)
            check_it_steps_aside(network, "cannot ask FRR")


@pytest.mark.root
@pytest.mark.big
@both_protocols
def test_a_silent_cut_loses_plain_traffic_and_none_that_is_carried(protocol, bin_dir, calm_host):
    options = "--quick --routers=12 --upgraded=0.34 --cuts=1 --hold=0.5 --pps=300 --pairs=3 --idle=0.1"
    output = subprocess.check_output([sys.executable, REPOSITORY / "bench/stock/run.py", "--bin", bin_dir,
                                      "--protocol", protocol, *options.split()])
    figures = json.loads(output.splitlines()[-1])
    assert figures["cuts"] == 1 and figures["plain_lost"] > 0 and figures["worst_delay_ms"] > 0
    assert figures["lost"] == figures["duplicated"] == figures["dead_ends"] == 0
    assert figures["wrong_risk_groups"] == figures["paths_recrossing"] == 0
    assert figures["spread_by_counters"] == 3


def test_the_pages_plan_is_what_plan_says(map_file, plantain):
    command = re.search(r"\$ plantain (plan .*)", PAGE)[1]
    assert plantain(*command.split(), cwd=map_file.parent).stdout == printed_for("plan")


@both_protocols
def test_a_tenth_of_corvel_spreads_as_with_legacy_routers_on_at_most_200_ports(protocol, plantain):
    plan = json.loads(plantain("plan", REPOSITORY / "topologies/corvel.json", "--igp", protocol,
                               "--upgraded", 0.1, "--json").stdout)
    assert plan["spreading"]["pairs"] >= 0.99 * plan["spreading_with_legacy"]["pairs"] > 0
    assert max(plan["ports"].values()) <= 200 and plan["unjoined"]["pairs"] == 0


@pytest.mark.parametrize("protocol", ["ospf", pytest.param("isis", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a box must advertise its own links' subnets"))])
def test_a_second_path_may_pass_a_router_that_is_farther_than_its_box(protocol, tmp_path, plantain):
    links = [(1, 3, 5), (1, 4, 5), (3, 4, 1), (3, 5, 10), (4, 6, 9), (6, 7, 9), (5, 2, 5), (7, 2, 5)]
    plan = plantain("plan", write_map(tmp_path, links), "--igp", protocol, "--router=r1", "--router=r2",
                    "--json")
    assert json.loads(plan.stdout)["spreading"]["pairs"] == 2


@pytest.mark.parametrize("tags, boxes, spreading, unjoined", [
    ([], "12", 2, 0), (["unnumbered"], "12", 0, 0), (["area 1"], "126", 2, 4), (["area 1"], "1267", 12, 0)])
def test_plan_heeds_areas_and_unnumbered_links(tmp_path, plantain, tags, boxes, spreading, unjoined):
    """The tags are on the two links of r2, which r6 would rather reach by r7 than by its own."""
    links = [(2, 6, 50), (2, 7, 10), (6, 7, 10), (1, 3, 10), (3, 6, 10), (1, 4, 10), (4, 7, 10)]
    whole = json.loads(write_map(tmp_path, links).read_text())
    for link in whole["links"][:2]:
        link["tags"] = tags
    (tmp_path / "map.json").write_text(json.dumps(whole))
    plan = json.loads(plantain("plan", tmp_path / "map.json", "--igp=ospf", "--json",
                               *(f"--router=r{box}" for box in boxes)).stdout)
    assert (plan["spreading"]["pairs"], plan["unjoined"]["pairs"]) == (spreading, unjoined)


def test_the_pages_inventory_gives_files_to_the_boxes_alone_and_later_edits_them(map_file, plantain):
    def generate(inventory):
        (map_file.parent / "inventory.toml").write_text(inventory)
        plantain(*"config generate map.json --inventory inventory.toml -o out".split(), cwd=map_file.parent)
        files = sorted(map_file.parent.glob("out/*.toml"))
        plantain("config", "check", *files)
        configs = [tomllib.loads(file.read_text()) for file in files]
        return [(config["name"], config["id"], config["igp"]["protocol"]) for config in configs]
    assert generate(block("inventory.toml")) == [("r1", 1, "ospf"), ("r2", 2, "ospf")]
    later = block("inventory.toml").replace("ospf", "isis").replace("= [\n", "= [{ name = 'r4' },")
    assert generate(later) == [("r1", 1, "isis"), ("r2", 2, "isis"), ("r4", 3, "isis")]
