"""What a router advertises from a kernel table, judged by what the kernel itself would do with a packet."""
import random
import subprocess
import threading
import time

import pytest

from routers import wait_for
from wired_hosts import Host

pytestmark = pytest.mark.root

CIRCUITS = 3
PREFIXES = {**{f"10.9.{n}.0/24": f"10.9.{n}.1" for n in range(4)},
            **{f"fd09:{n + 1}::/32": f"fd09:{n + 1}::1" for n in range(4)}}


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
        answers = self.ip(f"route get {address}" for address in PREFIXES.values()).splitlines()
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


@pytest.mark.parametrize("seed", range(4))
def test_random_changes_are_followed(box, seed):
    box.host.sh(f"sysctl -qw net.ipv4.nexthop_compat_mode={seed % 2} "
                f"net.ipv6.route.skip_notify_on_dev_down={seed // 2 % 2}")
    box.start()
    rng, history, seen = random.Random(seed), [], set()
    for _ in range(40):
        lines = [line for _ in range(rng.randint(1, 12)) for line in random_change(rng)]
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
