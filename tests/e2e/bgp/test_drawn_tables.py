"""Captured packets leave where `ip route get` says they would, on a plain host with all the same routes."""
import ipaddress
import json
import random
import time

import pytest

from borders import CUSTOMER
from routers import wait_for
from test_bgp_tables import DEFAULT, GATEWAYS, borders, route
from test_stock_routers import FIRST, SECOND, stock
from test_stock_upgrades import make_network, route_ipv6, upgrade
from test_wrong_exits import enter_at_south
from wired_hosts import Host

pytestmark = pytest.mark.root
__all__ = ["borders", "make_network"]

BLOCKS = [ipaddress.ip_network(block) for block in ("198.51.100.0/24", "3fff:1::/120")]
DESTINATIONS = [str(block[offset]) for block in BLOCKS for offset in range(3, 256, 8)]
DISCARDS = ["blackhole", "unreachable", "prohibit"]
WAYS = {"north": GATEWAYS["north"], "second": GATEWAYS["second"],
        "dead": ("240.112.0.9 dev pl0 onlink", "fe80::112:9 dev pl0 onlink")}
PLAIN_WAYS = {"north": "first", "second": "second", "dead": "dead"}


def draw_prefix(draw, shortest=0):
    return str(draw.choice(list(draw.choice(BLOCKS).subnets(draw.randint(shortest, 5)))))


def draw_routes(draw):
    """Each one's kind, by its prefix, table and metric. Some win a tie with the backbone's."""
    kinds = [*WAYS, *WAYS, *DISCARDS, "throw", "throw"]
    routes = {(draw_prefix(draw), 254, draw.choice([1, 20, 30])): draw.choice(kinds) for _ in range(40)}
    routes |= {(draw_prefix(draw), 253, 1): draw.choice(["second", *DISCARDS]) for _ in range(5)}
    return routes | {(prefix, 254, 20): draw.choice(kinds) for prefix in DEFAULT}


def writing(lines):
    flushes = [f"ip -{version} route flush table all protocol 77" for version in (4, 6)]
    additions = "".join(f"route add {line} protocol 77\n" for line in lines)
    return ";".join([*flushes, f"ip -batch - <<END\n{additions}END"])


def borders_lines(routes):
    for (prefix, table, metric), kind in routes.items():
        way = f"{prefix} via {WAYS[kind][':' in prefix]}" if kind in WAYS else f"{kind} {prefix}"
        yield f"{way} table {table} metric {metric}"


def plain_lines(routes, backbone):
    """Table 1 is the main one, and 2 the default one. The flooded prefixes, in 3, are the backup."""
    yield from (f"{prefix} dev first table {table} metric 10" for prefix in backbone for table in (1, 3))
    yield from (f"{prefix} dev second table 3" for prefix in DEFAULT)
    for (prefix, table, metric), kind in routes.items():
        way = f"{prefix} dev {PLAIN_WAYS[kind]}" if kind in WAYS else f"{kind} {prefix}"
        yield f"{way} table {255 - table} metric {metric}"


def ways(host, selector=""):
    answers = host.sh("".join(f"ip route get {each} {selector} 2>&1 || true;" for each in DESTINATIONS))
    return {words[0]: words[words.index("dev") + 1] for words in map(str.split, answers.splitlines())
            if "dev" in words}


def exits_by_linux(plain):
    backups = ways(plain, "mark 3")
    return {to: backups[to] if way == "dead" else way for to, way in ways(plain, "mark 1").items()}


def check_hosts_own_ways(borders, plain):
    """What is not captured keeps every way of the host's own, and never takes the device."""
    own = ways(borders.hosts["south"])
    assert set(own.values()) <= {"upstream1"}
    assert own.keys() >= {address for address, way in ways(plain).items() if way == "second"}


def exits_taken(borders):
    first, borders.sent = borders.sent, borders.sent + len(DESTINATIONS)
    for number, address in enumerate(DESTINATIONS, first):
        borders.tell_station("customer", json.dumps([CUSTOMER[":" in address], address, number, 1]))
    time.sleep(0.1)
    return {DESTINATIONS[number - first]: name for name in ("first", "second")
            for number in borders.tell_station(name, "") if number >= first}


def wait_until_equal(find, wanted):
    end = time.monotonic() + 20
    while (found := find()) != wanted and time.monotonic() < end:
        pass
    assert found == wanted


def wait_for_exits(borders, wanted):
    wait_until_equal(lambda: exits_taken(borders), wanted)


def bounce(borders, routes):
    """Linux deletes the routes by the device, which BGP would write again."""
    again = (f"ip route add {line} protocol 77" for line in borders_lines(routes) if "pl0" in line)
    borders.hosts["south"].sh(";".join(["ip link set pl0 down", "ip link set pl0 up", *again]))


def crash(borders, _):
    borders.routers["south"].kill()
    borders.start("south")


@pytest.mark.parametrize("seed", range(3))
def test_packets_take_the_exits_that_linux_would_choose(borders, seed):
    draw, plain = random.Random(seed), Host(borders.network)
    for name in PLAIN_WAYS.values():
        plain.sh(f"ip link add {name} up type veth peer name {name}-end; ip link set {name}-end up")
    for name in "first", "second":
        borders.hosts[name].sh(";".join(f"ip route add local {block} dev lo" for block in BLOCKS))
    plain.sh("for v in 4 6; do ip -$v rule add lookup 2; ip -$v rule add lookup 1;"
             "for n in 3 1; do ip -$v rule add fwmark 1 lookup $n; done;"
             "ip -$v rule add fwmark 3 lookup 3; done")
    route(borders, "south", DEFAULT, "second", verb="del")
    backbone = sorted({draw_prefix(draw, 2) for _ in range(6)})
    borders.add_prefixes("north", *backbone)
    enter_at_south(borders)
    for fault in None, None, bounce, None, None, crash:
        routes = draw_routes(draw)
        borders.hosts["south"].sh(writing(borders_lines(routes)))
        plain.sh(writing(plain_lines(routes, backbone)))
        wanted = exits_by_linux(plain)
        assert wanted
        wait_for_exits(borders, wanted)
        check_hosts_own_ways(borders, plain)
        if fault:
            fault(borders, routes)
            wait_for(lambda: borders.routers["south"].ask("status")["idle"], "south to converge")
            wait_for_exits(borders, wanted)


def draw_nested_prefixes(draw, count):
    """Many begin at the same address."""
    ends = [(draw.choice(BLOCKS), draw.randrange(0, 256, 32) + draw.choice([0, 0, 5])) for _ in range(count)]
    return [str(ipaddress.ip_network((block[offset], block.prefixlen + draw.randint(0, 8)), False))
            for block, offset in ends]


def ways_at_first_box(network, selector):
    """Each address's interface, or None."""
    sources = stock.customer_address(stock.CARRIED, FIRST), CUSTOMER[1]
    ways = {str(block[start + n]): None for block in BLOCKS for start in range(0, 256, 16) for n in (0, 1, 5)}
    questions = "".join(f"route get {to} from {sources[':' in to]} iif cust1 {selector}\n" for to in ways)
    answers = network.run_in(FIRST, "sh", f"ip -oneline -force -batch - 2>&1 <<END || true\n{questions}END")
    return ways | {words[0]: words[words.index("dev") + 1] for words in map(str.split, answers.splitlines())
                   if "dev" in words}


@pytest.mark.parametrize("seed", range(2))
def test_a_box_among_stock_routers_captures_what_one_table_of_all_routes_would_give_it(make_network, seed):
    draw, network = random.Random(seed), make_network([(1, 3, 10), (3, 2, 10)])
    carried = sorted({*draw_nested_prefixes(draw, 14), *DEFAULT[:2 * seed]})
    route_ipv6(network)
    for version in 4, 6:
        network.run_in(FIRST, f"ip -{version} rule add fwmark 1 lookup 1 priority 1")
        network.run_in(FIRST, f"ip -{version} rule add fwmark 1 unreachable priority 2")
    upgrade(network, FIRST)
    upgrade(network, SECOND, lambda text: text.replace('["172', json.dumps(carried)[:-1] + ', "172'))
    wait_for(lambda: "pl0" in network.run_in(FIRST, "ip route show table all proto 112"), "the capture")
    for _ in range(12):
        routes = {prefix: draw.choice([*DISCARDS, "dev e0", "dev cust1"])
                  for prefix in [*draw_nested_prefixes(draw, 16), draw.choice(DEFAULT)]}
        lines = [f"{prefix} dev pl0 table 1 metric 5" for prefix in carried]
        lines += [f"{way} {prefix} table {n} metric 20" for prefix, way in routes.items() for n in (1, 254)]
        network.run_in(FIRST, "sh -e", writing(lines))
        wanted = ways_at_first_box(network, "mark 1")
        assert "pl0" in wanted.values()
        wait_until_equal(lambda: ways_at_first_box(network, ""), wanted)
