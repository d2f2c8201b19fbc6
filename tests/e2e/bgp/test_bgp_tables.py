"""Borders with routes written by hand, so that no BGP daemon mends anything."""
import json

import pytest

from borders import CUSTOMER, NEAR_NORTH, NEAR_SOUTH, SPEAKERS, Borders
from routers import wait_for

pytestmark = pytest.mark.root

GATEWAYS = {"north": ("240.112.0.1 dev pl0 onlink", "fe80::112:1 dev pl0 onlink"),
            "south": ("240.112.0.2 dev pl0 onlink", "fe80::112:2 dev pl0 onlink"),
            "edge": ("240.112.0.3 dev pl0 onlink", "fe80::112:3 dev pl0 onlink"),
            "first": ("172.16.1.2", "fd00:16:1::2"), "second": ("172.16.2.2", "fd00:16:2::2"),
            "customer": ("172.17.3.2", "fd00:17:3::2")}
DEFAULT, INTERNET = ("0.0.0.0/0", "::/0"), ("198.51.100.0/25", "3fff:1::/32")
CUSTOMERS = ("203.0.113.0/24", "2001:db8:c::/48")
BEHIND_THE_BACKBONE = 20_000_000


def route(borders, name, prefixes, via, verb="replace", metric=BEHIND_THE_BACKBONE):
    borders.hosts[name].sh(";".join(f"ip route {verb} {prefix} via {gateway} metric {metric}"
                                    for prefix, gateway in zip(prefixes, GATEWAYS[via])))


def leaves_by(borders, *upstreams, versions=2):
    borders.wait_for_delivery("customer", CUSTOMER[:versions], NEAR_NORTH, *upstreams)


@pytest.fixture
def borders(network):
    return with_upstreams(Borders(network))


def wait_for_exits(borders, *names):
    def exits(router):
        return sorted(each["router"]["name"] for each in router.json("show", "exits"))

    for name in {*SPEAKERS} - {*names}:
        wait_for(lambda: exits(borders.routers[name]) == sorted(2 * names), "the flooded default routes")


def with_upstreams(made):
    for name, net, number in ("first", 16, 1), ("second", 16, 2), ("customer", 17, 3):
        made.hosts[name].sh(f"ip route add default via 172.{net}.{number}.1;"
                            f"ip route add default via fd00:{net}:{number}::1")
    for name, upstream in ("north", "first"), ("south", "second"):
        route(made, name, DEFAULT, upstream)
        for gateway in GATEWAYS[upstream]:
            made.hosts[name].sh(f"ip route add default via {gateway} table 103")
    wait_for_exits(made, "north", "south")
    return made


def wait_for_metrics(borders, north, south):
    """In edge's table, and no other route of a router's."""
    wanted = sorted((address, metric) for number, metric in enumerate([north, south], 1) if metric
                    for address in (f"10.255.0.{number}", f"fd00:255::{number}"))
    wait_for(lambda: borders.installed("edge") == wanted, wanted)


def test_installed_routes_follow_costs_drains_and_failures(borders):
    wait_for_metrics(borders, 20, 10)
    borders.routers["edge"].run("cost", "--neighbor", "south", 15)
    wait_for_metrics(borders, 20, 15)
    borders.routers["south"].run("drain", "--prefixes")
    wait_for_metrics(borders, 20, 4_000_015)
    borders.set_norths_links("down")
    wait_for_metrics(borders, None, 4_000_015)
    borders.set_norths_links("up")
    wait_for_metrics(borders, 20, 4_000_015)
    for change in "ip route flush protocol 112", "ip link set pl0 down; ip link set pl0 up":
        borders.hosts["edge"].sh(change)
        route(borders, "edge", INTERNET, "north")
        wait_for_metrics(borders, 20, 4_000_015)
        leaves_by(borders, "first")
    wait_for(lambda: "254, with 6 routes" in borders.routers["edge"].run("show", "status").stdout, "status")


def test_stale_routes_go_and_nobody_elses_are_touched(borders):
    edge = borders.routers["edge"]
    wait_for_metrics(borders, 20, 10)
    borders.hosts["edge"].sh("ip route add 10.255.0.1 dev pl0 metric 7;"
                             "ip route append 10.255.0.1 dev cust1 metric 20;"
                             "ip route add fd00:255::1 via fd00:17:3::2 metric 19;"
                             "ip route add 10.9.0.0/16 dev cust1 protocol 112;"
                             "ip route add unreachable 10.8.0.1 protocol 112")
    edge.kill()
    borders.set_norths_links("down")
    borders.start("edge")
    wait_for(lambda: {"10.255.0.2", "fd00:255::2", "10.9.0.0/16", "10.8.0.1", "default"} ==
             {each["dst"] for each in borders.routes("edge") if each.get("protocol") == "112"},
             "north's routes to go")
    edge.stop()
    wait_for(lambda: not borders.installed("edge"), "the withdrawal")
    assert [(each["dst"], each.get("dev")) for each in borders.routes("edge")
            if each["dst"] in ("10.8.0.1", "10.9.0.0/16", "10.255.0.1", "fd00:255::1")] == [
        ("10.8.0.1", None), ("10.9.0.0/16", "cust1"), ("10.255.0.1", "pl0"), ("10.255.0.1", "cust1"),
        ("fd00:255::1", "cust1")]


def test_a_route_takes_the_next_metric_where_another_program_holds_its_own(borders):
    """FRR writes every route with 20, and withdraws it only on seeing a better one."""
    borders.hosts["edge"].sh(";".join(f"ip route add blackhole {prefix} metric 20" for prefix in INTERNET))
    borders.add_prefixes("north", *INTERNET)
    wait_for(lambda: {(prefix, 21) for prefix in INTERNET} <= set(borders.installed("edge")), "the routes")
    assert borders.routers["edge"].ask("status")["routes_refused"] == 0


def test_gateways_and_the_devices_address_return_when_they_are_changed(borders):
    route(borders, "edge", INTERNET, "north")
    for change in ("ip neighbour flush dev pl0 nud permanent", "ip link set pl0 address 02:00:00:00:00:01",
                   "ip link set pl0 arp on group 7",
                   "ip neighbour replace 240.112.0.1 dev pl0 lladdr 02:70:00:00:00:02"):
        borders.hosts["edge"].sh(change)
        leaves_by(borders, "first")
    assert "NOARP" in borders.hosts["edge"].sh("ip link show pl0")


@pytest.mark.parametrize("other", [INTERNET, DEFAULT])
def test_a_failed_exits_packets_take_the_other_route_though_no_table_changes(borders, other):
    for name, backup in ("edge", "south"), ("south", "second"):
        route(borders, name, INTERNET, "north")
        route(borders, name, other, backup, metric=BEHIND_THE_BACKBONE + 1)
    leaves_by(borders, "first")
    borders.set_norths_links("down")
    leaves_by(borders, "second")
    assert {(each["next_hop"], each["state"]) for each in borders.routers["edge"].json("show", "exits")} == {
        ("240.112.0.1", "unreachable"), ("fe80::112:1", "unreachable"),
        ("240.112.0.2", "up"), ("fe80::112:2", "up")}
    borders.hosts["customer"].sh("ip route replace default via 172.17.2.1;"
                                 "ip route replace default via fd00:17:2::1")
    leaves_by(borders, "second")
    borders.set_norths_links("up")
    leaves_by(borders, "first")


def test_borders_whose_tables_disagree_send_nothing_back(borders):
    for name, via in ("edge", "north"), ("north", "south"), ("south", "north"):
        route(borders, name, INTERNET, via)
    route(borders, "north", CUSTOMERS, "edge")
    leaves_by(borders, "first")
    route(borders, "north", DEFAULT, "first", verb="del")
    borders.hosts["north"].sh("ip route del default table 103; ip -6 route del default table 103")
    for ends in zip(CUSTOMER, NEAR_NORTH):
        assert borders.send("customer", *ends, patience=0.3) == {}
    assert borders.routers["south"].counter("data", "delivered") == 0
    assert borders.routers["north"].counter("drops", "handed_back") == 0


def test_asymmetric_tcp_passes_a_loose_reverse_path_filter_and_the_default_source_check(borders):
    for name, prefixes, via in [("edge", INTERNET, "north"), ("edge", CUSTOMERS, "customer"),
                                ("south", INTERNET, "north"), ("south", CUSTOMERS, "edge"),
                                ("north", CUSTOMERS, "edge")]:
        route(borders, name, prefixes, via)
        borders.hosts[name].sh("sysctl -qw net.ipv4.conf.all.rp_filter=2")
    route(borders, "south", DEFAULT, "second", verb="del")
    borders.hosts["south"].sh("ip route flush table 103")
    borders.edit("north", 'source_check = "off"', "")
    borders.routers["north"].run("reload")
    borders.hosts["customer"].sh("ip route replace default via 172.17.2.1")
    leaves_by(borders, "first")
    borders.transfer_by_tcp()
    ping = f"ping -n -c1 -W5 -t2 -I {CUSTOMER[0]} {NEAR_NORTH[0]} || true"
    assert "Time to live exceeded" in borders.hosts["customer"].sh(ping)


def test_the_default_source_check_admits_only_what_the_host_routes_to_a_circuit(borders):
    def arrives(sources):
        return [borders.send("customer", *ends, patience=0.5) for ends in zip(sources, NEAR_NORTH)]

    edge, strangers = borders.hosts["edge"], ("198.18.0.1", "2001:db8:d::1")
    edge.sh("nft delete table inet sources")
    borders.hosts["customer"].sh(";".join(f"ip address add {address} dev lo" for address in strangers))
    route(borders, "edge", INTERNET, "north")
    route(borders, "edge", CUSTOMERS, "customer")
    borders.wait_for_delivery("customer", strangers, NEAR_NORTH, "first")
    borders.edit("edge", 'source_check = "off"', "")
    borders.routers["edge"].run("reload")
    wait_for(lambda: arrives(strangers) == [{}, {}], "the reload")
    leaves_by(borders, "first")
    for prefix, gateway in zip(DEFAULT, GATEWAYS["customer"]):
        edge.sh(f"ip route add {prefix} via {gateway} table default")
    route(borders, "edge", ("198.18.0.0/24", "2001:db8:d::/48"), "south")
    assert arrives(strangers) == [{}, {}]
    route(borders, "edge", CUSTOMERS, "customer", verb="del")
    wait_for(lambda: arrives(CUSTOMER) == [{}, {}], "a withdrawn customer to be refused")
    wait_for(lambda: borders.routers["edge"].counter("drops", "foreign_source") >= 240, "each to be counted")


def test_next_hop_objects_multipath_and_ipv6_gateways_are_followed(borders):
    edge = borders.hosts["edge"]
    edge.sh("sysctl -qw net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1")
    north, south = GATEWAYS["north"], GATEWAYS["south"]
    for prefix, one, other in zip(DEFAULT, north, south):
        edge.sh(f"ip route add {prefix} nexthop via {one} nexthop via {other}")
    leaves_by(borders, "first", "second")
    edge.sh(f"ip route replace 0.0.0.0/0 via inet6 {south[1]};"
            f"ip route del ::/0 via {north[1]}")
    leaves_by(borders, "second")
    edge.sh(f"sysctl -qw net.ipv4.nexthop_compat_mode=0; ip nexthop add id 1 via {north[0]};"
            f"ip nexthop add id 2 via {south[1]}; ip nexthop add id 3 group 1/2;"
            f"ip route add {INTERNET[0]} nhid 3")
    leaves_by(borders, "first", "second", versions=1)
    for change, upstream in [("del id 2", "first"), (f"replace id 1 via {south[0]}", "second"),
                             (f"replace id 1 via {north[0]}", "first"), ("del id 1", "second")]:
        edge.sh(f"ip nexthop {change}")
        leaves_by(borders, upstream, versions=1)


def test_show_paths_answers_with_the_exit_that_linux_chooses(borders):
    def exit_of(name, address):
        return borders.routers[name].json("show", "paths", address)["destination"]["name"]

    route(borders, "edge", INTERNET, "north")
    for near_north, near_south in zip(NEAR_NORTH, NEAR_SOUTH):
        assert (exit_of("edge", near_north), exit_of("edge", near_south)) == ("north", "south")


@pytest.mark.parametrize("destination", NEAR_NORTH)
def test_several_workers_share_a_borders_long_frames(network, destination):
    """Left to itself, TCP makes frames of only two segments on a slow host."""
    borders = with_upstreams(Borders(network, workers=2))
    route(borders, "edge", INTERNET, "north")
    route(borders, "edge", CUSTOMERS, "customer")
    route(borders, "north", CUSTOMERS, "edge")
    leaves_by(borders, "first")
    borders.hosts["first"].serve("iperf3", "--server", "--forceflush")
    borders.hosts["customer"].sh("sysctl -qw net.ipv4.tcp_min_tso_segs=16")
    borders.hosts["customer"].sh(f"timeout 30 iperf3 -c {destination} --bind {CUSTOMER[':' in destination]} "
                                 "--bytes 40M --parallel 16 --congestion reno")
    for name, way in ("edge", "tx"), ("north", "rx"):
        counts = json.loads(borders.hosts[name].sh("ip -json -stats link show pl0"))[0]["stats64"][way]
        assert counts["bytes"] / counts["packets"] > 3000
        assert borders.routers[name].counter("io", "tun_malformed") == 0
        assert borders.routers[name].counter("io", "tun_coalescing_refused") == 0
        assert "only one worker" not in borders.routers[name].log()
