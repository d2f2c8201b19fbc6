"""A link that has room loses nothing to its own reports, to its queue, or to a rate that it once had."""
import sys
import time

import pytest

from routers import wait_for
from test_link_faults import Stream, build, set_capacity, wait_until_full

pytestmark = pytest.mark.root

RECOVERY_S = 2
# Sends 30 bursts of 60 packets. A late one delays the rest, so they never run together.
BURSTS = """
import socket, sys, time
flow = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for _ in range(30):
    for _ in range(60):
        flow.sendto(bytes(1200), (sys.argv[1], 8999))
    time.sleep(0.15)
"""


def test_the_reports_of_many_workers_leave_room_on_a_slow_way_back(network):
    a, b = build(network, "ab", workers=16)
    set_capacity(b, a, 1)
    download = Stream(a, b, 8, size=200).run_for(2000)
    upload = Stream(b, a, 0.5)
    download.run_for(15000)
    upload.expect_delivered()
    download.stop()


def test_bursts_that_a_link_has_room_for_are_not_dropped(network):
    a, b = build(network, "ab")
    set_capacity(a, b, 5)
    received = b.count("bursts", "udp dport 8999")
    b.sh("nft add rule ip t input udp dport 8999 drop")
    a.run(sys.executable, "-c", BURSTS, b.address)
    wait_for(lambda: received() == 30 * 60, "all packets", timeout=5)


def test_a_learnt_rate_ends_while_the_link_rests(network):
    a, b = build(network, "ab")
    a.shape(b, 2)
    flood = Stream(a, b, 4)
    wait_until_full(a, b)
    flood.stop()
    wait_for(lambda: a.port(b)["queue_bytes"] == 0, "the queue to drain")
    drained = time.monotonic()
    a.sh("tc qdisc del dev wire-ab root")
    wait_for(lambda: not a.port(b)["rate_mbps"], "the rate to be forgotten", timeout=30)
    time.sleep(max(0, drained + RECOVERY_S - time.monotonic()))
    Stream(a, b, 20).run_for(2000).expect_delivered()
