"""Known issues of borders. Each test asserts what is owed, and is expected to fail."""
import sys
import time

import pytest

from borders import CUSTOMER, NEAR_NORTH
from known_issues import expect_owed, known_issue
from routers import wait_for
from test_bgp_tables import INTERNET, borders, leaves_by, route
from test_capture import SHARE_A_NEXT_HOP, site, way_after
from test_links_through_the_network import TUNNEL, tunnelled_link
from test_tun_device import two_hosts
from test_wrong_exits import enter_at_south
from wired_hosts import endpoint

pytestmark = pytest.mark.root
__all__ = ["borders", "site"]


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


@known_issue("one rule lets pass every BGP route that is as long as the backbone's shortest prefix")
def test_a_stopped_border_gives_none_of_the_backbones_packets_to_a_route_of_middling_length(borders):
    borders.add_prefixes("north", "20.0.0.0/8", *INTERNET)
    route(borders, "south", ["198.51.0.0/16"], "second")
    enter_at_south(borders)
    leaves_by(borders, "first")
    wait_for(lambda: "suppress_prefixlength 7 " in borders.hosts["south"].sh("ip rule show iif cust1"),
             "the rules")
    borders.routers["south"].stop()
    expect_owed(borders.send("customer", CUSTOMER[0], NEAR_NORTH[0]), {}, {"second": 40})


@known_issue("the router can neither read the tunnel's packets nor ask where it ends")
def test_an_encrypting_tunnel_carries_no_link_through_a_device_that_the_main_table_leads_to(network):
    hosts, a = tunnelled_link(network, "encrypted")
    for n, host in enumerate(hosts):
        host.sh(f"ip route del 10.{2 - n}.255.1")
    time.sleep(1)
    before = hosts[0].bytes_sent("pl0")
    time.sleep(1)
    expect_owed(hosts[0].bytes_sent("pl0") > before and a.port(2)["status"] != "down", False, True)


@known_issue("Linux judges a rule's suppress_prefixlength by the route that it has cached")
def test_a_borders_ipv6_default_route_in_the_main_table_takes_no_captured_packet(borders):
    route(borders, "edge", INTERNET, "north")
    leaves_by(borders, "first")
    host = borders.hosts["edge"]
    host.sh(SHARE_A_NEXT_HOP)
    expect_owed("spare" in {way_after(host.sh, "fd99::1", NEAR_NORTH[1]) for _ in range(5)}, False, True)


@known_issue("Linux judges a rule's suppress_prefixlength by the route that it has cached")
def test_a_hosts_ipv6_route_keeps_its_captured_packets_though_the_default_one_shares_its_next_hop(site):
    host = site.hosts[0]
    host.sh(SHARE_A_NEXT_HOP)
    wait_for(lambda: "throw fd99::/48" in host.sh("ip -6 route show table all"), "the router to read it")
    expect_owed("pl0" in {way_after(host.sh, "fd98::1", "fd99::2") for _ in range(5)}, False, True)
