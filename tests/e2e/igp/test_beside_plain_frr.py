"""On drawn networks with bundles and areas, boxes deliver no less than the IGP alone, through cuts."""
import random

import pytest

from routers import wait_for
from test_areas import in_areas
from test_stock_routers import FIRST, SECOND, is_carried, model, stock, traffic
from test_stock_upgrades import make_network, tunnels, upgrade

pytestmark = pytest.mark.root
__all__ = ["make_network"]

FLOWS = 256
FULL_PPS = 600  # Of 1,000 bytes: too much for one member, and not for two.
SHAPER = "tc qdisc add dev e{} root tbf rate 4mbit burst 10k latency 30ms"


def draw_links(chance, access_costs):
    """Routers 1 and 2 hang on opposite parts of a ring of bundles, which has a chord."""
    ring = chance.sample(range(3, 9), 6)
    links = []
    for ends in [*zip(ring, ring[1:] + ring[:1]), (ring[1], ring[4])]:
        links += [(*ends, chance.choice([10, 10, 20]))] * chance.choice([3, 4])
    return links + [(*ends, chance.choice(access_costs)) for ends in zip([1, 1, 2, 2], ring[:2] + ring[3:5])]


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


@pytest.mark.parametrize("protocol, seed, has_areas", [
    ("ospf", 1, False), ("isis", 2, False), ("ospf", 3, False), ("isis", 4, False), ("ospf", 0, True),
    ("ospf", 5, True)])
def test_boxes_deliver_what_the_igp_does(make_network, protocol, seed, has_areas):
    chance = random.Random(seed)
    links = draw_links(chance, [20, 25] if has_areas else [5, 10])  # Areas then change no route.
    members = range(len(links) - 4)
    unnumbered = [link for link in range(len(links)) if seed > 2 and chance.random() < 0.5]
    access = {f"e{number}": link[0] for number, link in enumerate(links) if number not in members}
    areas = [in_areas(access, {FIRST: 1, SECOND: 2})] if has_areas else []
    network = make_network(links, protocol, unnumbered, *areas)
    for link in members:
        for router in network.topology.links[link].ends:
            network.run_in(router, SHAPER.format(link))
    others = [link[1] - 1 for link in links[-4:]] if has_areas else [chance.randrange(2, 8)]
    for router in FIRST, SECOND, *others:
        upgrade(network, router)
    network.await_igp()
    for router in network.plantainds:
        wait_for(lambda: {each[2] for each in tunnels(network, router)} == {"up"}, "the tunnels")
    wait_for(lambda: is_carried(network), "the capture")

    def carries_as_much():
        plain, carried = (lost_shares(network, [kind], FULL_PPS)[0] for kind in (stock.PLAIN, stock.CARRIED))
        return carried <= plain + 0.01 and is_carried(network)

    def compare_through(link, fault, chance_of_hashes):
        def cut():
            network.wires.update_link(link, model.State(network.topology, {link: fault}))
        plain, carried = lost_shares(network, [stock.PLAIN, stock.CARRIED], FLOWS, [(0.5, cut)])
        print(f"{fault} of link {link}: the IGP lost {plain:.1%}, and the boxes {carried:.1%}")
        assert carried <= plain * chance_of_hashes + 0.05  # 150 ms, for a busy host

    route = links_on_the_route(network)
    wait_for(carries_as_much, "the boxes to carry the full load")
    compare_through(chance.choice([link for link in route if link in members]), "link_down", 1)
    wait_for(carries_as_much, "the other members to carry it")
    compare_through(chance.choice([link for link in route if link not in members]), "link_cut", 1.3)
