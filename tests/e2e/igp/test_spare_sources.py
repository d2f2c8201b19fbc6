"""Tunnels spread among stock routers that hash only addresses, and lose nothing to filters for it."""
import pytest

from known_issues import expect_owed, known_issue
from routers import wait_for
from test_stock_routers import FIRST, SECOND, is_carried, stock, traffic
from test_stock_upgrades import make_network, patient, shares_of, start, tunnels, upgrade

pytestmark = pytest.mark.root
__all__ = ["make_network", "start"]

BUNDLE = [(3, 4, 10)] * 4 + [(1, 3, 10), (4, 2, 10)]
FILTER = """table ip edge { chain forward {
    type filter hook forward priority 0; ip saddr 10.255.0.0/16 drop; }; }
"""


def spare_sources(network):
    return [each.get("spare_sources") for each in network.show(FIRST, "igp")["tunnels"]]


def test_flows_in_a_tunnel_share_equal_links_that_are_chosen_by_addresses(start):
    network = start(BUNDLE)
    network.run_in(2, "sysctl -w net.ipv4.fib_multipath_hash_policy=0")
    network.run_in(SECOND, "sysctl -w net.ipv4.conf.all.rp_filter=2")

    def is_spread():
        shares = shares_of(network, 2)
        return max(shares[f"e{link}"] for link in range(4)) < 0.6 and sum(shares.values()) > 0.95
    wait_for(is_spread, "the links to share the flows")
    assert shares_of(network, FIRST)["pl0"] > 0.95


@pytest.mark.parametrize("refuse, admit", [
    ("sysctl -w net.ipv4.conf.all.rp_filter=2", "sysctl -w net.ipv4.conf.all.rp_filter=0"),
    ("nft -f -", "nft delete table edge")])
def test_a_tunnel_keeps_to_its_own_address_while_a_stock_router_refuses_others(start, refuse, admit):
    network = start(BUNDLE)
    wait_for(lambda: spare_sources(network) == [255], "the spare addresses")
    network.run_in(3, refuse, FILTER)
    wait_for(lambda: spare_sources(network) == [0], "the refusal to be noticed")
    stream = traffic.Stream(network, stock.CARRIED, FIRST, SECOND)
    traffic.play([stream], 500, 2)
    assert stream.lost() == 0
    assert shares_of(network, FIRST)["pl0"] > 0.95
    network.run_in(3, admit)
    wait_for(lambda: spare_sources(network) == [255], "their return")


def behind_a_filter(network):
    """13 hosts will send over four links of 4 Mbit/s, which a stock router chooses by addresses."""
    network.run_in(2, "sysctl -w net.ipv4.fib_multipath_hash_policy=0")
    network.run_in(2, "nft -f -", FILTER)
    for link in range(4):
        network.run_in(2, f"tc qdisc add dev e{link} root tbf rate 4mbit burst 10k latency 30ms")
    with network.customers[FIRST].entered():
        for host in range(3, 15):
            stock.command(f"ip address add {stock.customer_address(stock.CARRIED, FIRST, host)}/28 dev cust1")


def lost(network, pps, seconds):
    stream = traffic.Stream(network, stock.CARRIED, FIRST, SECOND, 1000, hosts=13)
    traffic.play([stream], pps, seconds)
    return [number / pps for number in range(pps * seconds) if number not in stream.delays]


def loses_after_the_first_seconds(network):
    """More than 1% of 5 Mbit/s, in the last 6 s of 14."""
    return sum(sent_at >= 8 for sent_at in lost(network, 600, 14)) >= 36


def test_a_tunnel_that_fills_one_of_equal_links_behind_a_filter_leaves_its_traffic_to_the_igp(start):
    network = start(BUNDLE)
    behind_a_filter(network)
    wait_for(lambda: spare_sources(network) == [0] and is_carried(network), "the refusal to be noticed")
    wait_for(lambda: not lost(network, 200, 3) and is_carried(network), "the tunnel to carry what fits")
    assert not loses_after_the_first_seconds(network)
    assert "the IGP has its traffic" in network.plantain(FIRST, "show", "igp").stdout
    network.run_in(2, "nft delete table edge")
    wait_for(lambda: is_carried(network), "the tunnel to take it back")


@known_issue("a box hands only its own customers' packets to the IGP")
def test_such_a_tunnel_leaves_traffic_in_transit_to_the_igp(make_network):
    network = make_network([*BUNDLE[:4], (1, 5, 10), (5, 3, 10), (4, 2, 10)])
    behind_a_filter(network)
    for router in FIRST, SECOND, 4:
        upgrade(network, router, patient)
    network.await_igp()
    wait_for(lambda: tunnels(network) == [(5, "e4", "up")] and is_carried(network), "the capture")
    expect_owed(loses_after_the_first_seconds(network), False, True)
