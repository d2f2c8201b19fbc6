"""Boxes in several OSPF areas."""
import re

import pytest

from routers import wait_for
from test_stock_routers import FIRST, SECOND, delivers, is_carried, trials
from test_stock_upgrades import make_network, only_transit, patient, tunnels, upgrade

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
