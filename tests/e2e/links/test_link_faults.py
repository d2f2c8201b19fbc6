"""Links that are full, lossy, blocked or flapping, under the kernel's own shapers and filters.

Packets are counted, and what the routers did is read from their counters, so a busy host changes no verdict.
"""
import ctypes
import json
import os
import re
import socket
import stat
import subprocess
import sys
import time
from pathlib import Path

import pytest

from routers import wait_for
from wired_hosts import Host, endpoint, wait_for_port

pytestmark = pytest.mark.root

VOICE, ECN_CAPABLE = 46 << 2, 2
STOCK_BUFFER = 212992
PIDFD_GETFD = 438
# Sends Mbit/s over 32 flows until its input ends, and prints how many packets that was. It makes up for no
# more than 20 ms that it did not run.
SEND = """
import select, socket, sys, time
address, port, mbps, size, tos = sys.argv[1], *map(float, sys.argv[2:])
flows = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(32)]
for flow in flows:
    flow.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, int(tos))
print(flush=True)
sent, due = 0, time.monotonic()
while not select.select([sys.stdin], [], [], 0.0005)[0]:
    now = time.monotonic()
    due = max(due, now - 0.02)
    while due < now:
        flows[sent % 32].sendto(bytes(int(size)), (address, int(port)))
        sent, due = sent + 1, due + size * 8e-6 / mbps
print(sent)
"""


class Site(Host):
    """A host with its router, which owns 10.n.0.1."""

    def __init__(self, network, name, settings):
        super().__init__(network)
        self.router = network.add(name, listen="0.0.0.0:7000", access={"tun": "pl0"}, **settings)
        self.address = f"10.{self.router.number}.0.1"
        self.ports = {}
        self.sh("nft 'add table ip t; add chain ip t input { type filter hook input priority 0; };"
                "add chain ip t faults { type filter hook prerouting priority 0; }'")

    def port(self, other):
        return self.router.port(self.ports[other]["number"])

    def shape(self, other, mbps, queue="latency 50ms"):
        self.sh(f"tc qdisc replace dev {wire(self, other)} root tbf rate {mbps}mbit burst 8kb {queue}")

    def drop_data(self, other, which=""):
        """Of what arrives from `other`."""
        self.sh(f"nft add rule ip t faults iifname {wire(self, other)} udp dport 7002 {which} drop")

    def mend(self):
        self.sh("nft flush chain ip t faults")

    def count(self, name, match):
        """Returns a function that tells how many such packets have come for this host."""
        self.sh(f"nft 'add counter ip t {name}; add rule ip t input {match} counter name {name}'")
        return lambda: json.loads(self.sh(f"nft -j list counter ip t {name}"))["nftables"][1]["counter"][
            "packets"]


class Stream:
    next_port = 9000

    def __init__(self, source, sink, mbps, size=1200, tos=0):
        port = Stream.next_port = Stream.next_port + 1
        self.received = sink.count(f"stream{port}", f"udp dport {port}")
        sink.sh(f"nft add rule ip t input udp dport {port} drop")
        self.process = subprocess.Popen(
            [*source.wrapper, sys.executable, "-c", SEND, sink.address, *map(str, (port, mbps, size, tos))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        source.processes.append(self.process)
        self.process.stdout.readline()

    def run_for(self, packets):
        enough = self.received() + packets
        wait_for(lambda: self.received() >= enough, "packets to arrive")
        return self

    def stop(self):
        self.process.stdin.close()
        self.process.stdin = None
        return int(self.process.stdout.readline())

    def expect_delivered(self, share=1):
        sent = self.stop()
        wait_for(lambda: self.received() >= share * sent, f"{share} of {sent} packets", timeout=5)
        assert self.received() <= sent


def wire(a, b):
    return "wire-" + "".join(sorted(a.router.name + b.router.name))


def build(network, links, programs=None, **settings):
    """From links between one-letter routers, as "ab bc". Returns the sites in alphabetical order."""
    sites = {name: Site(network, name, settings) for name in sorted(set(links) - {" "})}
    for n, (a, b) in enumerate((sites[x], sites[y]) for x, y in links.split()):
        a.wire(b, wire(a, b), f"192.0.2.{2 * n}/31", f"192.0.2.{2 * n + 1}/31")
        a.ports[b], b.ports[a] = network.link(a.router, b.router)
        a.ports[b]["neighbor"] = endpoint(f"192.0.2.{2 * n + 1}")
        b.ports[a]["neighbor"] = endpoint(f"192.0.2.{2 * n}")
    for name, folder in (programs or {}).items():
        sites[name].router.bin_dir = folder
    for site in sites.values():
        site.start(site.router)
    network.converge()
    return sites.values()


def set_capacity(a, b, mbps):
    a.ports[b]["capacity_mbps"] = mbps
    a.router.reload()


def wait_until_full(a, b):
    wait_for(lambda: (port := a.port(b))["rate_mbps"] and port["link"]["queue_drops"], "the link to be full")


def expect_never_costed_out(*sites):
    for site in sites:
        assert [port["counters"]["times_costed_out"] for port in site.router.ask("neighbors")] == [0] * len(
            site.ports), site.router.log()


def test_traffic_leaves_a_link_that_drops_only_data_and_stays_off(network):
    a, b, c = build(network, "ab ac bc", timers={})
    stream = Stream(a, b, 5).run_for(200)
    b.drop_data(a)
    a.router.wait_for_log("link state gets through but data does not")
    tried = a.port(b)["counters"]["packets_out"]
    stream.run_for(500).expect_delivered()
    assert a.port(b)["counters"]["packets_out"] == tried
    b.mend()
    wait_for_port(a.router, 1, "up")


@pytest.mark.parametrize("which", ["numgen random mod 100 '<' 1", "numgen random mod 100 '<' 50",
                                   "numgen inc mod 3000 '<' 30"])
def test_a_lossy_link_is_repaired(network, which):
    a, b = build(network, "ab")
    a.sh(f"ip link set {wire(a, b)} gso_max_segs 1")
    # On an idle link, polls would use up a burst of loss.
    flowing = Stream(a, b, 20).run_for(100) if "inc" in which else None
    b.drop_data(a, which)
    (flowing or Stream(a, b, 20)).run_for(4000).expect_delivered(0.999)
    assert a.port(b)["link"]["repairs"] >= 15


def test_both_ends_and_the_log_tell_of_a_lossy_link_and_the_less_lossy_one_is_used(network):
    a, b, c, d = build(network, "ab ac bd cd")
    b.drop_data(a, "numgen random mod 100 '<' 30")
    c.drop_data(a, "numgen random mod 100 '<' 3")
    stream = Stream(a, d, 10)
    wait_for(lambda: a.port(b)["status"] == b.port(a)["neighbor_status"] == "lossy", "both ends to know")
    wait_for(lambda: a.port(c)["status"] == "lossy" and a.router.route_to(d.router) == ["a", "c"],
             "the better of two lossy links to be used")
    stream.run_for(500).expect_delivered(0.999)
    assert re.search(r"port 1 .* -> lossy.*round trip [\d.]+ ms.* loss [1-9][\d.]*%", a.router.log())


@pytest.mark.parametrize("mbps, workers, is_configured",
                         [(1, 1, False), (20, 1, False), (20, 3, False), (20, 3, True)])
def test_a_full_link_stays_up_spares_the_rest_and_recovers(network, mbps, workers, is_configured):
    a, b, c = build(network, "ab ac", workers=workers)
    a.shape(b, mbps)
    if is_configured:
        set_capacity(a, b, mbps)
    spared = [Stream(a, c, 2), Stream(a, b, mbps / 50, size=160, tos=VOICE)]
    flood = Stream(a, b, 2 * mbps)
    wait_until_full(a, b)
    a.router.wait_for_log("port 1 is full: sending")
    flood.stop()
    for stream in spared:
        stream.expect_delivered()
    wait_for(lambda: (port := a.port(b))["sending_mbps"] < mbps / 5 and not port["queue_bytes"],
             "the link to fall idle")
    Stream(a, b, mbps / 2).run_for(40 * mbps).expect_delivered()
    expect_never_costed_out(a, b, c)


def give_stock_send_buffers(router):
    """The limit is the whole machine's, so the sockets themselves are shrunk."""
    process = os.pidfd_open(router.process.pid)
    for path in Path(f"/proc/{router.process.pid}/fd").iterdir():
        copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(path.name), 0)
        if copy >= 0 and stat.S_ISSOCK(os.fstat(copy).st_mode):
            with socket.socket(fileno=copy) as each:
                each.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, STOCK_BUFFER)
        elif copy >= 0:
            os.close(copy)
    os.close(process)


@pytest.mark.parametrize("fault", ["a deep queue", "no address"])
def test_neighbours_that_fill_a_stock_send_buffer_do_not_stop_other_links(network, fault):
    a, *others, spared = build(network, "ab ac ad ae")
    give_stock_send_buffers(a.router)
    stream = Stream(a, spared, 1).run_for(10)
    for other in others:
        a.shape(other, 1, "limit 100mb")
    floods = [Stream(a, other, 100, size=20000) for other in others]
    if fault == "no address":
        for other in others:
            other.sh(f"ip link set {wire(a, other)} arp off")
        a.sh("ip neighbor flush all")
    stream.run_for(200)
    for flood in floods:
        flood.stop()
    stream.stop()
    wait_for(lambda: stream.received() == a.port(spared)["counters"]["packets_out"], "all packets", timeout=5)
    assert a.port(spared)["link"]["repairs"] == 0
    expect_never_costed_out(spared)


def test_a_reloaded_capacity_sets_the_pace_and_ecn_is_marked(network):
    a, b = build(network, "ab")
    marked = b.count("marked", "iifname pl0 ip ecn ce")
    set_capacity(a, b, 5)
    began, before = time.monotonic(), a.port(b)["link"]["bytes_sent"]
    flood = Stream(a, b, 10, tos=ECN_CAPABLE)
    wait_for(marked, "a marked packet")
    wait_until_full(a, b)
    assert (a.port(b)["link"]["bytes_sent"] - before) * 8 < 5e6 * (time.monotonic() - began)
    set_capacity(a, b, 1000)
    flood.stop()
    wait_for(lambda: a.port(b)["queue_bytes"] == 0, "the queue to drain")
    Stream(a, b, 10).run_for(1000).expect_delivered()
    expect_never_costed_out(a, b)


def test_outer_headers_carry_the_class_and_an_underlays_mark_reaches_the_customer(network):
    a, b = build(network, "ab")
    voice = b.count("voice", "udp dport 7002 ip dscp ef ip ecn ce")
    control, other = (b.count(name, f"udp dport 7000-7001 ip dscp {sign} cs6")
                      for name, sign in (("control", "=="), ("other", "!=")))
    marked = b.count("marked", "iifname pl0 ip dscp ef ip ecn ce")
    b.sh("nft add rule ip t faults udp dport 7002 ip ecn ect0 ip ecn set ce")
    stream = Stream(a, b, 1, size=160, tos=VOICE | ECN_CAPABLE).run_for(200)
    stream.expect_delivered()
    assert voice() > 0 and marked() == stream.received()
    wait_for(control, "a control datagram")
    assert other() == 0


def test_tcp_fills_two_shaped_paths_without_costing_either_out(network):
    a, b, c, d = build(network, "ab ac bd cd")
    for middle in b, c:
        a.shape(middle, 20)
    wait_for(lambda: a.router.ask("paths", router="d")[0]["status"] == "found", "two paths")
    d.serve("iperf3", "--server", "--forceflush")
    a.run("iperf3", "--client", d.address, "--parallel", "32", "--congestion", "cubic", "--bytes", "15M")
    for middle in b, c:
        link = a.port(middle)["link"]
        assert link["bytes_sent"] > 2e6 and link["repairs"] < link["datagrams_sent"] / 4
    expect_never_costed_out(a, b, c, d)


def test_a_link_that_keeps_failing_is_held_down(network):
    a, b, c = build(network, "ab ac bc", timers={})
    stream = Stream(a, b, 2)
    held = []
    for _ in range(3):
        b.drop_data(a)
        wait_for(lambda: a.port(b)["status"] not in ("up", "lossy"), "the failure to be noticed")
        time.sleep(0.3)
        began = time.monotonic()
        b.mend()
        wait_for_port(a.router, 1, "up")
        held.append(time.monotonic() - began)
    stream.expect_delivered()
    assert held[1] >= 0.75 and held[2] >= 1.5
