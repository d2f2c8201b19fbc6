"""Known issues of borders. Each test asserts what is owed, and is expected to fail."""
import time

import pytest

from borders import CUSTOMER, NEAR_NORTH
from known_issues import expect_owed, known_issue
from test_bgp_tables import GATEWAYS, INTERNET, borders, leaves_by
from test_links_through_the_network import tunnelled_link

pytestmark = pytest.mark.root
__all__ = ["borders"]


@known_issue("Linux judges a rule's suppress_ifgroup by an IPv4 route's first next hop")
def test_a_route_may_list_an_own_exit_before_another_border(borders):
    leaves_by(borders, "second")
    borders.hosts["south"].sh(f"sysctl -qw net.ipv4.fib_multipath_hash_policy=1; ip route add {INTERNET[0]} "
                              f"nexthop via 172.16.2.2 nexthop via {GATEWAYS['north'][0]}")
    arrived = borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], patience=1)
    expect_owed(arrived == {"second": 40}, True, False)


@known_issue("the router can neither read the tunnel's packets nor ask where it ends")
def test_an_encrypting_tunnel_carries_no_link_through_a_device_that_the_main_table_leads_to(network):
    hosts, a = tunnelled_link(network, "encrypted")
    for n, host in enumerate(hosts):
        host.sh(f"ip route del 10.{2 - n}.255.1")
    time.sleep(1)
    before = hosts[0].bytes_sent("pl0")
    time.sleep(1)
    expect_owed(hosts[0].bytes_sent("pl0") > before and a.port(2)["status"] != "down", False, True)
