"""Hosts that capture traffic by rule, and filter their circuits, as docs/guide/hosts.md says."""
import json
import os
import re
import sys
import time

import pytest

from routers import wait_for
from test_links_through_the_network import TUNNEL
from wired_hosts import Host, endpoint, wait_for_port

pytestmark = pytest.mark.root

# Prints the source of each datagram, until one says that it is the last.
LISTEN = """
import socket
server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
server.bind(("::", 9000))
server.settimeout(20)
print(flush=True)
while (datagram := server.recvfrom(99))[0] != b"last":
    print(datagram[1][0].removeprefix("::ffff:"))
"""
SEND = """
import socket, sys
source, destination, text = sys.argv[1:]
client = socket.socket(socket.AF_INET6 if ":" in source else socket.AF_INET, socket.SOCK_DGRAM)
client.bind((source, 0))
client.sendto(text.encode(), (destination, 9000))
"""


def wait_for_ping(host, source, destination):
    wait_for(lambda: "1 received" in host.sh(f"ping -n -c1 -W0.2 -I {source} {destination} 2>&1 || true"),
             f"{source} to reach {destination}", timeout=10)


def append(router, text):
    router.file.write_text(f"{router.file.read_text()}\n{text}\n")


class Site:
    """Routers a and b from `config generate`. Each host has a customer, and a default route elsewhere."""

    def __init__(self, network):
        self.hosts, self.customers = ([Host(network), Host(network)] for _ in range(2))
        self.hosts[0].wire(self.hosts[1], "wire", "192.0.2.0/31", "192.0.2.1/31")
        inventory = '[[link]]\nname = ["a", "b"]\naddresses = ["192.0.2.0", "192.0.2.1"]\n'
        for n, (name, host, customer) in enumerate(zip("ab", self.hosts, self.customers), 1):
            inventory += (f'[[router]]\nname = "{name}"\nprefixes = ["10.{n}.0.0/16", "fd00:{n}::/32"]\n'
                          'tun = "pl0"\ncapture.circuits = ["cust1"]\n')
            host.wire(customer, "cust1", f"10.{n}.7.1/24", f"10.{n}.7.2/24")
            host.sh("sysctl -qw net.ipv6.conf.all.forwarding=1 net.ipv4.conf.all.rp_filter=1;"
                    f"ip address add fd00:{n}:7::1/64 dev cust1; ip address add fe80::1/64 dev cust1;"
                    "ip link add office up type veth peer name far; ip link set far up;"
                    "ip route add default dev office; ip -6 route add default dev office")
            customer.sh(f"ip address add fd00:{n}:7::2/64 dev cust1;"
                        f"ip route add default via 10.{n}.7.1; ip route add default via fd00:{n}:7::1")
        (network.folder / "inventory.txt").write_text(inventory)
        (network.folder / "two.json").write_text(json.dumps({"routers": [{"name": "a"}, {"name": "b"}],
                                                             "links": [{"a": "a", "b": "b"}]}))
        network.plantain("config", "generate", "two.json", "--inventory", "inventory.txt", "-o", ".",
                         cwd=network.folder)
        self.a, self.b = network.adopt("a"), network.adopt("b")
        for n, (router, host) in enumerate(zip((self.a, self.b), self.hosts), 1):
            append(router, "[timers]\nsuspect_ms = 2000\ndead_ms = 4000")
            router.start(wrapper=host.wrapper)
            host.sh(f"ip address add 10.{n}.0.1/32 dev pl0; ip address add fd00:{n}::1/128 dev pl0")
        network.converge()
        self.wait_for_customers()

    def wait_for_customers(self):
        wait_for_ping(self.customers[0], "10.1.7.2", "10.2.7.2")
        wait_for_ping(self.customers[0], "fd00:1:7::2", "fd00:2:7::2")

    def rules(self):
        return self.hosts[0].sh("ip -4 rule; ip -6 rule")


@pytest.fixture
def site(network):
    return Site(network)


def test_generated_files_capture_circuits_and_the_hosts_own_addresses_and_nothing_else(site):
    host = site.hosts[0]
    for ends in ("10.1.0.1", "10.2.0.1"), ("fd00:1::1", "fd00:2:7::2"), ("10.1.0.1", "10.1.7.2"):
        wait_for_ping(host, *ends)
    for question in "10.2.0.1", "fd00:2::1", "10.2.0.1 from 192.0.2.0", "10.2.0.1 from 10.1.0.1 mark 0x20":
        assert "dev office" in host.sh(f"ip route get {question}")


def way_after(sh, earlier, captured):
    """The interface for a captured packet, just after the host's own has left its route in a core's cache."""
    core = min(os.sched_getaffinity(0))
    lines = f"nexthop replace id 777 dev spare\nroute get {earlier}\nroute get {captured} iif cust1"
    return re.findall(r" dev (\S+)", sh(f"echo '{lines}' | taskset -c {core} ip -6 -batch -"))[-1]


SHARE_A_NEXT_HOP = ("ip link add spare up type veth peer name its_peer; ip link set its_peer up;"
                    "ip -6 nexthop add id 777 dev spare; ip -6 route add default nhid 777 metric 1;"
                    "ip route add fd99::/48 nhid 777")


def test_an_ipv6_default_route_takes_no_captured_packet_though_a_longer_one_shares_its_next_hop(site):
    host = site.hosts[0]
    host.sh(SHARE_A_NEXT_HOP)
    wait_for(lambda: "throw fd99::/48" in host.sh("ip -6 route show table all"), "the router to read it", 5)
    assert way_after(host.sh, "fd99::1", "fd00:2:7::2") == "pl0"
    assert way_after(host.sh, "fd99::1", "fd99::2") == "spare"
    site.wait_for_customers()


def test_a_hosts_ipv6_route_keeps_its_captured_packets_though_the_default_one_shares_its_next_hop(site):
    host = site.hosts[0]
    host.sh(SHARE_A_NEXT_HOP)
    wait_for(lambda: re.search("throw fd99::/48 .*1120100001", host.sh("ip -6 route show table all")),
             "the router to read it")
    assert {way_after(host.sh, "fd98::1", "fd99::2") for _ in range(5)} == {"spare"}


def test_the_way_round_an_ipv6_default_route_goes_before_its_throws(site):
    def bypass():
        return host.sh("ip -6 route show table all | grep 'table 1120100001' || true")

    host = site.hosts[0]
    wait_for(lambda: "default" in bypass(), "the bypass")
    monitor = host.serve("sh", "-c", "(for n in $(seq 600); do ip route add fd97::1 dev office table 7;"
                         "ip route del fd97::1 table 7; sleep 0.05; kill -0 $$ || break; done) >&2 &"
                         "exec ip -6 monitor route")
    host.sh("ip -6 route del default")
    removed = (line for line in monitor.stdout if line.startswith(b"Deleted") and b"1120100001" in line)
    assert next(removed).startswith(b"Deleted default")


def test_a_hosts_ipv6_route_by_source_keeps_its_captured_packets_beside_a_default_route(site):
    def way(source):
        return host.sh(f"ip route get fd98::1 from {source} iif cust1")

    host = site.hosts[0]
    wait_for(lambda: "default dev pl0 table 112" in host.sh("ip -6 route show table all"), "the bypass")
    host.sh("ip route add fd98::/48 from fd00:1:7::2 dev office")
    wait_for(lambda: "dev office" in way("fd00:1:7::2"), "the host's route", 5)
    assert "dev pl0" in way("fd00:1:7::3")


@pytest.mark.parametrize("destination", ["10.2.7.2", "fd00:2:7::2"])
def test_tcp_hears_of_a_far_circuits_smaller_mtu(site, destination):
    site.hosts[1].sh("ip link set cust1 mtu 1300")
    site.customers[1].serve("iperf3", "--server", "--forceflush")
    site.customers[0].run("timeout", "20", "iperf3", "--client", destination, "--bytes", "20M")
    assert "mtu 1300" in site.customers[0].sh(f"ip route get {destination}")


def test_rules_and_routes_return_when_they_are_removed(site):
    before = site.rules()
    for change in ("ip rule del iif cust1 lookup main", "ip rule del iif cust1 lookup 100001",
                   "ip -6 rule flush protocol 112", "ip link set pl0 down; ip link set pl0 up"):
        site.hosts[0].sh(change)
        site.wait_for_customers()
        wait_for(lambda: re.search("iif cust1 lookup main.*iif cust1 lookup 100001", site.rules(), re.S),
                 "both rules, in order")
    site.hosts[0].sh("ip address add fd00:1::1/128 dev pl0")
    wait_for(lambda: sorted(site.rules().splitlines()) == sorted(before.splitlines()), "each rule once")


def test_a_reload_or_a_restart_removes_the_routers_own_rules_and_no_others(site):
    host, router = site.hosts[0], site.a
    host.sh("ip rule add iif cust1 lookup 7 priority 32765")
    text = router.file.read_text()
    router.file.write_text(text.replace("destinations = []", 'destinations = ["10.2.0.0/16"]'))
    router.run("reload")
    wait_for(lambda: host.sh("ip -6 rule").count("\n") == 2, "IPv6 to be left alone")
    assert host.sh("ip route show table 100001").split()[0] == "10.2.0.0/16"
    wait_for_ping(site.customers[0], "10.1.7.2", "10.2.7.2")
    router.kill()
    router.file.write_text(re.sub(r"\[capture\]\n(.+\n)*", "", router.file.read_text()))
    router.start(wrapper=host.wrapper)
    wait_for(lambda: "proto 112" not in site.rules(), "the rules to go")
    assert "lookup 7" in site.rules()


def add_link(site, near, far):
    for router, own, other in (site.a, near, far), (site.b, far, near):
        append(router, "[[port]]\nnumber = 2\nneighbor_port = 2\ncost = 1000\n"
                       f'local_address = "{own}"\nneighbor = "{endpoint(other)}"')
        router.run("reload")


def test_a_link_in_an_encrypted_tunnel_does_not_carry_on_through_the_network(site):
    site.hosts[0].wire(site.hosts[1], "under", "192.0.2.2/31", "192.0.2.3/31")
    for n, host in enumerate(site.hosts):
        own, far = f"10.{1 + n}.255.1", f"10.{2 - n}.255.1"
        host.sh(f"ip address add {own}/32 dev lo; ip route add {far} via 192.0.2.{3 - n}")
        host.serve(sys.executable, "-c", TUNNEL, "encrypted", own, far)
        host.sh(f"ip link set tun0 up; ip address add 192.0.2.{4 + n}/31 dev tun0")
    add_link(site, "192.0.2.4", "192.0.2.5")
    wait_for_port(site.a, 2, "up")
    for n, host in enumerate(site.hosts):
        host.sh(f"ip route del 10.{2 - n}.255.1")
    wait_for(lambda: site.a.port(2)["status"] == "down", "the link to fail", timeout=10)
    time.sleep(1)
    assert site.a.port(2)["status"] == "down"
    site.wait_for_customers()


def test_a_link_from_a_captured_address_keeps_out_of_the_device(site):
    site.hosts[0].wire(site.hosts[1], "under", "192.0.2.2/31", "192.0.2.3/31")
    for n, host in enumerate(site.hosts):
        host.sh(f"sysctl -qw net.ipv4.conf.all.rp_filter=0; ip route replace default via 192.0.2.{3 - n}")
    wait_for_ping(site.hosts[0], "10.1.0.1", "10.2.0.1")
    add_link(site, "10.1.0.1", "10.2.0.1")
    wait_for(lambda: site.a.port(2)["status"] == "up", "the link", timeout=10)
    time.sleep(1)
    assert site.a.counter("io", "underlay_refused") == site.b.counter("io", "underlay_refused") == 0


@pytest.mark.parametrize("circuits, cause", [(["pl0"], "enter it again"), (["lo"], "host_addresses")])
def test_a_capture_that_would_loop_is_refused(network, circuits, cause):
    router = network.add("a", access={"tun": "pl0"}, capture={"circuits": circuits})
    router.write()
    result = network.plantain("config", "check", router.file, check=False)
    assert result.returncode == 1 and cause in result.stdout + result.stderr


def test_the_guides_filter_keeps_forged_sources_out_of_a_border_with_a_default_route(network, repository):
    (rules,) = re.findall(r"```nft\n(.*?)```", (repository / "docs/guide/hosts.md").read_text(), re.S)
    inner, border, customer, upstream = (Host(network) for _ in range(4))
    inner.wire(border, "wire", "192.0.2.0/31", "192.0.2.1/31")
    a = network.add("a", listen=endpoint("192.0.2.0"), access={"tun": "pl0"},
                    capture={"device_addresses": True})
    b = network.add("b", listen=endpoint("192.0.2.1"), access={"tun": "pl0"}, prefixes=["0.0.0.0/0", "::/0"],
                    capture={"circuits": ["cust1", "upstream1"], "destinations": ["10.0.0.0/8", "fd00::/16"]})
    for port, far in zip(network.link(a, b), ("192.0.2.1", "192.0.2.0")):
        port["neighbor"] = endpoint(far)
    a.start(wrapper=inner.wrapper)
    b.start(wrapper=border.wrapper)
    inner.sh("ip address add 10.1.0.1/32 dev pl0; ip address add fd00:1::1/128 dev pl0")
    border.sh("sysctl -qw net.ipv6.conf.all.forwarding=1")
    customers, ours = ["10.9.0.5", "fd00:9::5"], ["10.3.0.5", "fd00:3::5"]
    strangers = ["203.0.113.5", "3fff::5"]
    for far, name, n, net in (customer, "cust1", 0, "2001:db8:9"), (upstream, "upstream1", 2, "2001:db8:8"):
        border.wire(far, name, f"198.51.100.{n}/31", f"198.51.100.{n + 1}/31")
        border.sh(f"ip address add {net}::1/64 dev {name}")
        far.sh(f"ip address add fe80::2/64 dev {name}")
        far.sh(f"ip address add {net}::2/64 dev {name}; ip route add default via 198.51.100.{n};"
               f"ip route add default via {net}::1;" +
               ";".join(f"ip address add {each} dev lo" for each in customers + ours + strangers))
    network.converge()
    wait_for(lambda: "upstream1" in border.sh("ip -6 rule"), "the rules")

    def admitted_from(far, honest):
        listener = inner.serve(sys.executable, "-c", LISTEN)
        for source in customers + ours + strangers:
            far.run(sys.executable, "-c", SEND, source, "fd00:1::1" if ":" in source else "10.1.0.1", "hello")
        time.sleep(1.5)  # For neighbour discovery.
        far.run(sys.executable, "-c", SEND, honest, "10.1.0.1", "last")
        return set(listener.stdout.read().decode().split())

    assert admitted_from(customer, customers[0]) == {*customers, *ours, *strangers}
    (network.folder / "sources.nft").write_text(rules)
    border.run("nft", "-f", network.folder / "sources.nft")
    for far in customer, border:
        far.sh("ip neighbour flush all")
    assert admitted_from(customer, customers[0]) == set(customers)
    assert admitted_from(upstream, strangers[0]) == set(strangers)
