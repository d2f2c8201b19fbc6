"""The customers' side on real hosts: what is advertised, what is admitted, and what a router owes in ICMP.

    h - a - b - e      a, b and c are routers with a TUN device each. Router n owns 10.n/16 and fd00:n::/32.
         \\ c /         h is a customer of a's. e is added by the tests that need it.
"""
import json
import re
import subprocess
import sys
import time
from collections import Counter

import pytest

from customers import Customer, ip_packet
from routers import wait_for
from wired_hosts import Host, endpoint

pytestmark = pytest.mark.root

SINK = """
import socket, sys
server = socket.create_server(("", 9000), family=socket.AF_INET6, dualstack_ipv6=True)
print(flush=True)
stream = server.accept()[0].makefile("rb")
print(len(stream.read()), flush=True)
"""
# Its argument is the number of bytes of IPv6 destination options.
SOURCE = """
import socket, sys
client, options = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET), int(sys.argv[2])
if options:
    header = bytes([0, options // 8 - 1, 30, 0]) + bytes([30, 2, 0, 0]) * (options // 4 - 1)
    client.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_DSTOPTS, header)
client.settimeout(20)
client.connect((sys.argv[1], 9000))
client.sendall(bytes(1_000_000))
client.shutdown(socket.SHUT_WR)
client.recv(1)
"""
NUMBERED = """
import itertools, socket, sys, time
client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
print(flush=True)
for number in itertools.count():
    client.sendto(b"<%d>" % number, (sys.argv[1], 9000))
    time.sleep(0.0002)
"""
# Writes down the numbered packets that the router delivers.
DELIVERIES = """
import re, socket, sys
tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
tap.bind(("pl0", 3))
print(flush=True)
with open(sys.argv[1], "wb", buffering=0) as file:
    while True:
        packet, (_, _, direction, *_) = tap.recvfrom(2000)
        if direction != socket.PACKET_OUTGOING and packet[9] == 17 and re.fullmatch(rb"<\\d+>", packet[28:]):
            file.write(packet[28:] + b"\\n")
"""


class Site:
    def __init__(self, network):
        self.network = network
        self.hosts = {name: Host(network) for name in "abch"}
        self.a, self.b, self.c = a, b, c = [network.add(name, listen="0.0.0.0:7000", access={"tun": "pl0"})
                                            for name in "abc"]
        for n, (one, other, cost) in enumerate([(a, b, 10), (a, c, 11), (b, c, 10)]):
            addresses = [f"192.0.2.{2 * n + end}" for end in (0, 1)]
            self.hosts[one.name].wire(self.hosts[other.name], f"core{n}", *(f"{own}/31" for own in addresses))
            for port, far in zip(network.link(one, other, cost), reversed(addresses)):
                port["neighbor"] = endpoint(far)
        self.hosts["a"].wire(self.hosts["h"], "lan", "10.1.7.1/24", "10.1.7.2/24")
        self.sh("a", "ip address add fd00:1:7::1/64 dev lan")
        self.sh("h", "ip address add fd00:1:7::2/64 dev lan; ip route add default via 10.1.7.1;"
                     "ip route add default via fd00:1:7::1")

    def sh(self, host, commands):
        return self.hosts[host].sh(commands)

    def start(self):
        for router in self.a, self.b, self.c:
            self.hosts[router.name].start(router)
            self.sh(router.name, f"ip address add fd00:{router.number}::1/32 dev pl0;"
                                 "ip route add fd00::/16 dev pl0; sysctl -qw net.ipv6.conf.all.forwarding=1")
        self.network.converge()

    def add_dual_homed_customer(self):
        """e has 10.9/16, by routes in table 100 of b and c, whose hosts skip one without carrier."""
        self.hosts["e"] = Host(self.network)
        self.sh("e", "ip address add 10.9.0.1/16 dev lo")
        for n, router in enumerate((self.b, self.c)):
            router.config["kernel"] = {"advertise_table": 100}
            near, far = f"198.51.100.{2 * n}", f"198.51.100.{2 * n + 1}"
            self.hosts[router.name].wire(self.hosts["e"], f"to-{router.name}", f"{near}/31", f"{far}/31")
            self.sh(router.name, f"ip route add 10.9.0.0/16 via {far} table 100; ip rule add lookup 100;"
                                 "sysctl -qw net.ipv4.conf.all.ignore_routes_with_linkdown=1")
            self.sh("e", f"ip route add default via {near} metric {n}")

    def ping(self, options, host="h"):
        return self.sh(host, f"ping -n -c1 -W5 {options} || true")

    def egress(self, address):
        source = "fd00:1::1" if ":" in address else "10.1.0.1"
        reply = self.a.send_line(json.dumps(
            {"command": "flow", "source": source, "destination": address, "protocol": 17,
             "source_port": 1, "destination_port": 1}).encode())
        assert "result" in reply or "no reachable router owns" in reply["error"], reply
        return reply["result"]["destination"]["name"] if "result" in reply else None

    def wait_for_egress(self, address, name):
        wait_for(lambda: self.egress(address) == name, f"{address} to leave at {name}")

    def transfer(self, host, address, options=0):
        sink = self.hosts[host].serve(sys.executable, "-c", SINK)
        self.hosts["h"].run(sys.executable, "-c", SOURCE, address, str(options))
        return int(sink.stdout.readline())


@pytest.fixture
def site(network):
    return Site(network)


@pytest.mark.parametrize("workers", [1, 2])
def test_prefixes_are_withdrawn_while_the_device_is_down_or_deleted(site, workers):
    site.b.config["workers"] = workers
    for router in site.b, site.c:
        router.config["prefixes"].append("10.9.0.0/16")
        site.sh(router.name, "ip address add 10.9.0.1/32 dev lo")
    site.start()
    site.sh("b", "ip link set pl0 down")
    site.wait_for_egress("10.9.0.1", "c")
    assert "1 received" in site.ping("10.9.0.1")
    site.sh("b", "ip link set pl0 up")
    site.wait_for_egress("10.9.0.1", "b")

    site.sh("b", "ip link del pl0; ip tuntap add pl0 mode tap")
    site.wait_for_egress("10.9.0.1", "c")
    site.b.wait_for_log("that interface is not a TUN device")
    assert "1 received" in site.ping("10.9.0.1")
    site.sh("b", "ip link del pl0")
    site.b.wait_for_log("opened the TUN device pl0 again")
    for _ in range(3):  # With no route into the device, b could not answer.
        time.sleep(0.2)
        assert site.egress("10.9.0.1") == "c"
    site.sh("b", "ip route add 10.0.0.0/8 dev pl0")
    site.wait_for_egress("10.9.0.1", "b")
    site.hosts["b"].echo("10.9.0.1")
    assert site.hosts["h"].answers_from("10.9.0.1", 50) == 50
    assert "pl0 is down" in site.b.log() and "pl0 was deleted" in site.b.log()


def test_the_access_port_keeps_its_prefixes_without_the_device(site):
    site.b.config["access"].update(listen="127.0.0.1:7010", tun_prefixes=["10.2.0.0/16"])
    site.start()
    site.sh("b", "ip link set pl0 down")
    site.wait_for_egress("10.2.0.1", None)
    assert site.egress("fd00:2::1") == "b"


@pytest.mark.parametrize("made, workers, cause", [
    ("ip tuntap add pl0 mode tap", 1, "not a TUN device"),
    ("ip link add pl0 type veth", 1, "not a TUN device"),
    ("ip tuntap add pl0 mode tun", 2, "without multi_queue"),
    ("ip tuntap add pl0 mode tun multi_queue", 1, "with multi_queue")])
def test_a_device_of_the_wrong_kind_is_named(network, made, workers, cause):
    host, router = Host(network), network.add("a", access={"tun": "pl0"}, workers=workers)
    host.sh(made)
    router.launch(wrapper=host.wrapper)
    assert router.process.wait(30) == 1 and cause in router.log()
    router.process = None


def test_a_kernel_table_is_followed_through_every_kind_of_change(site):
    site.add_dual_homed_customer()
    site.start()
    site.wait_for_egress("10.9.0.1", "b")
    site.sh("b", "ip address add 2001:db8::1/64 dev to-b")
    way = "10.8.0.0/16 via 198.51.100.1 table 100"
    for host, change, address, egress in [
            ("e", "link set to-b down", "10.9.0.1", "c"), ("e", "link set to-b up", "10.9.0.1", "b"),
            ("b", "route add blackhole 10.7.0.0/16 table 100; ip route add 10.7.1.0/24 dev pl0 table 100;"
                  f"ip route add 10.7.2.0/24 dev to-b table 101; ip route add {way} metric 5",
             "10.8.0.1", "b"),
            ("b", "route add unreachable 10.8.0.0/16 table 100", "10.8.0.1", None),
            ("b", f"route replace {way}", "10.8.0.1", "b"),
            ("b", "route add fd00:8::/32 table 100 nexthop via 2001:db8::2 nexthop via 2001:db8::3",
             "fd00:8::1", "b"),
            ("b", "route del fd00:8::/32 table 100 via 2001:db8::2; ip nexthop add id 1 dev to-b;"
                  "ip route add 10.6.0.0/16 nhid 1 table 100", "10.6.0.1", "b"),
            ("b", "nexthop del id 1", "10.6.0.1", None),
            ("b", "route get 2001:db8::3", "fd00:8::1", "b"),
            ("b", "route del fd00:8::/32 table 100", "fd00:8::1", None),
            ("b", "address del 198.51.100.0/31 dev to-b", "10.8.0.1", None)]:
        site.sh(host, f"ip {change}")
        site.wait_for_egress(address, egress)
        assert [site.egress(f"10.7.{n}.1") for n in range(3)] == [None] * 3


def test_a_kernel_table_is_followed_through_lost_notices(site, tmp_path):
    site.add_dual_homed_customer()
    site.start()
    site.wait_for_egress("10.9.0.1", "b")
    routes = "".join(f"route add 11.{n >> 8}.{n & 255}.0/24 dev to-b table 100\n" for n in range(30_000))
    (tmp_path / "routes").write_text(routes + "route del 10.9.0.0/16 table 100\n")
    pid = site.b.process.pid
    sockets = site.sh("b", f"kill -STOP {pid}; ip -batch {tmp_path}/routes; cat /proc/net/netlink;"
                           f"kill -CONT {pid}")
    assert any(int(line.split()[8]) for line in sockets.splitlines()[1:]), "no notice was lost"
    site.wait_for_egress("11.117.47.1", "b")
    site.wait_for_egress("10.9.0.1", "c")


@pytest.mark.parametrize("sender, address", [("h", "10.1.99.9"), ("h", "fd00:1:99::9"), ("c", "10.1.99.9")])
def test_a_packet_for_an_unused_address_does_not_circle_through_the_host(site, sender, address):
    site.start()
    answer = site.ping(f"-W{5 if sender == 'h' else 1} -t255 {address}", sender)
    # From afar it comes back looking like a forgery, whose supposed sender must hear nothing.
    assert bool(re.search("Host Unreachable|Address unreachable", answer)) == (sender == "h")
    counters = site.a.ask("counters")
    assert counters["drops"]["handed_back"] + counters["drops"]["foreign_source"] == 1


@pytest.mark.parametrize("defaults", ["b", "c", "bc"])
def test_no_packet_is_delivered_twice_when_both_circuits_fail_by_a_default_route(site, tmp_path, defaults):
    site.add_dual_homed_customer()
    for name in defaults:
        getattr(site, name).config["prefixes"].append("0.0.0.0/0")
    site.start()
    site.wait_for_egress("10.9.0.1", "b")
    for name in "bc":
        site.hosts[name].serve(sys.executable, "-c", DELIVERIES, tmp_path / name)
    site.hosts["h"].serve(sys.executable, "-c", NUMBERED, "10.9.0.1")
    for first, second in ["bc", "cb"] * 2:
        for state in "down", "up":
            for circuit in first, second:
                site.sh("e", f"ip link set to-{circuit} {state}")
                time.sleep(0.15)
    delivered = Counter(number for name in "bc" for number in (tmp_path / name).read_text().split())
    assert len(delivered) > 500 and [number for number, times in delivered.items() if times > 1] == []
    assert site.b.counter("drops", "handed_back") + site.c.counter("drops", "handed_back") > 0


def test_feasible_and_extra_sources_are_admitted_and_no_others(network):
    a, b, upstream = network.build("ab bc")
    b.config["prefixes"].append("10.1.77.0/24")
    upstream.config["prefixes"].append("0.0.0.0/0")
    network.start()
    at_a, at_b, from_upstream = Customer(a), Customer(b), Customer(upstream)
    at_a.send(at_b.address, b"spoofed", source="203.0.113.1")
    at_a.send(at_b.address, b"from the other router's /24", source="10.1.77.1")
    from_upstream.send(at_b.address, b"by way of the upstream", source="10.1.0.1")
    at_b.wait_for(b"from the other router's /24")
    at_b.wait_for(b"by way of the upstream")

    a.config["access"]["extra_sources"] = ["203.0.113.0/24"]
    a.reload()
    a.run("show", "flow", "udp", "203.0.113.1:1", f"{at_b.address}:1")
    at_a.send(at_b.address, b"extra", source="203.0.113.1")
    at_b.wait_for(b"extra")
    at_b.send("203.0.113.1", b"not advertised")
    from_upstream.wait_for(b"not advertised")
    assert b"spoofed" not in at_b.received


def test_tcp_learns_of_a_narrow_link_from_an_address_that_nobody_advertises(site):
    site.add_dual_homed_customer()
    site.hosts["g"] = Host(site.network)
    site.hosts["e"].wire(site.hosts["g"], "narrow", "10.9.7.1/24", "10.9.7.2/24")
    site.sh("e", "ip address del 10.9.0.1/16 dev lo; ip route replace 10.9.7.0/24 dev narrow mtu lock 1400")
    site.sh("g", "ip route add default via 10.9.7.1")
    site.start()
    site.wait_for_egress("10.9.7.2", "b")
    assert site.transfer("g", "10.9.7.2") == 1_000_000
    assert "mtu 1400" in site.sh("h", "ip route get 10.9.7.2")


def test_what_cannot_be_carried_draws_icmp_or_is_fragmented(site):
    site.a.config["access"]["icmp_sources"] = ["fd00:1::ff"]
    site.start()
    site.sh("a", "sysctl -qw net.ipv4.conf.all.rp_filter=1; ip link set pl0 mtu 9000;"
                 "ip link set lan mtu 9000")
    site.sh("h", "ip link set lan mtu 9000")
    for hops in ["10.1.7.1", "10.1.0.0", "10.2.0.1"], ["fd00:1:7::1", "fd00:1::ff", "fd00:2::1"]:
        assert "1 received" in site.ping(hops[-1])
        lines = site.sh("h", f"traceroute -n -q1 -N1 {hops[-1]}").splitlines()[1:]
        assert [line.split()[1] for line in lines] == hops
    assert "1 received" in site.ping("-Mdont -s4000 10.2.0.1")
    for options, answer in [("10.88.0.1", "Net Unreachable"), ("fd00:77::1", "No route"),
                            ("-Mdo -s2000 10.2.0.1", "mtu = 1500"), ("-Mdo -s2000 fd00:2::1", "mtu=1500")]:
        assert answer in site.ping(options)


def test_errors_are_limited_and_local_addresses_are_not_forwarded(network):
    a, b = network.build("ab")
    b.config["prefixes"].append("::/0")
    a.config["prefixes"].append("169.254.0.0/16")
    network.start()
    sender, receiver = Customer(a), Customer(b)
    sender.send_raw(ip_packet(sender.address, "10.88.0.1", b"") * 1000)
    for source, destination in [("fd00:1::1", "ff02::1"), ("fd00:1::1", "fe80::1"),
                                ("169.254.0.1", "10.2.0.1"), ("10.1.0.1", "224.0.0.5"),
                                ("10.1.0.1", "255.255.255.255")]:
        sender.send(destination, b"local", source=source)
    sender.send(receiver.address, b"last")
    receiver.wait_for(b"last")
    wait_for(lambda: len(sender.received) == 20, "the errors")
    counters = a.ask("counters")
    assert (counters["data"]["icmp_sent"], counters["data"]["icmp_suppressed"]) == (20, 980)
    assert counters["drops"]["unroutable"] == 5 and receiver.received == [b"last"]


def test_offloaded_tcp_crosses_with_long_ipv6_headers(site):
    site.sh("b", "sysctl -qw net.ipv6.max_dst_opts_number=1000")
    site.start()
    site.hosts["h"] = site.hosts["a"]
    assert site.transfer("b", "fd00:2::1", options=400) == 1_000_000
    assert site.a.counter("io", "tun_malformed") == 0


@pytest.mark.parametrize("protocol, header, name_at", [(41, "", 3), (50, "", 43), (47, "20000800", 47)])
def test_tunnels_between_two_addresses_use_both_paths(network, protocol, header, name_at):
    a, b, _ = network.build("ab ac bc")
    network.start()
    sender, receiver = Customer(a), Customer(b)
    packet = bytearray(ip_packet("fd00:1::1", "fd00:2::1", bytes(40)))
    packet[6], packet[40:44] = protocol, bytes.fromhex(header).ljust(4)
    for packet[name_at] in range(128):
        sender.send_raw(packet)
    wait_for(lambda: len(receiver.received) == 128, "the packets")
    assert all(a.port(number)["counters"]["packets_out"] > 10 for number in (1, 2))


def test_the_guides_real_boxes_run_as_written(network, repository):
    guide = (repository / "docs/reference/configuration.md").read_text()
    section = guide.split("## Two real boxes")[1].split("\n## ")[0]
    (make_key, *_), (set_up,) = (re.findall(r"```sh\n(.*?)```", text, re.S) for text in (guide, section))
    subprocess.run(["sh", "-ec", make_key], cwd=network.folder, check=True)
    boxes, customer = {"east": Host(network), "west": Host(network)}, Host(network)
    for link in "core1", "core2":
        boxes["east"].wire(boxes["west"], link)
    customer.sh("ip address add 10.9.0.1/16 dev lo")
    for n, (name, box) in enumerate(boxes.items()):
        box.sh(f"ip link add cust1 type veth peer name {name} netns {customer.pid}; n={n}\n{set_up}")
        customer.sh(f"ip link set {name} up; ip address add 198.51.100.{2 * n + 1}/31 dev {name}")
        text = re.search(rf"```toml\n(# {name}.toml.*?)```", section, re.S)[1]
        (network.folder / f"{name}.toml").write_text(text)
        network.adopt(name).start(wrapper=box.wrapper)
    network.plantain("config", "check", *(router.file for router in network.routers))
    network.converge()
    for cut, kept, near in ("east", "west", "198.51.100.2"), ("west", "east", "198.51.100.0"):
        customer.sh(f"ip link set {cut} down; ip link set {kept} up; ip route replace default via {near}")
        for n, box in enumerate(boxes.values(), 1):
            wait_for(lambda: "1 received" in box.sh(f"ping -c1 -W0.2 -I 10.{n}.0.1 10.9.0.1 || true"),
                     f"box {n} to reach the customer by {kept}")
