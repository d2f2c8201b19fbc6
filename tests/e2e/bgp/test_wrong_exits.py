"""No packet leaves by a shorter route because an owner restarts, a table loads or a route is not unicast."""
import concurrent.futures
import re
import subprocess
import sys
import time

import pytest

from borders import CUSTOMER, NEAR_NORTH, NEAR_SOUTH
from routers import wait_for
from test_bgp_tables import DEFAULT, GATEWAYS, INTERNET, borders, leaves_by, route
from test_capture import SHARE_A_NEXT_HOP, way_after
from test_links_through_the_network import TUNNEL
from test_tun_device import two_hosts
from wired_hosts import Host, endpoint

pytestmark = pytest.mark.root
__all__ = ["borders"]

AGGREGATES = "198.51.100.0/24", "3fff::/20"
BORDER = {"access": {"tun": "pl0", "source_check": "off"}, "capture": {"circuits": ["cust1"]},
          "kernel": {"install_table": 254}}
# Datagrams of three fragments, until its input ends. Then prints their number.
FRAGMENTS = """
import select, socket, sys
out, count = socket.socket(type=socket.SOCK_DGRAM), 0
out.bind((sys.argv[1], 0))
while not select.select([0], [], [], 0.002)[0]:
    out.sendto(bytes(3000), (sys.argv[2], 9001))
    count += 1
print(count)
"""


def add(borders, name, kind, prefixes, rest=""):
    borders.hosts[name].sh(";".join(f"ip route add {kind} {prefix} {rest}" for prefix in prefixes))


def enter_at_south(borders):
    borders.hosts["customer"].sh("ip route replace default via 172.17.2.1;"
                                 "ip route replace default via fd00:17:2::1")


def upstreams_during(borders, change):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        changing, reached = pool.submit(change), set()
        while not changing.done():
            for ends in zip(CUSTOMER, NEAR_NORTH):
                reached |= set(borders.send("customer", *ends, patience=0.01))
        changing.result()
    return reached


def wait_until_discarded(borders, destinations=NEAR_NORTH):
    for ends in zip(CUSTOMER, destinations):
        wait_for(lambda: borders.send("customer", *ends, patience=0.3) == {}, "the packets to be discarded")


def test_an_owner_that_stops_and_starts_leaves_nothing_to_another_borders_upstream(borders):
    """Its prefixes are held for a second, so a packet may leave by south only if it is away for longer."""
    def restart():
        borders.routers["north"].stop()
        time.sleep(0.2)
        borders.start("north")

    def has_north():
        return borders.routers["south"].route_to(borders.routers["north"])

    borders.add_prefixes("north", *INTERNET)
    enter_at_south(borders)
    leaves_by(borders, "first")
    wait_for(has_north, "north's routes")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        last_seen, restarting = time.monotonic(), pool.submit(restart)
        while True:
            asked, is_over = time.monotonic(), restarting.done()
            if has_north():
                last_seen = asked
                if is_over:
                    break
            for ends in zip(CUSTOMER, NEAR_NORTH):
                reached = borders.send("customer", *ends, patience=0.01)
                assert "second" not in reached or time.monotonic() > last_seen + 0.9
            assert time.monotonic() < last_seen + 30
        restarting.result()
    leaves_by(borders, "first")


def test_an_exit_that_restarts_loses_no_fragment(borders):
    """Both upstreams count, since a datagram's fragments may part at the moment when its exit changes."""
    def arrived():
        return sum(int(re.search(r"packets (\d+)", borders.hosts[name].sh("nft list table ip t"))[1])
                   for name in ("first", "second"))

    route(borders, "edge", INTERNET, "north")
    leaves_by(borders, "first")
    for name in "first", "second":
        borders.hosts[name].sh("nft 'table ip t { chain c { type filter hook prerouting priority -500;"
                               "ip protocol udp counter drop; }; }'")
    sender = borders.spawn("customer", sys.executable, "-c", FRAGMENTS, CUSTOMER[0], NEAR_NORTH[0],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    wait_for(arrived, "the first fragments")
    borders.routers["north"].stop()
    borders.start("north")
    borders.network.converge()
    sent = int(sender.communicate()[0])
    wait_for(lambda: arrived() == 3 * sent, "every fragment", 5)


def test_a_starting_border_leaks_nothing_and_converges_only_with_every_route_in(borders):
    south, count = borders.routers["south"], 100_000
    borders.add_prefixes("north", *INTERNET,
                         *(f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(count)))
    enter_at_south(borders)
    wait_for(lambda: south.ask("status")["install_table"]["routes"] == count + 6, "the routes")
    south.stop()
    borders.start("south")
    wait_for(lambda: south.ask("status")["install_table"]["routes"], "the first routes")
    assert "second" not in upstreams_during(borders, borders.network.converge)
    assert south.ask("status")["install_table"]["routes"] == count + 6
    leaves_by(borders, "first")


def test_a_black_hole_keeps_a_dead_exits_packets_from_the_borders_own_default_route(borders):
    route(borders, "edge", DEFAULT, "south")
    route(borders, "south", INTERNET, "north")
    leaves_by(borders, "second")
    add(borders, "south", "blackhole", AGGREGATES, "table 103")
    wait_until_discarded(borders)
    borders.hosts["south"].sh(";".join(f"ip route del {prefix} table 103" for prefix in AGGREGATES))
    leaves_by(borders, "second")


def test_a_throw_route_leaves_its_packets_to_the_backbone(borders):
    borders.add_prefixes("north", *AGGREGATES)
    add(borders, "edge", "throw", INTERNET)
    for prefix, gateway in zip(DEFAULT, GATEWAYS["customer"]):
        borders.hosts["edge"].sh(f"ip route add {prefix} via {gateway} table default")
    leaves_by(borders, "first")


@pytest.mark.parametrize("kind, prefixes", [("unreachable", DEFAULT), ("blackhole", AGGREGATES)])
def test_a_route_that_discards_in_the_main_table_hides_no_longer_one(borders, kind, prefixes):
    route(borders, "edge", DEFAULT, "south")
    for name, via in ("edge", "north"), ("north", "first"):
        route(borders, name, INTERNET, via)
        add(borders, name, kind, prefixes, "metric 30000000")
    leaves_by(borders, "first")
    for ends in zip(CUSTOMER, NEAR_SOUTH):
        if prefixes == DEFAULT:
            assert borders.send("customer", *ends) == {"second": 40}
        else:
            assert borders.send("customer", *ends, patience=0.3) == {}


def test_an_exit_delivers_to_a_network_of_its_main_table_inside_another_routers_prefix(borders):
    borders.add_prefixes("north", *AGGREGATES)
    route(borders, "edge", INTERNET, "south")
    add(borders, "south", "unreachable", AGGREGATES, "table 103")
    wait_until_discarded(borders)
    for prefix, gateway in zip(INTERNET, GATEWAYS["second"]):
        borders.hosts["south"].sh(f"ip route add {prefix} via {gateway}")
    leaves_by(borders, "second")


def test_an_installed_route_does_not_hide_the_advertised_table_from_delivered_packets(borders):
    borders.add_prefixes("north", *AGGREGATES)
    borders.add_prefixes("south", *INTERNET)
    route(borders, "south", DEFAULT, "second", verb="del")
    leaves_by(borders, "second")


def test_a_black_hole_behind_an_installed_route_discards_nothing(borders):
    add(borders, "edge", "blackhole", INTERNET, "metric 2000000000")
    borders.add_prefixes("north", *INTERNET)
    leaves_by(borders, "first")


def test_a_customer_that_the_main_table_routes_gets_the_routers_errors(borders):
    route(borders, "edge", DEFAULT, "north")
    borders.hosts["edge"].sh("ip route add 203.0.113.0/24 via 172.17.3.2")
    ping = f"ping -n -c1 -W1 -t2 -I {CUSTOMER[0]} {NEAR_NORTH[0]} || true"
    wait_for(lambda: "Time to live exceeded" in borders.hosts["customer"].sh(ping), "the error")


def test_no_route_that_is_installed_in_the_main_table_takes_a_links_datagrams(network):
    near, far = Host(network), Host(network)
    near.wire(far, "wire", "192.0.2.0/31", "192.0.2.1/31")
    near.sh("ip route add default via 192.0.2.1 table default")
    far.sh("ip address add 198.51.100.2/32 dev lo")
    a = network.add("a", listen=endpoint("192.0.2.0"), **BORDER)
    b = network.add("b", listen=endpoint("198.51.100.2"),
                    prefixes=["0.0.0.0/0", "198.51.0.0/16", "203.0.113.0/24"])
    for port, address in zip(network.link(a, b), ("198.51.100.2", "192.0.2.0")):
        port["neighbor"] = endpoint(address)
    a.start(wrapper=near.wrapper)
    b.start(wrapper=far.wrapper)
    wait_for(lambda: near.sh("ip route show 203.0.113.0/24"), "the routes")
    assert "dev wire" in near.sh("ip route get 198.51.100.2")
    assert "198.51.0.0/16" in near.sh("ip route show table all dev pl0")


def test_no_installed_route_takes_an_encrypting_tunnel(network):
    hosts, (a, b) = two_hosts(network)
    a.config |= BORDER
    hosts[0].sh("ip route add 10.0.0.0/8 via 192.0.2.1 table default")
    for port, far in zip(network.link(a, b), ("192.0.2.5", "192.0.2.4")):
        port["neighbor"] = endpoint(far)
    for n, (host, router) in enumerate(zip(hosts, (a, b))):
        own, far = f"10.{1 + n}.255.1", f"10.{2 - n}.255.1"
        host.sh(f"ip address add {own}/32 dev lo")
        host.serve(sys.executable, "-c", TUNNEL, "encrypted", own, far)
        host.sh(f"ip link set tun0 up; ip address add 192.0.2.{4 + n}/31 dev tun0")
        router.start(wrapper=host.wrapper)
    hosts[1].sh("ip route add 10.0.0.0/8 via 192.0.2.0")
    wait_for(lambda: hosts[0].sh("ip route show 10.2.0.0/16") and a.port(2)["status"] == "up", "the routes")
    assert "dev wire" in hosts[0].sh("ip route get 10.2.255.1")
    hosts[0].sh("ip route flush table default")
    wait_for(lambda: a.port(2)["status"] == "down", "the link to fail")


def test_an_ipv6_default_route_takes_no_packet_from_a_longer_one_whatever_linux_has_cached(borders):
    route(borders, "edge", INTERNET, "north")
    leaves_by(borders, "first")
    host = borders.hosts["edge"]
    host.sh(SHARE_A_NEXT_HOP)
    assert {way_after(host.sh, "fd99::1", NEAR_NORTH[1]) for _ in range(5)} == {"pl0"}
    assert {way_after(host.sh, "fd98::1", "fd99::2") for _ in range(5)} == {"spare"}


@pytest.mark.parametrize("order", [1, -1], ids=["own-first", "device-first"])
@pytest.mark.parametrize("version", [0, 1], ids=["ipv4", "ipv6"])
def test_a_route_may_share_its_flows_between_an_own_exit_and_another_border(borders, version, order):
    """What the backbone has brought to this border leaves by its own next hop, which no other route has."""
    def copies():
        return host.sh(f"ip -{4 + 2 * version} rule").count("iif pl0 lookup 1120100002")

    route(borders, "edge", DEFAULT, "south")
    leaves_by(borders, "second")
    host, prefix, ends = borders.hosts["south"], INTERNET[version], (CUSTOMER[version], NEAR_NORTH[version])
    add(borders, "south", "unreachable", AGGREGATES, "table 103")
    route(borders, "south", DEFAULT, "second", verb="del")
    hops = [f"nexthop via {GATEWAYS[name][version]}" for name in ("second", "north")][::order]
    host.sh("sysctl -qw net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1")
    host.sh(f"ip route add {prefix} {' '.join(hops)}")
    wait_for(copies, "the route to be followed")
    assert borders.send("customer", *ends) == {"second": 40}
    assert borders.routers["south"].counter("drops", "handed_back") == 0
    host.sh(f"ip route add blackhole {ends[1]}")
    assert borders.send("customer", *ends, patience=0.3) == {}
    host.sh(f"ip route del blackhole {ends[1]}")
    borders.routers["south"].stop()
    borders.start("south")
    wait_for(lambda: borders.send("customer", *ends, patience=0.2) == {"second": 40}, "the next life")
    host.sh(f"ip route replace {prefix} via {GATEWAYS['north'][version]}")
    wait_for(lambda: not copies(), "the copy to go")
    assert borders.send("customer", *ends, patience=0.3) == {}


def test_a_route_may_select_by_source(borders):
    def select(sources, border, station):
        add(borders, "edge", "", INTERNET[1:], f"from {sources} via {GATEWAYS[border][1]}")
        wait_for(lambda: borders.send("customer", CUSTOMER[1], NEAR_NORTH[1], patience=0.2) == {station: 40},
                 f"the packets to reach {station}")

    route(borders, "edge", DEFAULT, "south")
    leaves_by(borders, "second")
    add(borders, "edge", "", INTERNET[1:], f"from 2001:db8:d::/48 via {GATEWAYS['north'][1]}")
    assert borders.send("customer", CUSTOMER[1], NEAR_NORTH[1]) == {"second": 40}
    select("2001:db8::/32", "north", "first")
    select(CUSTOMER[1], "south", "second")


@pytest.mark.parametrize("end", ["stop", "kill"])
@pytest.mark.parametrize("prefixes", [INTERNET, (f"{NEAR_NORTH[0]}/32", f"{NEAR_NORTH[1]}/128")],
                         ids=["networks", "addresses"])
def test_a_stopped_border_gives_its_upstream_none_of_the_backbones_packets(borders, end, prefixes):
    borders.add_prefixes("north", "20.0.0.0/8", *prefixes)
    route(borders, "south", ["198.51.0.0/16", "3fff::/20"], "second")
    enter_at_south(borders)
    leaves_by(borders, "first")
    getattr(borders.routers["south"], end)()
    assert not upstreams_during(borders, lambda: wait_for(
        lambda: all("/" in prefix for prefix, _ in borders.installed("south")), "the fences"))
    for source, backbones, upstreams in zip(CUSTOMER, NEAR_NORTH, NEAR_SOUTH):
        assert borders.send("customer", source, backbones, patience=0.3) == {}
        assert borders.send("customer", source, upstreams) == {"second": 40}
    route(borders, "south", prefixes, "second", metric=1)
    leaves_by(borders, "second")


def test_a_border_that_starts_again_refuses_no_prefix_that_has_left_the_backbone(borders):
    borders.add_prefixes("north", *INTERNET)
    enter_at_south(borders)
    leaves_by(borders, "first")
    borders.routers["south"].stop()
    borders.edit("north", '", "'.join(["", *INTERNET]), "")
    borders.routers["north"].run("reload")
    borders.start("south")
    leaves_by(borders, "second")


@pytest.mark.parametrize("own, far, roamer, aggregate", [
    ("192.0.2.0/31", "192.0.2.1/31", "198.51.100.2", "198.51.0.0/16"),
    ("fd00:1::/127", "fd00:1::1/127", "3fff:1::2", "3fff::/20")], ids=["ipv4", "ipv6"])
def test_no_route_that_is_installed_in_the_main_table_takes_a_roaming_link(network, own, far, roamer,
                                                                           aggregate):
    hosts, fixed = (Host(network), Host(network)), own.split("/")[0]
    hosts[0].wire(hosts[1], "wire", own, far)
    hosts[0].sh(f"ip route add default via {far.split('/')[0]} table default")
    hosts[1].sh(f"ip address add {roamer} dev lo; ip address add fe80::2/64 dev wire")
    a = network.add("a", listen=endpoint(fixed), **BORDER | {"capture": {"host_addresses": [fixed]}})
    b = network.add("b", listen=endpoint(roamer), prefixes=[aggregate])
    ports = network.link(a, b)
    ports[0].update(neighbor="any", neighbor_id=b.number)
    ports[1]["neighbor"] = endpoint(fixed)
    for host, router in zip(hosts, (a, b)):
        router.start(wrapper=host.wrapper)
    wait_for(lambda: all(way in hosts[0].sh(f"ip route get {roamer} from {fixed} mark {mark}")
                         for way, mark in [("dev pl0", 0), ("dev wire", 0x20), ("dev pl0", 0)]), "the routes")
    time.sleep(1.5)
    assert a.port(1)["status"] == "up" and a.port(1)["counters"]["times_down"] == 0
