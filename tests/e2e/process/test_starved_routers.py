"""One router gets a few percent of a core, among others that have all they need (rule L9)."""
import sys
import time
from pathlib import Path

import pytest

from circuits import paused
from customers import Background
from routers import wait_for
from test_link_faults import build

pytestmark = pytest.mark.root

# Up to a million packets a second. The kernel passes 64 as one.
FLOOD = """
import socket, sys, time
flows = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(32)]
for flow in flows:
    flow.setsockopt(socket.IPPROTO_UDP, 103, 20)  # UDP_SEGMENT
print(flush=True)
end = time.monotonic() + 90
while time.monotonic() < end:
    for flow in flows:
        flow.sendto(bytes(64 * 20), (sys.argv[1], 9))
    time.sleep(0.002)
"""
DRAINS_ITSELF = "keeps transit traffic away"
TAKE = """
import socket, sys
server = socket.create_server(("", 9000))
print(flush=True)
assert len(server.accept()[0].makefile("rb").read()) == int(sys.argv[1])
"""
GIVE = """
import socket, sys
client = socket.socket()
client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
print(flush=True)
client.connect((sys.argv[1], 9000))
client.sendall(bytes(int(sys.argv[2])))
"""


class Starvation(Background):
    def __init__(self, router):
        self.router = router
        super().__init__()

    def step(self):
        with paused(self.router):
            time.sleep(0.05)
        time.sleep(0.001)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()


def flood(source, sink):
    address = f"10.{sink.router.number}.0.9"
    sink.sh(f"ip route add blackhole {address}")
    source.serve(sys.executable, "-c", FLOOD, address)


def shed_by(site):
    return site.router.counter("drops", "queue_full")


@pytest.mark.big  # If the other two routers are short of CPU as well, TCP's round trip nears a second.
@pytest.mark.usefixtures("calm_host")
def test_tcp_keeps_a_share_beside_a_flood(network):
    a, b, c = build(network, "ab bc")
    taker = c.serve(sys.executable, "-c", TAKE, str(2 << 20))
    with Starvation(b.router):
        flood(a, c)
        wait_for(lambda: shed_by(a), "an overload")
        a.serve(sys.executable, "-c", GIVE, c.address, str(2 << 20))
        assert taker.wait(60) == 0


def test_tcp_keeps_a_share_beside_a_flood_at_the_ingress_of_both(network):
    a, b = build(network, "ab")
    taker = b.serve(sys.executable, "-c", TAKE, str(400_000))
    with Starvation(a.router):
        flood(a, b)
        wait_for(lambda: a.router.counter("io", "stale"), "an overload")
        a.serve(sys.executable, "-c", GIVE, b.address, str(400_000))
        assert taker.wait(60) == 0


@pytest.mark.parametrize("mode", ["legacy", "multipath"])
def test_traffic_leaves_a_starved_router_for_a_way_with_room(network, mode):
    a, b, _, d, z = build(network, "ab bz ac cd dz", mode=mode)

    def sheds_nothing_for_three_seconds():
        shed = shed_by(a)
        time.sleep(3)
        return shed_by(a) == shed and a.router.route_to(z.router) == ["a", "c", "d"]

    with Starvation(b.router):
        flood(a, z)
        wait_for(lambda: "(shrunk)" in a.router.log() or DRAINS_ITSELF in b.router.log(), "a verdict")
        wait_for(sheds_nothing_for_three_seconds, "the loss to end")
    assert d.port(z)["counters"]["packets_out"] > 0
    wait_for(lambda: a.router.route_to(z.router) == ["a", "b"], "the link to return")


def test_a_router_that_mostly_stands_still_drains_itself_until_that_ends(network):
    a, b, _, _, z = build(network, "ab bz ac cd dz")
    with Starvation(b.router):
        flood(a, b)
        b.router.wait_for_log(DRAINS_ITSELF)
        wait_for(lambda: z.router.route_to(a.router) == ["z", "d", "c"], "an idle link to be left too")
    b.router.wait_for_log("takes transit traffic back")


def test_no_worker_has_to_enlarge_the_table_of_descriptors(network):
    a, _ = build(network, "ab")
    status = Path(f"/proc/{a.router.process.pid}/status").read_text()
    assert int(status.partition("FDSize:")[2].split()[0]) >= 1024
