"""No packet leaves by a shorter route because an owner restarts, a table loads or a route is not unicast."""
import concurrent.futures
import time

import pytest

from borders import CUSTOMER, NEAR_NORTH, NEAR_SOUTH
from routers import wait_for
from test_bgp_tables import DEFAULT, GATEWAYS, INTERNET, borders, leaves_by, route
from wired_hosts import Host, endpoint

pytestmark = pytest.mark.root
__all__ = ["borders"]

AGGREGATES = "198.51.100.0/24", "3fff::/20"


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
        return borders.routers["south"].ask("status")["install_table"]["routes"] == 6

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


def test_a_starting_border_leaks_nothing_and_converges_only_with_every_route_in(borders):
    south, count = borders.routers["south"], 100_000
    borders.add_prefixes("north", *INTERNET,
                         *(f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(count)))
    enter_at_south(borders)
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
    add(borders, "south", "blackhole", AGGREGATES, "table 102")
    wait_until_discarded(borders)
    borders.hosts["south"].sh(";".join(f"ip route del {prefix} table 102" for prefix in AGGREGATES))
    leaves_by(borders, "second")


def test_a_throw_route_leaves_its_packets_to_the_backbone(borders):
    borders.add_prefixes("north", *AGGREGATES)
    add(borders, "edge", "throw", INTERNET, "table 102")
    wait_for(lambda: [(each["state"], each["prefixes"]) for each in borders.routers["edge"].ask("exits")]
             == [("throw", 2)], "the routes")
    leaves_by(borders, "first")


@pytest.mark.parametrize("kind, prefixes", [("unreachable", DEFAULT), ("blackhole", AGGREGATES)])
def test_a_route_that_discards_in_the_main_table_hides_no_longer_one(borders, kind, prefixes):
    route(borders, "edge", DEFAULT, "south")
    for name, via in ("edge", "north"), ("north", "first"):
        route(borders, name, INTERNET, via)
        add(borders, name, kind, prefixes)
    leaves_by(borders, "first")
    for ends in zip(CUSTOMER, NEAR_SOUTH):
        if prefixes == DEFAULT:
            assert borders.send("customer", *ends) == {"second": 40}
        else:
            assert borders.send("customer", *ends, patience=0.3) == {}


def test_an_exit_delivers_to_a_network_of_its_main_table_inside_another_routers_prefix(borders):
    borders.add_prefixes("north", *AGGREGATES)
    route(borders, "edge", INTERNET, "south")
    wait_until_discarded(borders)
    for prefix, gateway in zip(INTERNET, GATEWAYS["second"]):
        borders.hosts["south"].sh(f"ip route add {prefix} via {gateway}")
    leaves_by(borders, "second")


@pytest.mark.parametrize("hosts_own", [DEFAULT, ("198.0.0.0/8", "3f00::/8")], ids=["default", "network"])
def test_a_route_that_is_installed_in_the_main_table_hides_none_from_delivered_packets(borders, hosts_own):
    borders.edit("south", "= 101", "= 254")
    borders.add_prefixes("north", *AGGREGATES)
    borders.add_prefixes("south", *INTERNET)
    route(borders, "south", DEFAULT, "second", verb="del")
    for prefix, gateway in zip(hosts_own, GATEWAYS["second"]):
        borders.hosts["south"].sh(f"ip route add {prefix} via {gateway}")
    leaves_by(borders, "second")


def test_a_black_hole_behind_an_installed_route_discards_nothing(borders):
    add(borders, "edge", "blackhole", INTERNET, "metric 2000000000")
    borders.add_prefixes("north", *INTERNET)
    wait_until_discarded(borders)
    borders.edit("edge", "= 101", "= 254")
    borders.routers["edge"].run("reload")
    leaves_by(borders, "first")


def test_a_customer_that_the_main_table_routes_gets_the_routers_errors(borders):
    route(borders, "edge", DEFAULT, "north")
    borders.hosts["edge"].sh("ip route add 203.0.113.0/24 via 172.17.3.2")
    ping = f"ping -n -c1 -W1 -t2 -I {CUSTOMER[0]} {NEAR_NORTH[0]} || true"
    wait_for(lambda: "Time to live exceeded" in borders.hosts["customer"].sh(ping), "the error")


def test_no_route_that_is_installed_in_the_main_table_takes_a_links_datagrams(network):
    near, far = Host(network), Host(network)
    near.wire(far, "wire", "192.0.2.0/31", "192.0.2.1/31")
    near.sh("ip route add default via 192.0.2.1 metric 100000")
    far.sh("ip address add 198.51.100.2/32 dev lo")
    a = network.add("a", listen=endpoint("192.0.2.0"), access={"tun": "pl0"}, capture={"circuits": ["cust1"]},
                    kernel={"install_table": 254, "follow_table": 102})
    b = network.add("b", listen=endpoint("198.51.100.2"),
                    prefixes=["0.0.0.0/0", "198.51.0.0/16", "203.0.113.0/24"])
    for port, address in zip(network.link(a, b), ("198.51.100.2", "192.0.2.0")):
        port["neighbor"] = endpoint(address)
    a.start(wrapper=near.wrapper)
    b.start(wrapper=far.wrapper)
    wait_for(lambda: near.sh("ip route show 203.0.113.0/24"), "the routes")
    assert "dev wire" in near.sh("ip route get 198.51.100.2")
    assert "198.51.0.0/16" in near.sh("ip route show table all dev pl0")


def add_route(borders, name, words):
    def count():
        return borders.routers[name].ask("status")["follow_table"]["routes"]

    before = count()
    borders.hosts[name].sh(f"ip route add table 102 {words}")
    wait_for(lambda: count() > before, "the route to be followed")


def test_a_hidden_exit_may_have_an_encapsulation(borders):
    route(borders, "edge", DEFAULT, "south")
    route(borders, "south", INTERNET, "north")
    leaves_by(borders, "second")
    add_route(borders, "south", "198.51.0.0/16 encap ip id 1 dst 192.0.2.99 via 172.16.2.2")
    assert borders.send("customer", CUSTOMER[0], NEAR_NORTH[0]) == {"second": 40}
    assert "dst 192.0.2.99" in borders.hosts["south"].sh(
        f"ip route get fibmatch {NEAR_NORTH[0]} from {CUSTOMER[0]} iif pl0")


def test_a_route_may_share_its_flows_between_an_own_exit_and_another_border(borders):
    """What the backbone has brought to this border leaves by its own next hop."""
    route(borders, "edge", DEFAULT, "south")
    leaves_by(borders, "second")
    borders.hosts["south"].sh("sysctl -qw net.ipv4.fib_multipath_hash_policy=1")
    add_route(borders, "south", f"{INTERNET[0]} nexthop via 172.16.2.2 nexthop via {GATEWAYS['north'][0]}")
    assert borders.send("customer", CUSTOMER[0], NEAR_NORTH[0]) == {"second": 40}
    assert borders.routers["south"].counter("drops", "handed_back") == 0
    add_route(borders, "south", f"blackhole {NEAR_NORTH[0]}")
    assert borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], patience=0.3) == {}


def test_a_route_may_select_by_source(borders):
    def select(sources, border, station):
        add(borders, "edge", "", INTERNET[1:], f"from {sources} via {GATEWAYS[border][1]} table 102")
        wait_for(lambda: borders.send("customer", CUSTOMER[1], NEAR_NORTH[1], patience=0.2) == {station: 40},
                 f"the packets to reach {station}")

    route(borders, "edge", DEFAULT, "south")
    leaves_by(borders, "second")
    add_route(borders, "edge", f"{INTERNET[1]} from 2001:db8:d::/48 via {GATEWAYS['north'][1]}")
    assert borders.send("customer", CUSTOMER[1], NEAR_NORTH[1]) == {"second": 40}
    select("2001:db8::/32", "north", "first")
    select(CUSTOMER[1], "south", "second")


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_stopped_border_gives_its_upstream_none_of_the_backbones_packets(borders, end):
    borders.add_prefixes("north", *INTERNET)
    enter_at_south(borders)
    leaves_by(borders, "first")
    for version, prefix in zip((4, 6), INTERNET):
        rule = f"lookup 102 suppress_prefixlength {int(prefix.split('/')[1]) - 1} "
        wait_for(lambda: rule in borders.hosts["south"].sh(
            f"ip -{version} rule show iif cust1 table 102").splitlines()[0], "the rules")
    getattr(borders.routers["south"], end)()
    for source, backbones, upstreams in zip(CUSTOMER, NEAR_NORTH, NEAR_SOUTH):
        assert borders.send("customer", source, backbones, patience=0.3) == {}
        assert borders.send("customer", source, upstreams) == {"second": 40}
    route(borders, "south", INTERNET, "second")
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


def test_a_reload_that_ends_install_table_leaks_nothing(borders):
    def reload():
        borders.edit("south", "install_table = 101", "")
        borders.routers["south"].run("reload")
        wait_for(lambda: not borders.routes("south", 101) + borders.routes("south", 1120500002), "no routes")

    borders.add_prefixes("north", *INTERNET)
    enter_at_south(borders)
    leaves_by(borders, "first")
    assert upstreams_during(borders, reload) == {"first"}


def test_a_hidden_exit_may_select_by_source(borders):
    def copies():
        return borders.hosts["south"].sh("ip -6 route show table 200002")

    route(borders, "edge", DEFAULT, "south")
    route(borders, "south", INTERNET, "north")
    leaves_by(borders, "second")
    borders.hosts["south"].sh(f"ip route add 3fff::/20 from {CUSTOMER[1]} via fd00:16:2::2 table 102;"
                              "ip route del ::/0 table 102")
    wait_for(lambda: "default" not in copies() and " from " in copies(), "the copies to change")
    assert borders.send("customer", CUSTOMER[1], NEAR_NORTH[1]) == {"second": 40}
    borders.hosts["south"].sh(f"ip route del 3fff::/20 from {CUSTOMER[1]} table 102")
    wait_for(lambda: not copies(), "no copy")


@pytest.mark.parametrize("own, far, roamer, aggregate", [
    ("192.0.2.0/31", "192.0.2.1/31", "198.51.100.2", "198.51.0.0/16"),
    ("fd00:1::/127", "fd00:1::1/127", "3fff:1::2", "3fff::/20")], ids=["ipv4", "ipv6"])
def test_no_route_that_is_installed_in_the_main_table_takes_a_roaming_link(network, own, far, roamer,
                                                                           aggregate):
    hosts, fixed = (Host(network), Host(network)), own.split("/")[0]
    hosts[0].wire(hosts[1], "wire", own, far)
    hosts[0].sh(f"ip route add default via {far.split('/')[0]}")
    hosts[1].sh(f"ip address add {roamer} dev lo; ip address add fe80::2/64 dev wire")
    a = network.add("a", listen=endpoint(fixed), access={"tun": "pl0"}, capture={"circuits": ["cust1"]},
                    kernel={"install_table": 254})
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
