"""What boxes among stock routers still lose or send the long way. See the README's known issues."""
import os
import signal
import time

import pytest

from known_issues import expect_owed, known_issue
from test_sentinel import sentinel_of
from test_stock_routers import FIRST
from test_stock_upgrades import make_network, start, way_of_customers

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
