"""What boxes among stock routers still lose or send the long way. See the README's known issues."""
import os
import signal
import time

import pytest

from known_issues import expect_owed, known_issue
from routers import wait_for
from test_sentinel import sentinel_of
from test_stock_routers import FIRST, SECOND, stock, traffic
from test_stock_upgrades import make_network, patient, start, upgrade, way_of_customers

pytestmark = pytest.mark.root
__all__ = ["make_network", "start"]


@known_issue("then only the firewall's table tells the kernel that the router has stopped")
def test_a_firewalls_reload_leaves_a_frozen_services_traffic_with_the_igp(start):
    network = start([(1, 3, 10), (3, 2, 10)])
    sentinel = sentinel_of(network.plantainds[FIRST])
    os.kill(sentinel, signal.SIGSTOP)
    try:
        network.plantainds[FIRST].send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        network.run_in(FIRST, "nft flush ruleset")
        time.sleep(1)
        assert network.run_in(FIRST, "nft list tables") == ""
        expect_owed(way_of_customers(network), "e0", known="pl0")
    finally:
        os.kill(sentinel, signal.SIGCONT)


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


@known_issue("the packet enters the device by the covering prefix, and the router takes the longest")
def test_a_withdrawn_prefix_is_left_to_a_covering_one_that_is_another_boxs(start):
    def owners_packets():
        return network.show(SECOND, "counters")["data"]["delivered"]

    network = start([(4, 1, 10), (1, 3, 10), (3, 2, 10)])
    prefix = f"{stock.customer_address(stock.CARRIED, SECOND, 0)}/28"
    network.run_in(3, "ip route add 172.16.0.0/12 dev cust1")
    network.frrs[3].configure("router ospf", "redistribute kernel")
    upgrade(network, 3, lambda text: patient(text).replace('["172', '["172.16.0.0/12", "172'))
    network.run_in(SECOND, "ip link set cust1 down")
    wait_for(lambda: prefix not in (routes := network.run_in(FIRST, "ip route show table all dev pl0")) and
             "172.16.0.0/12 table 1120100001" in routes, "the prefix to give way to the covering one")
    before = owners_packets()
    traffic.play([traffic.Stream(network, stock.CARRIED, FIRST, SECOND)], 100, 0.5)
    expect_owed(owners_packets() > before, False, True)
