"""Boxes whose own links have no addresses but their loopbacks'."""
import pytest

from routers import wait_for
from test_stock_routers import FIRST, SECOND, await_paths, both_protocols, delivers, is_carried, trials
from test_stock_upgrades import make_network, patient, shares_of, tunnels, upgrade

pytestmark = pytest.mark.root
__all__ = ["make_network"]

LADDER = [(1, 3, 10), (3, 4, 10), (4, 2, 10), (1, 5, 15), (5, 6, 10), (6, 2, 15), (3, 5, 10), (4, 6, 10)]


def start(network):
    for router in FIRST, SECOND:
        upgrade(network, router, patient)
    network.await_igp()
    return network


@both_protocols
@pytest.mark.parametrize("unnumbered", [range(8), [0, 3]], ids=["all", "one box's"])
def test_flows_spread_over_unnumbered_links_and_outlast_a_cut(make_network, protocol, unnumbered):
    network = start(make_network(LADDER, protocol, unnumbered))
    await_paths(network, [[3, 4]], [[5, 6]])
    wait_for(lambda: network.show(FIRST, "igp")["unusable"] == [], "all links to be usable")
    wait_for(lambda: trials.spreads(network, FIRST, SECOND), "the counters to show both paths")
    network.set_cut(0, True)
    wait_for(lambda: delivers(network) and is_carried(network), "the other path to carry all")


@both_protocols
@pytest.mark.parametrize("far", [2, 3], ids=["to a box", "to a stock router"])
def test_a_box_uses_each_member_of_an_unnumbered_bundle_until_it_is_costed_out(make_network, protocol, far):
    network = start(make_network([(1, far, 10)] * 3 + [(3, 2, 10)], protocol, range(4)))

    def takes(*members):
        shares = shares_of(network, FIRST)
        return ({link for link in range(3) if shares[f"e{link}"] > 0.1} == set(members)
                and shares["pl0"] > 0.95
                and {each[1] for each in tunnels(network) if each[2] == "up"} == {f"e{n}" for n in members})
    wait_for(lambda: takes(0, 1, 2), "all members")
    network.frrs[FIRST].set_cost("e0", 65535 if protocol == "ospf" else 16777214)
    wait_for(lambda: takes(1, 2), "the others")


@both_protocols
def test_the_igp_keeps_an_unnumbered_route_until_the_far_box_can_use_it(make_network, released, protocol):
    """The other way is numbered, and so has a tunnel. It may be a thin backup."""
    network = make_network([(1, 3, 10), (3, 2, 10), (1, 4, 50), (4, 5, 5), (5, 2, 5)], protocol, [0])
    upgrade(network, FIRST, patient)
    present, network.programs = network.programs, released("0.10.0")
    upgrade(network, SECOND, patient)
    network.programs = present
    network.await_igp()
    wait_for(lambda: (2, "e2", "up") in tunnels(network) and len(network.show(FIRST, "database")) == 2,
             "the numbered tunnel")
    wait_for(lambda: all(shares_of(network, FIRST)["e0"] > 0.95 for _ in range(3)), "the IGP to keep it")
    network.plantainds[SECOND].terminate()
    network.plantainds[SECOND].wait()
    network.start_plantaind(SECOND)
    wait_for(lambda: (2, "e0", "up") in tunnels(network) and is_carried(network), "the capture")
