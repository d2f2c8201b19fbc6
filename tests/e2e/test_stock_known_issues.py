"""What boxes among stock routers still lose or send the long way. See the README's known issues."""
import os
import signal
import time

import pytest

from known_issues import expect_owed, known_issue
from routers import wait_for
from test_sentinel import sentinel_of
from test_stock_routers import FIRST, SECOND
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


@known_issue("the map has no routes of OSPFv3")
def test_an_ipv6_prefix_that_has_moved_beside_ospf_is_not_carried_to_its_old_box(make_network):
    """The route that is added stands for the one that ospf6d would write."""
    def way():
        return network.run_in(FIRST, "ip route get fd00:2::1 iif cust1").split("dev ")[1].split()[0]

    network = make_network([(4, 1, 10), (1, 3, 10), (3, 2, 10)])
    network.run_in(FIRST, "sysctl -qw net.ipv6.conf.all.disable_ipv6=0 net.ipv6.conf.all.forwarding=1")
    network.run_in(FIRST, "ip route add fd00:2::/32 via fe80::1 dev e1 protocol ospf")
    upgrade(network, FIRST, patient)
    upgrade(network, SECOND, lambda text: patient(text).replace('["172', '["fd00:2::/32", "172'))
    wait_for(lambda: way() == "pl0", "the capture")
    network.run_in(FIRST, "ip route replace fd00:2::/32 via fe80::1 dev e0 protocol ospf")
    time.sleep(2)
    expect_owed(way(), "e0", known="pl0")
