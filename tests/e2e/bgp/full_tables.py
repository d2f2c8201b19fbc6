"""Borders beside the Internet's table. These tests are timed, so only bench/bgp/run runs them."""
import concurrent.futures
import contextlib
import re
import statistics
import subprocess
import sys
import time

import pytest

from borders import CUSTOMER, NEAR_NORTH, Borders
from routers import wait_for
from test_bgp_example import BIRD, FRR, restart, stall, wait_until_all_is_well, with_bgp
from test_bgp_tables import GATEWAYS, INTERNET, leaves_by, route, with_upstreams
from test_prefix_groups import border_with_circuits, known_at, start_with
from test_wrong_exits import enter_at_south

pytestmark = [pytest.mark.root, pytest.mark.big]

IPV4_ROUTES, IPV6_ROUTES = 1_200_000, 250_000
EXITS = ("north", "second")
# Passes a file's lines to `ip`, 5,000 a second, until its own input ends. Then prints its real rate.
CHURN = """
import itertools, select, subprocess, sys, time
ip = subprocess.Popen(["ip", "-batch", "-"], stdin=subprocess.PIPE, text=True)
lines, start, count = itertools.cycle(open(sys.argv[1])), time.monotonic(), 0
while not select.select([0], [], [], max(0, start + count / 5000 - time.monotonic()))[0]:
    print(*itertools.islice(lines, 10), sep="", end="", file=ip.stdin, flush=True)
    count += 10
ip.communicate()
print(count / (time.monotonic() - start))
"""
# One packet from the first address to each of the others, 5,000 a second.
SPRAY = """
import socket, sys, time
out = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET, socket.SOCK_DGRAM)
out.bind((sys.argv[1], 0))
start = time.monotonic()
for number, address in enumerate(sys.argv[2:]):
    time.sleep(max(0, start + number / 5000 - time.monotonic()))
    out.sendto(b"%f" % start, (address, 9001))
time.sleep(0.05)
"""


def route_line(number, turn=0):
    """Consecutive numbers are far apart. Every fiftieth prefix holds some longer ones."""
    index = number * 611_953 % (IPV4_ROUTES + IPV6_ROUTES)
    is_ipv6, shorter = index >= IPV4_ROUTES, 6 * (index % 48 == 0)
    block = index * 8
    first = 11 + (block >> 16)
    prefix = (f"2a00:{index >> 4 & 0xffff:x}:{(index & 15) << 2:x}::/{48 - shorter}" if is_ipv6 else
              f"{first + (first >= 127)}.{block >> 8 & 255}.{block & 255}.0/{24 - shorter}")
    return f"route replace {prefix} via {GATEWAYS[EXITS[(number // 3 + turn) % 2]][is_ipv6]}\n"


def lost_during(borders, change, count=800):
    """Of the customer's packets, a thousand a second."""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        counts = pool.submit(borders.send, "customer", CUSTOMER[0], NEAR_NORTH[0], count=count, patience=0.5)
        time.sleep(0.3)
        change()
    return count - sum(counts.result().values())


def fail_north(borders):
    leaves_by(borders, "first", versions=1)
    lost = lost_during(borders, lambda: borders.hosts["core"].sh("ip link set nc down"))
    borders.hosts["core"].sh("ip link set nc up")
    return lost


def resident_mib(router):
    with open(f"/proc/{router.process.pid}/statm") as pages:
        return round(int(pages.read().split()[1]) / 256, 1)


@contextlib.contextmanager
def churn(borders):
    """50,000 routes keep changing their exits, and a fifth of them come and go."""
    there, back = (borders.network.folder / name for name in ("there-and-back", "back"))
    back.write_text("".join(map(route_line, range(50_000))))
    changes = (route_line(number, 1) if number % 5 else route_line(number).replace("replace", "del")
               for number in range(50_000))
    there.write_text("".join(changes) + back.read_text())
    churner = borders.spawn("south", sys.executable, "-c", CHURN, there,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    yield
    print("updates a second:", round(float(churner.communicate()[0])))
    borders.hosts["south"].run("ip", "-batch", back)


def count_arrivals(host):
    """Returns a function that gives the number of SPRAY's packets that have come."""
    host.sh("nft 'add table inet t; add chain inet t c { type filter hook prerouting priority 0; };"
            "add rule inet t c udp dport 9001 counter drop'")
    return lambda: int(re.search(r"packets (\d+)", host.sh("nft list table inet t"))[1])


def start_under_traffic(borders):
    """Returns the seconds until a thousand of north's destinations of each IP version are served."""
    lines = "".join(map(route_line, range(50_000, 70_000)))
    crowds = [[source, last, *re.findall(rf"(\S+)/{length} via {gateway}", lines)[:999]]
              for length, source, last, gateway in zip((24, 48), CUSTOMER, NEAR_NORTH, GATEWAYS["north"])]
    right, wrong = (count_arrivals(borders.hosts[name]) for name in ("first", "second"))
    borders.routers["south"].stop()
    start = time.monotonic()
    borders.start("south")
    wait_for(lambda: borders.routers["south"].route_to(borders.routers["north"]), "a way to north")
    took = time.monotonic() - start
    for addresses in crowds:
        borders.hosts["customer"].run(sys.executable, "-c", SPRAY, *addresses)
    assert (right(), wrong()) == (2000, 0)
    return round(took, 2)


def test_a_full_table_costs_the_router_nothing_and_its_churn_delays_no_reroute(network):
    borders = with_upstreams(Borders(network, timers=""))
    south, host = borders.routers["south"], borders.hosts["south"]
    host.sh("ip link set ns down")  # So that one cut is enough.
    enter_at_south(borders)
    route(borders, "south", INTERNET, "north")
    print("small table: lost", [fail_north(borders) for _ in range(3)], "in", resident_mib(south), "MiB")

    with open(network.folder / "routes", "w") as file:
        file.writelines(map(route_line, range(IPV4_ROUTES + IPV6_ROUTES)))
    host.run("ip", "-batch", network.folder / "routes")
    with churn(borders):
        outages = [fail_north(borders) for _ in range(5)]
        print("full table under churn: lost", outages, "in", resident_mib(south), "MiB")
        leaves_by(borders, "first")
        print("a restart: served after", start_under_traffic(borders), "s")
    assert statistics.median(outages) <= 10 and resident_mib(south) < 20


def with_table(text, name):
    """The first upstream's paths are the shorter."""
    path = "{ bgp_path.prepend(64502); }" * (name == "second")
    tables = ([f"{16 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(160_000)],
              [f"2a00:{n + 1:x}::/32" for n in range(40_000)])
    for family, nets in zip(("ipv4", "ipv6"), tables if name != "customer" else []):
        routes = "".join(f"route {net} blackhole {path};\n" for net in nets)
        text += f"protocol static {{ {family}; {routes} }}\n"
    return text


@pytest.mark.parametrize("kind", [BIRD, FRR], ids=["bird", "frr"])
def test_bgp_keeps_200_000_routes_through_restarts_and_stalls(network, kind):
    def count_changes():
        count = 0
        while more := time.sleep(4) or len(changes()):
            count += more
        return count

    borders = with_bgp(Borders(network, timers=""), kind, edit=with_table)
    wait_for(lambda: time.sleep(1) or int(borders.hosts["edge"].sh("ip r | grep 112.0.1 | wc -l")) > 160_000,
             "the table", 300)
    changes = borders.watch_routes("edge")
    count_changes()
    wait_until_all_is_well(borders)
    counts = []
    for name in "edge", "north":
        for title, fault in [("restarts", lambda: restart(borders, name, "stop", 0)),
                             ("is killed and started", lambda: restart(borders, name, "kill", 0)),
                             ("stalls", lambda: stall(borders, name, 2 if name == "edge" else 1.2))]:
            lost = lost_during(borders, fault, 3000)
            counts.append(count_changes())
            print(f"{name} {title}: lost {lost}, {counts[-1]} route changes")
    borders.hosts["south"].sh("ip link set ns down")  # So that one cut is enough.
    lost = lost_during(borders, lambda: borders.hosts["core"].sh("ip link set nc down"), 12_000)
    print(f"north is cut off: lost {lost}, {count_changes()} route changes;",
          f"edge has {resident_mib(borders.routers['edge'])} MiB")
    assert not any(counts) and lost <= 10


def test_an_owner_that_reads_for_over_ten_seconds_leaves_nothing_to_a_default_route(network):
    hosts, (a, b) = border_with_circuits(network)
    a.config["prefixes"].append("::/0")
    addresses = [f"2a00:{number >> 8:x}:{number & 255:x}::" for number in range(IPV6_ROUTES)]
    routes, changes = network.folder / "routes", network.folder / "changes"
    routes.write_text("".join(f"route add {address}/48 dev c0 table 100\n" for address in addresses))
    changes.write_text("".join(f"route {verb} blackhole 3fff::/32 table 100\n" for verb in ("add", "del")))
    hosts[1].run("ip", "-batch", routes)
    start_with(network, hosts, (a, b), IPV6_ROUTES)
    hosts[0].sh("ip address add fd00:1::1/128 dev pl0; ip route add 2a00::/16 dev pl0")
    wrong, right = map(count_arrivals, hosts)
    hosts[1].processes.append(subprocess.Popen([*hosts[1].wrapper, sys.executable, "-c", CHURN, changes],
                                               stdin=subprocess.PIPE))
    b.kill()
    start, sent = time.monotonic(), 0
    hosts[1].start(b)
    wait_for(lambda: b.port(1)["status"] == "up" and a.route_to(b), "the link")
    while not b.ask("status")["idle"] or known_at(a) < IPV6_ROUTES:
        hosts[0].run(sys.executable, "-c", SPRAY, "fd00:1::1", *addresses[::250])
        sent += 1000
        assert wrong() == 0, f"after {time.monotonic() - start:.1f} s"
        assert time.monotonic() < start + 400
    print(f"an owner read for {time.monotonic() - start:.1f} s, and got {right()} of {sent} packets")
