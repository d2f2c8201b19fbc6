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
from test_bgp_tables import DEFAULT, GATEWAYS, INTERNET, leaves_by, route
from test_capture import wait_for_ping
from test_prefix_groups import border_with_circuits, known_at, start_with

pytestmark = [pytest.mark.root, pytest.mark.big]

IPV4_ROUTES, IPV6_ROUTES = 1_200_000, 250_000
ALL_ROUTES = IPV4_ROUTES + IPV6_ROUTES + 4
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
    return f"route replace {prefix} via {GATEWAYS[EXITS[(number // 3 + turn) % 2]][is_ipv6]} table 102\n"


def fail_north(borders):
    """The milliseconds' worth of lost packets, and those until north's route is withdrawn."""
    leaves_by(borders, "first", versions=1)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        counts = pool.submit(borders.send, "customer", CUSTOMER[0], NEAR_NORTH[0], count=800, patience=0.3)
        time.sleep(0.3)
        start = time.monotonic()
        borders.hosts["core"].sh("ip link set nc down")
        while borders.hosts["south"].run("ip", "route", "show", "10.255.0.1", "table", "101"):
            assert time.monotonic() < start + 5
        withdrawal = round(1000 * (time.monotonic() - start))
    borders.hosts["core"].sh("ip link set nc up")
    return 800 - sum(counts.result().values()), withdrawal


def has_all(router):
    status = router.ask("status")
    return status["idle"] and status["follow_table"]["routes"] == ALL_ROUTES


def restart_south(borders):
    south = borders.routers["south"]
    south.stop()
    assert not borders.hosts["south"].sh("ip route show table 101")
    start = time.monotonic()
    borders.start("south")
    wait_for(lambda: has_all(south), "the table to be read")
    took = time.monotonic() - start
    with open(f"/proc/{south.process.pid}/statm") as pages:
        print(f"read in {took:.1f} s, into {int(pages.read().split()[1]) >> 8} MiB")
    return took


@contextlib.contextmanager
def churn(borders):
    """50,000 routes keep changing their exits, and a fifth of them come and go."""
    there, back = (borders.network.folder / name for name in ("there-and-back", "back"))
    defaults = "".join(f"route replace {prefix} via {gateway} table 102 metric 32\n"
                       for prefix, gateway in zip(DEFAULT, GATEWAYS["second"]))
    back.write_text(defaults + "".join(map(route_line, range(50_000))))
    changes = (route_line(number, 1) if number % 5 else route_line(number).replace("replace", "del")
               for number in range(50_000))
    there.write_text("".join(changes) + back.read_text())
    churner = borders.spawn("south", sys.executable, "-c", CHURN, there,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    yield
    print("updates a second:", round(float(churner.communicate()[0])))
    borders.hosts["south"].run("ip", "-batch", back)
    wait_for(lambda: has_all(borders.routers["south"]), "the last updates", timeout=1)


def count_arrivals(host):
    """Returns a function that gives the number of SPRAY's packets that have come."""
    host.sh("nft 'add table inet t; add chain inet t c { type filter hook prerouting priority 0; };"
            "add rule inet t c udp dport 9001 counter drop'")
    return lambda: int(re.search(r"packets (\d+)", host.sh("nft list table inet t"))[1])


def start_under_traffic(borders):
    """North's packets may take neither south's default route nor the shorter prefixes that edge floods."""
    south = borders.routers["south"]
    shorter = "128.0.0.0/3", "2a00:4000::/18"
    route(borders, "north", shorter, "first")  # These stand for the longer routes that north would have.
    borders.add_prefixes("edge", *shorter)
    lines = "".join(map(route_line, range(50_000, 70_000)))
    crowds = {f"IPv{version}": [source, last, *re.findall(rf"(\S+)/{length} via {gateway}", lines)[:999]]
              for version, length, source, last, gateway
              in zip((4, 6), (24, 48), CUSTOMER, NEAR_NORTH, GATEWAYS["north"])}
    right, *wrong = (count_arrivals(borders.hosts[name]) for name in ("first", "second", "edge"))
    south.stop()
    start, served, lost_later = time.monotonic(), {}, 0
    borders.start("south")
    while len(served) < 2 or not south.ask("status")["idle"]:
        for version, addresses in crowds.items():
            before = right()
            borders.hosts["customer"].run(sys.executable, "-c", SPRAY, *addresses)
            assert [count() for count in wrong] == [0, 0], f"after {time.monotonic() - start:.1f} s"
            if version in served:
                lost_later += before + 1000 - right()
            elif right() == before + 1000:
                served[version] = round(time.monotonic() - start, 1)
        assert time.monotonic() < start + (400 if len(served) == 2 else 10), served
    print(f"a start under churn: all served after {served} s, {lost_later} lost or late after that,",
          f"converged after {time.monotonic() - start:.1f} s")
    assert south.ask("status")["follow_table"]["routes"] >= ALL_ROUTES - 10_000  # Those that come and go.
    assert lost_later == 0


def restart_edge(borders):
    """The seconds until its host reaches south's."""
    borders.routers["edge"].stop()
    start = time.monotonic()
    borders.start("edge")
    wait_for_ping(borders.hosts["edge"], "10.255.0.3", "10.255.0.2")
    return time.monotonic() - start


def test_a_full_table_loads_in_ten_seconds_and_its_churn_delays_no_reroute(network):
    borders = Borders(network, timers="")
    south, host = borders.routers["south"], borders.hosts["south"]
    host.sh("ip link set ns down")  # So that one cut is enough.
    borders.hosts["customer"].sh("ip route add default via 172.17.2.1; ip route add default via fd00:17:2::1")
    route(borders, "north", DEFAULT, "first")
    route(borders, "south", INTERNET, "north")
    route(borders, "south", DEFAULT, "second")
    print("lost and withdrawn (ms), small table:", [fail_north(borders) for _ in range(3)])

    with open(network.folder / "routes", "w") as file:
        file.writelines(map(route_line, range(IPV4_ROUTES + IPV6_ROUTES)))
    start = time.monotonic()
    host.run("ip", "-batch", network.folder / "routes")
    written = time.monotonic()
    wait_for(lambda: has_all(south), "the routes", timeout=10)
    print(f"written in {written - start:.1f} s, and followed {time.monotonic() - written:.2f} s later")
    assert restart_south(borders) < 10
    assert restart_edge(borders) < 2

    with churn(borders):
        outages = [fail_north(borders) for _ in range(5)]
    print("lost and withdrawn (ms), full table under churn:", outages)
    assert all(statistics.median(each) < 100 for each in zip(*outages))
    assert sum(entry["prefix_count"] for entry in borders.routers["core"].ask("database")) == 6
    with churn(borders):
        start_under_traffic(borders)
    in_kernel = int(host.sh("ip route show table 102 via 10.255.0.1 | wc -l"))
    wait_for(lambda: south.ask("exits")[0]["prefixes"] == in_kernel, "the last updates", timeout=1)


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
