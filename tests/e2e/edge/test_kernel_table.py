"""What a router advertises from a kernel table, judged by what the kernel itself would do with a packet."""
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from routers import wait_for
from wired_hosts import Host

pytestmark = pytest.mark.root

CIRCUITS = 3
PREFIXES = {**{f"10.9.{n}.0/24": f"10.9.{n}.1" for n in range(4)},
            **{f"fd09:{n + 1}::/32": f"fd09:{n + 1}::1" for n in range(4)}}
TICKS = os.sysconf("SC_CLK_TCK")
# A TAP device has a carrier only while it is open.
HOLD_TAP = """
import fcntl, signal, struct, sys
device = open("/dev/net/tun", "rb")
fcntl.ioctl(device, 0x400454ca, struct.pack("16sH22x", sys.argv[1].encode(), 0x1002))
print(flush=True)
signal.pause()
"""


class Box:
    """A router that advertises table 100. Its circuit n is c<n>, whose far end is far<n> on the same host."""

    def __init__(self, network):
        self.host = Host(network)
        self.router = network.add("a", access={"tun": "pl0"}, kernel={"advertise_table": 100}, prefixes=[])
        self.host.sh("sysctl -qw net.ipv4.conf.all.ignore_routes_with_linkdown=1 "
                     "net.ipv6.conf.all.ignore_routes_with_linkdown=1 net.ipv6.conf.all.forwarding=1;"
                     "ip rule add lookup 100; ip -6 rule add lookup 100")
        self.ip(line for n in range(CIRCUITS) for line in self.making(n))

    @staticmethod
    def making(n):
        return [f"link add c{n} type veth peer name far{n}", f"link set far{n} up", *Box.raising(n)]

    @staticmethod
    def raising(n):
        return [f"link set c{n} up", f"address add 198.51.{n}.1/24 dev c{n}",
                f"address add fd77:{n}::1/64 dev c{n} nodad"]

    def start(self):
        self.router.start(wrapper=self.host.wrapper)

    def ip(self, lines):
        """Carries on after a line that the kernel refuses."""
        return subprocess.run([*self.host.wrapper, "ip", "-force", "-batch", "-"], capture_output=True,
                              text=True, input="".join(f"{line}\n" for line in lines)).stdout

    def database(self):
        return self.router.ask("database", router="1")[0]

    def advertised(self):
        return set(self.database()["prefixes"])

    def deliverable(self):
        answers = self.ip(f"route get {address}" + " from fd66::1" * (":" in address)
                          for address in PREFIXES.values()).splitlines()
        reached = {line.split()[0] for line in answers if " dev c" in line}
        return {prefix for prefix, address in PREFIXES.items() if address in reached}

    def wait_for_prefixes(self, *prefixes, timeout=30):
        wait_for(lambda: self.advertised() == set(prefixes), f"{prefixes} to be advertised", timeout)

    def wait_for_count(self, count):
        wait_for(lambda: self.database()["prefix_count"] == count, f"{count} prefixes")


@pytest.fixture
def box(network):
    return Box(network)


def random_change(rng):
    n, prefix = rng.randrange(CIRCUITS), rng.choice(list(PREFIXES))
    v6 = ":" in prefix

    def hop():
        m, far = rng.randrange(CIRCUITS), rng.randint(2, 3)
        return f"via fd77:{m}::{far} dev c{m}" if v6 else f"via 198.51.{m}.{far} dev c{m}"

    # IPv6 takes turns among routes of one metric, so one that delivers nothing gets a metric of its own.
    where = f"{prefix} table 100 metric {rng.choice([10, 10, 10, 20])}"
    dead_end = f"{prefix} table 100 metric 15" if v6 else where
    verb = rng.choice(["add", "append", "append", "prepend", "replace", "replace", "del", "del"])
    number = rng.randint(1, 2) + 10 * v6
    return rng.choice([
        *[[f"route {verb} {where} {hop()} proto {rng.choice(['static', 'bird'])}"]] * 6,
        *[[f"route {verb} {where} nexthop {hop()} nexthop {hop()}"]] * 3,
        *[[f"route del {where}"]] * 4,
        *[[f"route {verb} {prefix} table 100 metric 5 nhid {rng.choice([number, 3 + 10 * v6])}"]] * 2,
        [f"route {verb} blackhole {dead_end}"], [f"route {verb} {dead_end} dev pl0"],
        [f"nexthop replace id {number} {hop()}"], [f"nexthop replace id {number} {hop()}"],
        [f"nexthop replace id {3 + 10 * v6} group {1 + 10 * v6}/{2 + 10 * v6}"], [f"nexthop del id {number}"],
        [f"link set far{n} down"], [f"link set far{n} up"], [f"link set far{n} up"],
        [f"link set c{n} down"], Box.raising(n), Box.raising(n), [f"address del 198.51.{n}.1/24 dev c{n}"],
        [f"link del c{n}", *Box.making(n)]])


def rare_change(rng):
    if rng.random() < 0.7:
        return random_change(rng)
    n, prefix = rng.randrange(CIRCUITS), rng.choice([prefix for prefix in PREFIXES if ":" in prefix])
    verb = rng.choice(["add", "append", "replace", "del", "del", "del"])
    return rng.choice([
        *[[f"route {verb} {prefix} from fd55:{rng.randint(1, 2)}::/32 table 100 dev c{n}"]] * 3,
        [f"link set c{n} mode dormant", f"link set c{n} state dormant"],
        [f"link set c{n} mode default", f"link set c{n} state up"],
        [f"address {rng.choice(['add', 'del'])} 198.51.{n}.9/24 dev c{n}"],
        [f"link set c{n} mtu 1200", f"link set c{n} mtu 1500", Box.raising(n)[-1]]])


@pytest.mark.parametrize("change", [random_change, rare_change])
@pytest.mark.parametrize("seed", range(4))
def test_random_changes_are_followed(box, seed, change):
    box.host.sh(f"sysctl -qw net.ipv4.nexthop_compat_mode={seed % 2} "
                f"net.ipv6.route.skip_notify_on_dev_down={seed // 2 % 2}")
    box.start()
    rng, history, seen = random.Random(seed), [], set()
    for _ in range(40):
        lines = [line for _ in range(rng.randint(1, 12)) for line in change(rng)]
        history += lines
        box.ip(lines)
        try:
            wait_for(lambda: box.advertised() == box.deliverable(), "the router to agree with the kernel")
        except AssertionError as error:
            routes = box.host.sh("ip route show table all; ip nexthop; ip -br link")
            pytest.fail("\n".join([f"{error} on {box.advertised() ^ box.deliverable()}", routes, *history]))
        seen.add(frozenset(box.advertised()))
    assert len(seen) > 4


def test_a_route_that_shares_its_metric_stays_when_the_other_goes(box):
    box.start()
    box.ip(f"route {change} table 100" for change in [
        "add 10.9.0.0/24 via 198.51.0.2", "append 10.9.0.0/24 via 198.51.1.2",
        "replace 10.9.0.0/24 via 198.51.0.3", "del 10.9.0.0/24 via 198.51.0.3",
        "add 10.9.1.0/24 via 198.51.0.2", "append blackhole 10.9.1.0/24", "add 10.9.2.0/24 via 198.51.0.2"])
    box.wait_for_prefixes("10.9.0.0/24", "10.9.1.0/24", "10.9.2.0/24")


def test_a_route_goes_with_an_interface_that_was_already_down(box):
    box.start()
    box.ip(["route add 10.9.0.0/24 table 100 nexthop via 198.51.0.2 nexthop via 198.51.1.2",
            "address flush dev c0", "link set c0 down",
            "route add 10.9.1.0/24 via 198.51.1.2 table 100"])
    box.wait_for_prefixes("10.9.0.0/24", "10.9.1.0/24")
    time.sleep(0.5)  # So that no reading is still to come.
    box.ip(["link del c0"])
    box.wait_for_prefixes("10.9.1.0/24")


def test_routes_into_the_device_do_not_count_under_any_name(box):
    box.host.sh("sysctl -qw net.ipv4.nexthop_compat_mode=0")
    box.start()
    box.ip(["link set pl0 down", "link set pl0 name backbone", "link set backbone up",
            "nexthop add id 1 dev backbone", "route add 10.9.0.0/24 nhid 1 table 100",
            "route add 10.9.1.0/24 dev backbone table 100", "route add 10.9.2.0/24 via 198.51.0.2 table 100"])
    box.wait_for_prefixes("10.9.2.0/24")


@pytest.mark.parametrize("has_address", [True, False])
def test_routes_by_ipv6_next_hops_count_only_while_their_interface_has_ipv6(box, has_address):
    box.ip([*([] if has_address else ["address del fd77::1/64 dev c0"]),
            "nexthop add id 1 via fe80::2 dev c0", "nexthop add id 2 group 1",
            "nexthop add id 3 via 198.51.0.2 dev c0"])
    ways = {"fd09:1::/32": "nhid 1", "fd09:2::/32": "nhid 2", "10.9.0.0/24": "nhid 1",
            "10.9.1.0/24": "via inet6 fe80::2 dev c0", "10.9.2.0/24": "nhid 3"}
    box.ip(f"route add {prefix} {way} table 100" for prefix, way in ways.items())
    box.start()
    box.wait_for_prefixes(*ways)
    box.host.sh("sysctl -qw net.ipv6.conf.c0.disable_ipv6=1")
    box.wait_for_prefixes("10.9.2.0/24", timeout=10)
    box.host.sh("sysctl -qw net.ipv6.conf.c0.disable_ipv6=0")
    box.wait_for_prefixes(*ways)


def test_ipv6_routes_are_chosen_as_the_host_chooses(box):
    box.ip(["nexthop add id 1 via fd77::2 dev c0", "link set far2 down"])
    box.host.sh("ip -6 nexthop add id 2 blackhole")
    box.start()
    box.ip(f"route append {route} table 100" for route in [
        "fd09:1::/32 via fd77::2", "fd09:1::/32 dev pl0 pref high",
        "fd09:2::/32 nhid 1", "fd09:2::/32 nhid 2",
        "fd09:3::/32 dev pl0 pref low", "fd09:3::/32 via fd77::2", "fd09:3::/32 nhid 2 metric 2000",
        "fd09:4::/32 dev c2 metric 1", "blackhole fd09:4::/32 metric 2", "fd09:4::/32 dev c1 pref high"])
    wait_for(lambda: box.advertised() == box.deliverable() == {"fd09:3::/32", "fd09:4::/32"}, "the choice")


@pytest.mark.parametrize("turning_off", ["sysctl -qw net.ipv6.conf.c0.disable_ipv6=1",
                                         "ip address flush dev c0; sleep 0.5; ip link set c0 mtu 1200"])
def test_ipv6_routes_end_when_their_interface_loses_ipv6_in_silence(box, turning_off):
    box.host.sh("sysctl -qw net.ipv6.route.skip_notify_on_dev_down=1")
    box.ip(["route add fd09:1::/32 table 100 dev c0",
            "route add fd09:2::/32 table 100 nexthop via fd77::2 nexthop via fd77:1::2"])
    box.start()
    box.wait_for_prefixes("fd09:1::/32", "fd09:2::/32")
    box.host.sh(turning_off)
    box.wait_for_prefixes("fd09:2::/32", timeout=10)
    box.ip(["link set far1 down"])
    box.wait_for_prefixes(timeout=10)
    box.host.sh("ip link set c0 mtu 1500; sysctl -qw net.ipv6.conf.c0.disable_ipv6=0;"
                "ip route add fd09:3::/32 table 100 dev c0")
    wait_for(lambda: "fd09:3::/32" in box.advertised(), "the interface to count again")


def test_a_next_hop_that_linux_revives_without_a_carrier_hides_the_backup(box):
    box.ip(["route add 10.9.0.0/24 table 100 metric 10 nexthop via 198.51.0.2 nexthop via 198.51.1.2",
            "route add 10.9.0.0/24 table 100 metric 20 via 198.51.2.2",
            "address del 198.51.0.1/24 dev c0"])
    for n, state in (0, "down"), (0, "up"), (0, "down"), (1, "down"):
        box.ip([f"link set far{n} {state}"])
        wait_for(lambda: ("NO-CARRIER" in box.ip([f"link show c{n}"])) == (state == "down"), "the carrier")
    box.start()
    box.wait_for_prefixes("10.9.0.0/24")
    box.ip(["address add 198.51.0.1/24 dev c0"])
    assert " dev c0 " in box.ip(["route get 10.9.0.1"])
    box.wait_for_prefixes()
    box.ip(["link set far0 up"])
    box.wait_for_prefixes("10.9.0.0/24")


def test_a_route_without_carrier_hides_its_backup_unless_the_host_passes_it_over(box):
    def pass_over(interface, value):
        box.host.sh("for ip in ipv4 ipv6; do "
                    f"sysctl -qw net.$ip.conf.{interface}.ignore_routes_with_linkdown={value}; done")

    both = {"10.9.0.0/24", "fd09:1::/32"}
    pass_over("all", 0)
    box.ip(f"route add {way} metric {10 + n} table 100" for n in (0, 1)
           for way in (f"10.9.0.0/24 via 198.51.{n}.2", f"fd09:1::/32 via fd77:{n}::2"))
    box.start()
    box.wait_for_prefixes(*both)
    box.ip(["link set far0 down"])
    box.wait_for_prefixes(timeout=10)
    for interface, value in ("all", 1), ("all", 0), ("c0", 1), ("c0", 0):
        pass_over(interface, value)
        box.wait_for_prefixes(*(both if value else ()))


def test_a_route_ends_with_its_lifetime_unless_that_is_renewed_in_silence(box):
    box.host.sh("sysctl -qw net.ipv6.route.gc_interval=300")
    box.start()
    box.ip([*(f"route add fd09:{n}::/32 via fd77::2 table 100 expires 3" for n in (1, 2)),
            "route append fd09:2::/32 via fd77::2 table 100 expires 600"])
    box.wait_for_prefixes("fd09:2::/32", timeout=15)
    time.sleep(1)
    assert box.advertised() == {"fd09:2::/32"}


def test_a_reading_under_churn_misses_nothing(box):
    steady, changing = 20_000, 300
    box.ip(f"route add fd20:{n + 1:x}::/32 via fd77::2 table 100" for n in range(steady))
    adding, deleting = ([f"route {verb} fd10:{n + 1:x}::/32 via fd77::2 table 100" for n in range(changing)]
                        for verb in ("add", "del"))
    is_over = threading.Event()

    def churn():
        while not is_over.is_set():
            box.ip((adding + deleting) * 20)

    thread = threading.Thread(target=churn)
    thread.start()
    try:
        time.sleep(0.2)
        box.start()
        wait_for(lambda: box.database()["prefix_count"] > steady // 2, "the first reading")
        time.sleep(1)
    finally:
        is_over.set()
        thread.join()
    box.wait_for_count(steady)


@pytest.mark.parametrize("is_there_at_the_start", [True, False])
def test_a_route_that_selects_by_source_hides_its_prefix(box, is_there_at_the_start):
    def by_source(verb, prefix, *sources):
        box.ip(f"route {verb} {prefix} from {source} dev c0 table 100" for source in sources)

    inside = [f"fd09:1:{n + 1:x}::/48" for n in range(600)]  # Linux lists these between the two kinds.
    box.ip(f"route add {prefix} dev c0 table 100" for prefix in ["fd09:1::/32", "::/0", *inside])
    if not is_there_at_the_start:
        box.start()
        box.wait_for_count(602)
    by_source("add", "fd09:1::/32", "fd55::/32", "fd56::/32")
    by_source("add", "::/0", "fd55::/32")
    if is_there_at_the_start:
        box.start()
    box.wait_for_count(601)
    by_source("del", "fd09:1::/32", "fd55::/32")
    box.ip(f"route del {prefix} table 100" for prefix in inside)
    box.wait_for_prefixes("::/0")
    by_source("add", "fd09:1::/32", "::/1", "8000::/1")
    box.wait_for_prefixes("::/0", "fd09:1::/32")
    by_source("del", "fd09:1::/32", "::/1", "8000::/1")
    box.wait_for_prefixes("::/0")
    by_source("del", "fd09:1::/32", "fd56::/32")
    box.wait_for_prefixes("::/0", "fd09:1::/32")


def test_a_dormant_circuit_counts_as_it_does_for_the_host(box):
    box.start()
    box.ip(["route add 10.9.0.0/24 via 198.51.0.2 table 100", "route add fd09:1::/32 via fd77::2 table 100"])
    box.wait_for_prefixes("10.9.0.0/24", "fd09:1::/32")
    box.ip(["link set c0 mode dormant", "link set c0 state dormant"])
    wait_for(lambda: box.advertised() == box.deliverable() == {"10.9.0.0/24"}, "IPv6 alone to go", 10)
    box.ip(["route add fd09:2::/32 dev c0 table 100"])
    wait_for(lambda: box.advertised() == box.deliverable() == {"10.9.0.0/24", "fd09:2::/32"}, "a new one", 10)


@pytest.mark.parametrize("stack", [["link add c9 link low type macvlan"],
                                   ["link add c9 type bridge", "link set low master c9"],
                                   ["link add mid type bridge", "link set low master mid", "link set mid up",
                                    "link add c9 link mid type macvlan"]])
def test_a_stacked_circuit_is_withdrawn_without_waiting_for_the_kernels_notice(box, stack):
    """Linux tells of one change a second in the carriers of such as `low`, so the first hides the second."""
    box.host.sh("ip tuntap add low mode tap")
    box.host.serve(sys.executable, "-c", HOLD_TAP, "low")
    box.ip(["link set low up", *stack, "link set c9 up", "route add 10.9.0.0/24 dev c9 table 100"])
    box.start()
    delays = []
    for _ in range(3):
        box.wait_for_prefixes("10.9.0.0/24")
        box.ip(["link set low carrier off"])
        cut = time.monotonic()
        box.wait_for_prefixes()
        delays.append(time.monotonic() - cut)
        box.ip(["link set low carrier on"])
    assert sorted(delays)[1] < 0.4, delays


def test_a_route_that_is_replaced_by_a_copy_of_another_has_gone(box):
    box.ip(["nexthop add id 1 via fd77::2 dev c0", "nexthop add id 2 via fd77:1::2 dev c1"])
    box.start()
    box.ip(f"route {change} table 100" for change in [
        "add fd09:1::/32 dev pl0 pref high", "append fd09:1::/32 nhid 1", "add fd09:2::/32 nhid 2"])
    box.wait_for_prefixes("fd09:2::/32")
    box.ip(["route replace fd09:1::/32 nhid 1 table 100"])
    wait_for(lambda: box.advertised() == box.deliverable() == {"fd09:1::/32", "fd09:2::/32"}, "both", 10)


@pytest.mark.parametrize("values", ["1", "1 0"])
def test_ipv6_routes_end_when_ipv6_is_turned_off_on_an_interface_without_addresses(box, values):
    box.host.sh("sysctl -qw net.ipv6.route.skip_notify_on_dev_down=1")
    box.ip(["address flush dev c0", "route add fd09:1::/32 table 100 dev c0"])
    box.start()
    box.wait_for_prefixes("fd09:1::/32")
    box.host.sh(f"for value in {values}; do echo $value > /proc/sys/net/ipv6/conf/c0/disable_ipv6; done")
    box.wait_for_prefixes(timeout=10)


def test_sessions_that_come_and_go_do_not_have_the_table_read_each_time(box):
    def seconds_spent_watching():
        tasks = Path(f"/proc/{box.router.process.pid}/task")
        watch = next(task for task in tasks.iterdir() if "host" in (task / "comm").read_text())
        return sum(map(int, (watch / "stat").read_text().rsplit(")")[-1].split()[11:13])) / TICKS

    box.ip(f"route add 20.{n >> 8}.{n & 255}.0/24 via 198.51.0.2 table 100" for n in range(60_000))
    box.start()
    box.wait_for_count(60_000)
    one_reading = seconds_spent_watching()
    for n in range(20):
        box.ip([f"address add 203.0.113.{n}/32 dev lo", "link add s up type veth peer name t",
                "link set t up", "address add 192.0.2.1/31 dev s", "route add 10.9.0.0/24 dev s table 100"])
        time.sleep(0.1)
        box.ip([f"address del 203.0.113.{n}/32 dev lo", "link del s"])
    box.wait_for_count(60_000)
    assert seconds_spent_watching() - one_reading < 3 * one_reading + 0.1
