"""What boxes among stock routers still lose or send the long way. See docs/known-issues.md."""
import pytest

from known_issues import expect_owed, known_issue
from routers import wait_for
from test_spare_sources import BUNDLE, FILTER, spare_sources
from test_stock_routers import FIRST, SECOND, stock, traffic
from test_stock_upgrades import make_network, shares_of, start

pytestmark = pytest.mark.root
__all__ = ["make_network", "start"]


@known_issue("a tunnel has one pace and one queue for all its strands")
def test_a_large_flow_that_fills_one_of_four_equal_links_spares_most_other_flows(start):
    """The large one has 8 Mbit/s, and the 64 others 4 in all. The IGP alone would hurt a quarter of those."""
    network = start([(3, 4, 10)] * 4 + [(1, 3, 10), (4, 2, 10)])
    for link in range(4):
        network.run_in(2, f"tc qdisc add dev e{link} root tbf rate 2500kbit burst 10k latency 30ms")
    small, large = (traffic.Stream(network, stock.CARRIED, FIRST, SECOND, 1000, flows) for flows in (64, 1))
    traffic.play([small, large, large], 500, 5)
    hurt = {number % 64 for number in range(1000, 2500) if number not in small.delays}
    expect_owed(len(hurt) > 0.6 * 64, False, True)


@known_issue("the tunnel has one pair of addresses")
def test_a_tunnel_shares_equal_links_that_are_chosen_by_addresses_behind_a_filter(start):
    network = start(BUNDLE)
    network.run_in(2, "sysctl -w net.ipv4.fib_multipath_hash_policy=0")
    network.run_in(2, "nft -f -", FILTER)
    wait_for(lambda: spare_sources(network) == [0], "the refusal to be noticed")
    shares = shares_of(network, 2)
    expect_owed(max(shares[f"e{link}"] for link in range(4)) > 0.9, False, True)
