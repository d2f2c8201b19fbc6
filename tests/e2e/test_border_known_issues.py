"""Known issues of borders. Each test asserts what is owed, and is expected to fail."""
import sys

import pytest

from borders import CUSTOMER, NEAR_NORTH
from known_issues import expect_owed, known_issue
from routers import wait_for
from test_bgp_tables import DEFAULT, GATEWAYS, INTERNET, borders, leaves_by, route
from test_links_through_the_network import TUNNEL
from test_tun_device import two_hosts
from test_wrong_exits import enter_at_south
from wired_hosts import endpoint

pytestmark = pytest.mark.root
__all__ = ["borders"]


def add_route(borders, name, words):
    def count():
        return borders.routers[name].ask("status")["follow_table"]["routes"]

    before = count()
    borders.hosts[name].sh(f"ip route add table 102 {words}")
    wait_for(lambda: count() > before, "the route to be followed")


@known_issue("an exit with encap is not copied for the packets that skip another border's route")
def test_a_hidden_exit_may_have_an_encapsulation(borders):
    route(borders, "edge", DEFAULT, "south")
    route(borders, "south", INTERNET, "north")
    leaves_by(borders, "second")
    add_route(borders, "south", "198.51.0.0/16 encap ip id 1 dst 192.0.2.99 via 172.16.2.2")
    expect_owed(borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], patience=1), {"second": 40}, {})


@known_issue("Linux suppresses a route by its first next hop alone")
def test_a_route_may_share_its_flows_between_an_own_exit_and_another_border(borders):
    route(borders, "edge", DEFAULT, "south")
    leaves_by(borders, "second")
    borders.hosts["south"].sh("sysctl -qw net.ipv4.fib_multipath_hash_policy=1")
    add_route(borders, "south", f"{INTERNET[0]} nexthop via 172.16.2.2 nexthop via {GATEWAYS['north'][0]}")
    arrived = sum(borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], patience=1).values())
    returned = borders.routers["south"].counter("drops", "handed_back")
    assert arrived + returned == 40
    expect_owed(returned > 0, False, True)


@known_issue("routes that select by source are not followed")
def test_a_route_may_select_by_source(borders):
    route(borders, "edge", DEFAULT, "south")
    borders.hosts["edge"].sh(f"ip route add {INTERNET[1]} from {CUSTOMER[1]} via {GATEWAYS['north'][1]} "
                             "table 102")
    route(borders, "edge", INTERNET[:1], "north")
    leaves_by(borders, "first", versions=1)
    expect_owed(borders.send("customer", CUSTOMER[1], NEAR_NORTH[1]), {"first": 40}, {"second": 40})


@known_issue("the host has nothing but BGP's routes meanwhile")
def test_a_stopped_border_gives_its_upstream_none_of_the_backbones_packets(borders):
    borders.add_prefixes("north", *INTERNET)
    enter_at_south(borders)
    leaves_by(borders, "first")
    borders.routers["south"].stop()
    expect_owed(borders.send("customer", CUSTOMER[0], NEAR_NORTH[0]), {}, {"second": 40})


@known_issue("the router does not know where the tunnel ends")
def test_no_route_that_is_installed_in_the_main_table_takes_an_encrypting_tunnel(network):
    hosts, (a, b) = two_hosts(network)
    a.config |= {"capture": {"circuits": ["cust1"]}, "kernel": {"install_table": 254}}
    hosts[0].sh("ip route add 10.0.0.0/8 via 192.0.2.1")
    for port, far in zip(network.link(a, b), ("192.0.2.5", "192.0.2.4")):
        port["neighbor"] = endpoint(far)
    for n, (host, router) in enumerate(zip(hosts, (a, b))):
        own, far = f"10.{1 + n}.255.1", f"10.{2 - n}.255.1"
        host.sh(f"ip address add {own}/32 dev lo")
        host.serve(sys.executable, "-c", TUNNEL, "encrypted", own, far)
        host.sh(f"ip link set tun0 up; ip address add 192.0.2.{4 + n}/31 dev tun0")
        router.start(wrapper=host.wrapper)
    hosts[1].sh("ip route add 10.0.0.0/8 via 192.0.2.0")
    wait_for(lambda: a.route_to(b) and a.ask("status")["idle"], "the routes")
    expect_owed(hosts[0].sh("ip route get 10.2.255.1").split("dev ")[1].split()[0], "wire", "pl0")
