"""What boxes among stock routers still lose or send the long way. See the README's known issues."""
import json
import signal
import time

import pytest

from known_issues import expect_owed, known_issue
from routers import wait_for
from test_stock_routers import FIRST, SECOND, is_carried, stock
from test_stock_upgrades import make_network, upgrade  # noqa: F401

pytestmark = pytest.mark.root


def patient(text):
    """A false alarm on a busy host would hand the traffic to the IGP, and so hide the fault."""
    return text + "[timers]\nsuspect_ms = 2000\ndead_ms = 4000\n"


@pytest.fixture
def start(make_network):  # noqa: F811
    def start_with_two_boxes(links):
        network = make_network(links)
        for router in FIRST, SECOND:
            upgrade(network, router, patient)
        network.await_igp()
        wait_for(lambda: is_carried(network), "the capture")
        return network
    return start_with_two_boxes


def way_of_customers(network, to=SECOND):
    far, near = (stock.customer_address(stock.CARRIED, router) for router in (to, FIRST))
    question = f"ip -j route get {far} from {near} iif cust1"
    return json.loads(network.run_in(FIRST, question))[0]["dev"]


@known_issue("only the firewall's table tells the kernel that a frozen router has stopped")
def test_a_firewalls_reload_leaves_a_frozen_boxs_traffic_with_the_igp(start):
    network = start([(1, 3, 10), (3, 2, 10)])
    network.plantainds[FIRST].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    network.run_in(FIRST, "nft flush ruleset")
    time.sleep(1)
    assert network.run_in(FIRST, "nft list tables") == ""
    expect_owed(way_of_customers(network), "e0", known="pl0")


@known_issue("the map has no external routes")
def test_a_prefix_that_has_moved_to_an_external_route_is_not_carried_to_its_old_box(start):
    network = start([(4, 1, 10), (1, 3, 10), (3, 2, 10)])
    prefix = f"{stock.customer_address(stock.CARRIED, SECOND, 0)}/28"
    network.run_in(3, f"ip route add {prefix} dev cust1 metric 100")
    network.frrs[3].configure("router ospf", "redistribute kernel")
    network.run_in(SECOND, "ip link set cust1 down")
    wait_for(lambda: "dev e0" in network.run_in(FIRST, f"ip route show {prefix}"), "the IGP to move it")
    time.sleep(2)
    expect_owed(way_of_customers(network), "e0", known="pl0")
