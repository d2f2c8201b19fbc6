"""Tunnels spread among stock routers that hash only addresses, and lose nothing to filters for it."""
import pytest

from routers import wait_for
from test_stock_routers import FIRST, SECOND, stock, traffic
from test_stock_upgrades import make_network, shares_of, start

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
