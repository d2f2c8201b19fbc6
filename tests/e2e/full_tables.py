"""South, of docs/bgp.md, beside the Internet's table. It is timed, so only bench/bgp/run runs it."""
import concurrent.futures
import statistics
import subprocess
import sys
import time

import pytest

from borders import CUSTOMER, NEAR_NORTH, Borders
from routers import wait_for
from test_bgp_tables import DEFAULT, GATEWAYS, INTERNET, leaves_by, route
from test_capture import wait_for_ping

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
    borders.hosts["customer"].sh("ip route add default via 172.17.2.1")
    route(borders, "north", DEFAULT, "first")
    route(borders, "south", INTERNET, "north")
    route(borders, "south", DEFAULT, "second")
    print("lost and withdrawn (ms), small table:", [fail_north(borders) for _ in range(3)])

    with open(network.folder / "routes", "w") as file:
        file.writelines(map(route_line, range(IPV4_ROUTES + IPV6_ROUTES)))
    with open(network.folder / "churn", "w") as file:
        file.writelines(route_line(number, turn) for turn in (1, 0) for number in range(50_000))
    start = time.monotonic()
    host.run("ip", "-batch", network.folder / "routes")
    written = time.monotonic()
    wait_for(lambda: has_all(south), "the routes", timeout=10)
    print(f"written in {written - start:.1f} s, and followed {time.monotonic() - written:.2f} s later")
    assert restart_south(borders) < 10
    assert restart_edge(borders) < 2

    churner = borders.spawn("south", sys.executable, "-c", CHURN, network.folder / "churn",
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    outages = [fail_north(borders) for _ in range(3)]
    print("lost and withdrawn (ms), full table under churn:", outages)
    assert all(statistics.median(each) < 100 for each in zip(*outages))
    south.stop()
    borders.start("south")
    time.sleep(11)
    status = south.ask("status")
    missing = ALL_ROUTES - status["follow_table"]["routes"]
    print(f"11 s after a start under churn, {missing} routes are missing")
    assert not (missing and status["idle"])
    print("updates a second:", round(float(churner.communicate()[0])))
    wait_for(lambda: has_all(south), "the rest", timeout=10)
    in_kernel = int(host.sh("ip route show table 102 via 10.255.0.1 | wc -l"))
    wait_for(lambda: south.ask("exits")[0]["prefixes"] == in_kernel, "the last updates", timeout=1)
    assert sum(entry["prefix_count"] for entry in borders.routers["core"].ask("database")) == 6
    if missing:
        pytest.xfail("Linux is slow to list a large table that keeps changing")
