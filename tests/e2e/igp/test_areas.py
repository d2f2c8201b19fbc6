"""Boxes in several OSPF areas, or IS-IS levels."""
import json
import re
import signal
import subprocess

import pytest

from known_issues import expect_owed, known_issue
from routers import wait_for
from test_stock_routers import FIRST, SECOND, delivers, is_carried, stock, trials
from test_stock_upgrades import make_network, only_transit, patient, shares_of, tunnels, upgrade

pytestmark = pytest.mark.root
__all__ = ["make_network"]

# Routers 1 and 2 are in areas of those numbers, with the borders 3 and 4, and 7 and 8. So is router 9.
LINKS = [(1, 3, 10), (1, 9, 10), (9, 4, 5), (2, 7, 10), (2, 8, 15),
         (3, 5, 10), (5, 7, 10), (4, 6, 10), (6, 8, 10), (3, 4, 10), (7, 8, 10)]
AREAS_OF_LINKS = {"e0": 1, "e1": 1, "e2": 1, "e3": 2, "e4": 2}
AREAS_OF_ROUTERS = {0: 1, 8: 1, 1: 2}
BORDERS = [2, 3, 6, 7]


def in_areas(of_links, of_routers):
    """A router's area is that of its other interfaces."""
    def edit(router, config):
        def place(section):
            return f"{section[1]}ip ospf area {of_links.get(section[2], of_routers.get(router, 0))}"
        return re.sub(r"(interface (\w+)\n.*?)ip ospf area 0", place, config, flags=re.DOTALL)
    return edit


@pytest.mark.parametrize("unnumbered", [(), range(len(LINKS))], ids=["numbered", "unnumbered"])
def test_flows_spread_from_area_to_area_once_all_borders_are_boxes(make_network, unnumbered):
    network = make_network(LINKS, "ospf", unnumbered, in_areas(AREAS_OF_LINKS, AREAS_OF_ROUTERS))
    for router in FIRST, SECOND:
        upgrade(network, router, patient)
    for router in BORDERS[:-1]:
        upgrade(network, router, lambda text: patient(only_transit(text)))

    def complaints():
        return " ".join((network.show(SECOND, "igp") or {}).get("unusable", []))
    wait_for(lambda: tunnels(network) == [(3, "e0", "up"), (4, "e1", "up")], "the first area to be joined")
    wait_for(lambda: "border 10.0.0.8 is" in complaints() and "10.0.0.7" not in complaints(), "the advice")
    # If the stock border was the last to join the area, a tunnel to the other was made and is now leaving.
    wait_for(lambda: not network.show(SECOND, "igp")["tunnels"], "the second area to have no tunnel")
    wait_for(lambda: delivers(network), "the IGP to carry it")
    assert not is_carried(network) and not is_carried(network, SECOND, FIRST)

    upgrade(network, BORDERS[-1], lambda text: patient(only_transit(text)))
    wait_for(lambda: is_carried(network) and is_carried(network, SECOND, FIRST), "the capture")
    wait_for(lambda: trials.spreads(network, FIRST, SECOND), "the counters to show both paths")
    wait_for(lambda: not complaints(), "the advice to end")
    network.set_cut(5, True)
    wait_for(lambda: delivers(network) and is_carried(network), "the other path to carry all")


def planned(network, *boxes):
    """The links that the first of those has read, and what `plan` makes of them."""
    file = network.frrs[boxes[0]].folder / "map.json"
    file.write_text(network.plantain(boxes[0], "show", "igp", "--map").stdout)
    names = [f"--router={network.name_in_igp(box)}" for box in boxes]
    plan = json.loads(subprocess.check_output(
        [network.programs / "plantain", "plan", file, "--igp", network.protocol, "--json", *names]))
    return json.loads(file.read_text())["links"], plan


def test_two_borders_use_their_unnumbered_links_in_both_areas_and_cross_no_stock_router_there(make_network):
    network = make_network([(1, 2, 10), (1, 2, 10), (1, 3, 5), (3, 2, 5)], "ospf", [0, 1],
                           in_areas({"e1": 1, "e2": 1, "e3": 1}, {2: 1}))
    for router in FIRST, SECOND:
        upgrade(network, router, patient)
    wait_for(lambda: tunnels(network) == [(2, "e0", "up"), (2, "e1", "up")], "a tunnel on each link")
    wait_for(lambda: delivers(network) and is_carried(network), "the capture")
    wait_for(lambda: min(map(shares_of(network, FIRST).get, ["e0", "e1"])) > 0.1, "both to be used")
    assert shares_of(network, FIRST)["e2"] < 0.05
    wait_for(lambda: len(planned(network, FIRST, SECOND)[0]) == 4, "every link to be in the map")
    links, plan = planned(network, FIRST, SECOND)
    assert sorted(link["tags"] for link in links) == [
        ["area 0.0.0.1"], ["area 0.0.0.1"], ["unnumbered"], ["unnumbered", "area 0.0.0.1"]]
    assert plan["tunnels"] == 2


FAR = 8
# Router 1 is in an area of level 1 with 2 and the borders 3 and 4. Router 9 is in another, with 7.
LEVELS = [(1, 3, 10), (1, 2, 5), (2, 4, 5), (9, 7, 10), (9, 7, 10), (3, 5, 10), (5, 7, 10), (4, 6, 10),
          (6, 7, 10), (6, 8, 10)]


def in_levels(router, config):
    area = {0: 1, 1: 1, 2: 1, 3: 1, 6: 2, FAR: 2}.get(router)
    if area is None:
        return config
    config = config.replace("net 49.0001", f"net 49.001{area}")
    if router not in (2, 3, 6):
        return config.replace("level-2-only", "level-1")
    config = config.replace("level-2-only", "level-1-2\n redistribute ipv4 kernel level-2")
    return re.sub(r"interface e(\d+)\n.*\n", lambda link: f"{link[0]} isis circuit-type "
                  f"{'level-1' if int(link[1]) < 5 else 'level-2-only'}\n", config)


@pytest.mark.parametrize("unnumbered", [(), range(len(LEVELS))], ids=["numbered", "unnumbered"])
def test_flows_spread_from_level_to_level_once_all_borders_are_boxes(make_network, unnumbered):
    """The first area comes to have more boxes than level 2."""
    network = make_network(LEVELS, "isis", unnumbered, in_levels)
    for border, edge in (2, FIRST), (3, FIRST), (6, FAR):  # FRR itself passes nothing from level 1 to 2.
        network.run_in(border, f"ip route add blackhole {stock.customer_address(stock.CARRIED, edge, 0)}/27")
    for router in FIRST, FAR, 2, 6:
        upgrade(network, router, patient)

    def complaints():
        return " ".join((network.show(FIRST, "igp") or {}).get("unusable", []))
    wait_for(lambda: delivers(network, FAR), "the IGP to carry it", 90)
    wait_for(lambda: f"{stock.customer_address(stock.CARRIED, FAR, 0)}/27" in network.run_in(2, "ip route")
             and is_carried(network, 2, FAR), "the second area to be joined")
    wait_for(lambda: "its border r4 is upgraded" in complaints() and "r3" not in complaints(), "the advice")
    wait_for(lambda: not is_carried(network, FIRST, FAR) and not is_carried(network, FAR, FIRST),
             "the IGP to keep the first area's traffic")
    wait_for(lambda: planned(network, 2, FIRST, 6)[1]["unjoined"]["pairs"] == 4, "the plan to agree")

    for router in 1, 3:
        upgrade(network, router, patient)
    wait_for(lambda: is_carried(network, FIRST, FAR) and is_carried(network, FAR, FIRST), "the capture")
    wait_for(lambda: trials.spreads(network, FIRST, FAR), "the counters to show both paths")
    wait_for(lambda: not complaints(), "the advice to end")
    assert planned(network, 2, FIRST, 6, 1, 3)[1]["unjoined"]["pairs"] == 0
    network.set_cut(5, True)
    wait_for(lambda: delivers(network, FAR) and is_carried(network, FIRST, FAR), "the other path to carry it")


@known_issue("paths know nothing of areas")
def test_the_backbones_traffic_crosses_no_box_of_another_area(make_network):
    network = make_network([(1, 4, 10), (4, 2, 10), (1, 3, 5), (3, 2, 5)], "ospf", (),
                           in_areas({"e2": 1, "e3": 1}, {2: 1}))
    for router in range(3):
        upgrade(network, router, patient)
    wait_for(lambda: tunnels(network) == [(2, "e0", "up"), (3, "e2", "up")]
             and [each[2] for each in tunnels(network, 2)] == ["up", "up"], "the areas to be joined")
    wait_for(lambda: delivers(network) and is_carried(network), "the capture")
    expect_owed(any(shares_of(network, FIRST)["e2"] > 0.1 for _ in range(10)), False, True)


@known_issue("its marker still counts, and no tunnel crosses from one area to another")
def test_traffic_keeps_to_both_borders_while_the_plantaind_of_one_is_down(make_network):
    network = make_network([(1, 3, 10), (1, 4, 10), (3, 2, 10), (4, 2, 10)], "ospf", (),
                           in_areas({"e0": 1, "e1": 1}, {0: 1}))
    for router in range(4):
        upgrade(network, router, patient)
    wait_for(lambda: delivers(network) and is_carried(network) and trials.spreads(network, FIRST, SECOND),
             "both to be used")
    network.plantainds[3].send_signal(signal.SIGTERM)
    network.plantainds[3].wait()
    wait_for(lambda: delivers(network), "delivery")
    expect_owed(all(shares_of(network, FIRST)["e1"] > 0.1 for _ in range(10)), True, False)
