"""On drawn networks with bundles, boxes deliver no less than the IGP alone, through cuts."""
import random

import pytest

from routers import wait_for
from test_stock_routers import FIRST, SECOND, is_carried, model, stock, traffic
from test_stock_upgrades import make_network, upgrade

pytestmark = pytest.mark.root
__all__ = ["make_network"]

FLOWS = 256
FULL_PPS = 600  # Of 1,000 bytes: too much for one member, and not for two.
SHAPER = "tc qdisc add dev e{} root tbf rate 4mbit burst 10k latency 30ms"


def draw_links(chance):
    """Routers 1 and 2 hang on opposite parts of a ring of bundles, which has a chord."""
    ring = chance.sample(range(3, 9), 6)
    links = []
    for ends in [*zip(ring, ring[1:] + ring[:1]), (ring[1], ring[4])]:
        links += [(*ends, chance.choice([10, 10, 20]))] * chance.choice([3, 4])
    return links + [(*ends, chance.choice([5, 10])) for ends in zip([1, 1, 2, 2], ring[:2] + ring[3:5])]


def lost_shares(network, kinds, pps, events=()):
    streams = [traffic.Stream(network, kind, FIRST, SECOND, 1000, FLOWS) for kind in kinds]
    traffic.play(streams, pps, 3, events)
    assert not any(stream.duplicated for stream in streams)
    return [stream.lost() / len(stream.sent_at) for stream in streams]


def links_on_the_route(network):
    distance = model.State(network.topology).distance
    return [number for number, link in enumerate(network.topology.links) for end in (0, 1)
            if distance[FIRST, link.ends[end]] + link.costs[end] + distance[link.ends[1 - end], SECOND]
            == distance[FIRST, SECOND]]


@pytest.mark.parametrize("protocol, seed", [("ospf", 1), ("isis", 2), ("ospf", 3), ("isis", 4)])
def test_boxes_deliver_what_the_igp_does(make_network, protocol, seed):
    chance = random.Random(seed)
    links = draw_links(chance)
    members = range(len(links) - 4)
    unnumbered = [link for link in range(len(links)) if seed > 2 and chance.random() < 0.5]
    network = make_network(links, protocol, unnumbered)
    for link in members:
        for router in network.topology.links[link].ends:
            network.run_in(router, SHAPER.format(link))
    for router in FIRST, SECOND, chance.randrange(2, 8):
        upgrade(network, router)
    network.await_igp()
    network.await_tunnels()
    wait_for(lambda: is_carried(network), "the capture")

    def compare_at_full_load():
        plain, carried = (lost_shares(network, [kind], FULL_PPS)[0] for kind in (stock.PLAIN, stock.CARRIED))
        assert carried <= plain + 0.01 and is_carried(network)

    def compare_through(link, fault, chance_of_hashes):
        def cut():
            network.wires.update_link(link, model.State(network.topology, {link: fault}))
        plain, carried = lost_shares(network, [stock.PLAIN, stock.CARRIED], FLOWS, [(0.5, cut)])
        print(f"{fault} of link {link}: the IGP lost {plain:.1%}, and the boxes {carried:.1%}")
        assert carried <= plain * chance_of_hashes + 0.01

    route = links_on_the_route(network)
    compare_at_full_load()
    compare_through(chance.choice([link for link in route if link in members]), "link_down", 1)
    compare_at_full_load()
    compare_through(chance.choice([link for link in route if link not in members]), "link_cut", 1.3)
