"""`install_table` and `follow_table`, with routes written by hand, so that no BGP daemon mends anything."""
import pytest

from borders import CUSTOMER, NEAR_NORTH, Borders
from routers import wait_for

pytestmark = pytest.mark.root

GATEWAYS = {"north": ("10.255.0.1 dev pl0 onlink", "fd00:255::1 dev pl0 onlink"),
            "south": ("10.255.0.2 dev pl0 onlink", "fd00:255::2 dev pl0 onlink"),
            "edge": ("10.255.0.3 dev pl0 onlink", "fd00:255::3 dev pl0 onlink"),
            "first": ("172.16.1.2", "fd00:16:1::2"), "second": ("172.16.2.2", "fd00:16:2::2"),
            "customer": ("172.17.3.2", "fd00:17:3::2")}
DEFAULT, INTERNET = ("0.0.0.0/0", "::/0"), ("198.51.100.0/25", "3fff:1::/32")
CUSTOMERS = ("203.0.113.0/24", "2001:db8:c::/48")


def route(borders, name, prefixes, via, verb="replace", metric=32):
    borders.hosts[name].sh(";".join(f"ip route {verb} {prefix} via {gateway} table 102 metric {metric}"
                                    for prefix, gateway in zip(prefixes, GATEWAYS[via])))


def leaves_by(borders, *upstreams, versions=2):
    borders.wait_for_delivery("customer", CUSTOMER[:versions], NEAR_NORTH, *upstreams)


@pytest.fixture
def borders(network):
    made = Borders(network)
    for name, net, number in ("first", 16, 1), ("second", 16, 2), ("customer", 17, 3):
        made.hosts[name].sh(f"ip route add default via 172.{net}.{number}.1;"
                            f"ip route add default via fd00:{net}:{number}::1")
    route(made, "north", DEFAULT, "first")
    route(made, "south", DEFAULT, "second")
    return made


def wait_for_metrics(borders, north, south, table=101):
    """In edge's table, and no other route of a router's."""
    wanted = sorted((address, metric) for number, metric in enumerate([north, south], 1) if metric
                    for address in (f"10.255.0.{number}", f"fd00:255::{number}"))
    wait_for(lambda: wanted == sorted((each["dst"], each["metric"]) for each in borders.routes("edge", table)
                                      if each.get("protocol") == "112" and each["dev"] == "pl0"), wanted)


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
    for change in "ip route flush table 101", "ip link set pl0 down; ip link set pl0 up":
        borders.hosts["edge"].sh(change)
        wait_for_metrics(borders, 20, 4_000_015)
    wait_for(lambda: "101, with 4 routes" in borders.routers["edge"].run("show", "status").stdout, "status")


def test_stale_routes_go_and_nobody_elses_are_touched(borders):
    edge = borders.routers["edge"]
    wait_for_metrics(borders, 20, 10)
    borders.hosts["edge"].sh("ip route add 10.255.0.1 dev pl0 table 101 metric 7;"
                             "ip route append 10.255.0.1 dev cust1 table 101 metric 20;"
                             "ip route append fd00:255::1 via fd00:17:3::2 table 101 metric 20;"
                             "ip route add 10.9.0.0/16 dev cust1 table 101 protocol 112")
    edge.kill()
    borders.set_norths_links("down")
    borders.start("edge")
    wait_for_metrics(borders, None, 10)
    edge.kill()
    borders.edit("edge", "= 101", "= 103")
    borders.start("edge")
    wait_for_metrics(borders, None, None)
    wait_for_metrics(borders, None, 10, table=103)
    borders.edit("edge", "= 103", "= 101")
    edge.run("reload")
    wait_for_metrics(borders, None, None, table=103)
    wait_for_metrics(borders, None, 10)
    edge.stop()
    assert [(each["dst"], each["dev"]) for each in borders.routes("edge", 101)] == [
        ("10.9.0.0/16", "cust1"), ("10.255.0.1", "pl0"), ("10.255.0.1", "cust1"), ("fd00:255::1", "cust1")]


@pytest.mark.parametrize("other", [INTERNET, DEFAULT])
def test_a_failed_exits_packets_take_the_other_route_though_no_table_changes(borders, other):
    for name, backup in ("edge", "south"), ("south", "second"):
        route(borders, name, INTERNET, "north")
        route(borders, name, other, backup, metric=40)
    leaves_by(borders, "first")
    borders.set_norths_links("down")
    leaves_by(borders, "second")
    assert {(each["next_hop"], each["state"]) for each in borders.routers["edge"].json("show", "exits")} == {
        ("10.255.0.1", "unreachable"), ("fd00:255::1", "unreachable"),
        ("10.255.0.2", "up"), ("fd00:255::2", "up")}
    borders.hosts["customer"].sh("ip route replace default via 172.17.2.1;"
                                 "ip route replace default via fd00:17:2::1")
    leaves_by(borders, "second")
    borders.set_norths_links("up")
    leaves_by(borders, "first")


def test_borders_whose_tables_disagree_send_nothing_back(borders):
    for name, via in ("edge", "north"), ("north", "south"), ("south", "north"):
        route(borders, name, INTERNET, via)
    leaves_by(borders, "first")
    route(borders, "north", DEFAULT, "first", verb="del")
    wait_for(lambda: not borders.routes("north", 200001), "north's copy of its exit to go")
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
    borders.edit("north", 'source_check = "off"', "")
    borders.routers["north"].run("reload")
    borders.hosts["customer"].sh("ip route replace default via 172.17.2.1")
    leaves_by(borders, "first")
    borders.transfer_by_tcp()
    ping = f"ping -n -c1 -W5 -t2 -I {CUSTOMER[0]} {NEAR_NORTH[0]} || true"
    assert "Time to live exceeded" in borders.hosts["customer"].sh(ping)


def test_next_hop_objects_multipath_and_ipv6_gateways_are_followed(borders):
    edge = borders.hosts["edge"]
    north, south = GATEWAYS["north"], GATEWAYS["south"]
    for prefix, one, other in zip(DEFAULT, north, south):
        edge.sh(f"ip route add {prefix} table 102 nexthop via {one} nexthop via {other}")
    leaves_by(borders, "first", "second")
    edge.sh(f"ip route replace 0.0.0.0/0 table 102 via inet6 {south[1]};"
            f"ip route del ::/0 table 102 via {north[1]}")
    leaves_by(borders, "second")
    edge.sh(f"sysctl -qw net.ipv4.nexthop_compat_mode=0; ip nexthop add id 1 via {north[0]};"
            f"ip nexthop add id 2 via {south[1]}; ip nexthop add id 3 group 1/2;"
            f"ip route add {INTERNET[0]} nhid 3 table 102")
    leaves_by(borders, "first", "second", versions=1)
    for change, upstream in [("del id 2", "first"), (f"replace id 1 via {south[0]}", "second"),
                             (f"replace id 1 via {north[0]}", "first"), ("del id 1", "second")]:
        edge.sh(f"ip nexthop {change}")
        leaves_by(borders, upstream, versions=1)


def test_a_hidden_exit_is_copied_with_all_its_next_hops(borders):
    borders.hosts["south"].sh("ip route add 198.51.0.0/16 table 102 nexthop via inet6 fd00:16:2::2 weight 3 "
                              "nexthop via 172.17.2.2; ip route add 198.52.0.0/16 table 102 via 172.17.2.2")
    route(borders, "south", INTERNET[:1], "north")
    wait_for(lambda: len(borders.routes("south", 200002)) == 2, "the copies")
    default, shared = borders.routes("south", 200002)
    assert (default["gateway"], shared["dst"]) == ("172.16.2.2", "198.51.0.0/16")
    assert [(hop["dev"], hop["weight"]) for hop in shared["nexthops"]] == [("upstream1", 3), ("cust1", 1)]
    borders.hosts["second"].sh("ip link set south down")
    wait_for(lambda: [each.get("gateway") for each in borders.routes("south", 200002)] == ["172.17.2.2"],
             "only the working exit to be left")


def test_a_reload_changes_the_followed_table_or_ends_following(borders):
    edge, host = borders.routers["edge"], borders.hosts["edge"]
    route(borders, "edge", INTERNET, "north")
    host.sh(f"ip route add default via {GATEWAYS['south'][0]} table 104")
    leaves_by(borders, "first")
    borders.edit("edge", "= 102", "= 104")
    edge.run("reload")
    leaves_by(borders, "second", versions=1)
    assert edge.run("show", "exits").stdout.split()[-5:] == ["10.255.0.2", "south", "up", "10", "1"]
    borders.edit("edge", "follow_table = 104", "")
    edge.run("reload")
    wait_for(lambda: not edge.ask("exits") and not {"104", "pl0"} & set(host.sh("ip rule").split()),
             "the exits and the rules to go")
    assert borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], patience=0.3) == {}
