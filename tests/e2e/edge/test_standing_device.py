"""A TUN device that is never empty, as TCP keeps it at a busy ingress."""
import socket
import time
from collections import deque
from pathlib import Path

import pytest

from circuits import open_socket, paused
from known_issues import expect_owed, known_issue
from routers import wait_for
from test_like_linux import WITHOUT_BPF
from wired_hosts import Host

pytestmark = pytest.mark.root

UDP_SEGMENT = 103
SEGMENTS = 64
EXPEDITED = 46 << 2
STANDING_FRAMES = 1500
# Without these the kernel is stricter with a filter.
AS_THE_SERVICE = ["setpriv", "--bounding-set=-perfmon,-sys_admin"]


def start_ingress(network, is_moved, tos=0, wrapper=()):
    host, router = Host(network), network.add("a", access={"tun": "pl0"})
    router.start(wrapper=[*host.wrapper, *wrapper])
    host.sh("ip address add 10.1.0.1/16 dev pl0; ip route add 10.0.0.0/8 dev pl0")
    if is_moved:
        first, host = host, Host(network)
        first.sh(f"ip link set pl0 netns {host.pid}")
        host.sh("ip link set pl0 up; ip address add 10.1.0.1/8 dev pl0")
    sender = open_socket(network, host, socket.AF_INET)
    sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 8)
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, tos)

    def send(frames):
        for _ in range(frames):
            sender.sendto(bytes(8 * SEGMENTS), ("10.77.0.9", 9))

    return host, router, send


def frames_read(host):
    return int(Path(f"/proc/{host.pid}/net/dev").read_text().split("pl0:")[1].split()[9])


def keep_a_queue(host, router, send, seconds):
    """Lets the router read a part, and tops the queue up. Returns how long a frame can have waited."""
    first = sent = frames_read(host)
    began = time.monotonic()
    top_ups, longest = deque([(began, first)]), 0
    while time.monotonic() < began + seconds:
        with paused(router):
            read = frames_read(host)
            send(read + STANDING_FRAMES - sent)
            sent = read + STANDING_FRAMES
            top_ups.append((time.monotonic(), sent))
            time.sleep(0.02)
        while frames_read(host) < read + STANDING_FRAMES // 4:
            assert time.monotonic() < began + 30
        longest = max(longest, time.monotonic() - top_ups[0][0])
        while top_ups[1][1] <= read:
            top_ups.popleft()
    wait_for(lambda: frames_read(host) >= sent, "the queue to empty")
    return max(longest, time.monotonic() - top_ups[0][0])


@pytest.mark.big  # It counts on the router reading every frame in time.
@pytest.mark.usefixtures("calm_host")
@pytest.mark.parametrize("is_moved, length", [(False, 32_000), (True, 2000)])
def test_a_queue_that_is_never_empty_loses_no_fresh_packet(network, is_moved, length):
    host, router, send = start_ingress(network, is_moved)
    host.sh(f"ip link set pl0 txqueuelen {length}")
    for _ in range(10):  # On a host that stalls, frames do grow old.
        before = router.counter("io", "stale")
        longest_wait = keep_a_queue(host, router, send, 2)
        if router.counter("io", "stale") == before:
            return
        assert longest_wait > 0.7
    pytest.fail("the host stalled in every run")


def test_several_workers_get_no_longer_queue_where_nothing_can_keep_it_short(network):
    host, router = Host(network), network.add("a", access={"tun": "pl0"}, workers=4)
    router.start(wrapper=[*host.wrapper, *WITHOUT_BPF])
    host.sh("ip link show pl0 | grep -w 'qlen 2000'")


def test_what_overflows_a_device_in_another_namespace_is_counted(network):
    _, router, send = start_ingress(network, is_moved=True)
    with paused(router):
        send(3000)
    wait_for(lambda: router.counter("io", "access_overflow") >= 1000, "the drops to be counted", timeout=10)


def calls_delivered(network, tos, other_addresses=0, wrapper=()):
    """Of 40 packets, each of which comes just after a flood has filled the device. The best of a few tries,
    since frames grow stale on a host that stalls."""
    host, router, send = start_ingress(network, is_moved=False, wrapper=wrapper)
    host.sh("ip address add fd00:1::1/32 dev pl0")
    calls = {"10.1.0.2": open_socket(network, host, socket.AF_INET),
             "fd00:1::2": open_socket(network, host, socket.AF_INET6)}
    calls["10.1.0.2"].setsockopt(socket.IPPROTO_IP, socket.IP_TOS, tos)
    calls["fd00:1::2"].setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, tos)
    scatterer = open_socket(network, host, socket.AF_INET)
    host.sh("sysctl -qw net.ipv4.ip_forward=0")  # Or it would hand them back.

    def overload(turns, voice):
        for _ in range(turns):
            with paused(router):
                read, deadline = frames_read(host), time.monotonic() + 1
                send(2100)
                for number in range(other_addresses):
                    scatterer.sendto(b"flood", (f"10.78.0.{number}", 9))
                for address, call in voice.items():
                    call.sendto(b"voice", (address, 9))
                time.sleep(0.02)
            while frames_read(host) < read + 400 and time.monotonic() < deadline:
                continue

    for _ in range(5):
        before = router.counter("data", "delivered")
        overload(5, {})
        overload(20, calls)
        overload(10, {})
        delivered = router.counter("data", "delivered") - before
        if delivered == 40 or (wrapper == WITHOUT_BPF and delivered == 0):
            break
    wait_for(lambda: router.counter("io", "access_overflow") > 10_000, "the others' drops to be counted")
    return delivered


def test_an_overloaded_ingress_keeps_room_for_voice(network):
    assert calls_delivered(network, EXPEDITED, other_addresses=250) == 40


def test_an_overloaded_ingress_keeps_room_for_other_customers(network):
    assert calls_delivered(network, tos=0, wrapper=AS_THE_SERVICE) == 40


@known_issue("nothing else can choose what a TUN device drops")
def test_an_overloaded_ingress_keeps_room_for_voice_without_cap_bpf(network):
    expect_owed(calls_delivered(network, EXPEDITED, wrapper=WITHOUT_BPF), owed=40, known=0)


def test_a_flood_of_voice_shuts_out_no_other_packet(network):
    """Each other packet comes when the router has read a few frames, but fewer than are kept for voice."""
    host, router, send = start_ingress(network, is_moved=False, tos=EXPEDITED)
    host.sh("sysctl -qw net.ipv4.ip_forward=0; ip link set pl0 txqueuelen 16000")
    other = open_socket(network, host, socket.AF_INET)
    time.sleep(0.5)  # For the router to see the length.

    def others_delivered():
        before, room = router.counter("data", "delivered"), 16_000
        for turn in range(80):
            with paused(router):
                if turn >= 40:
                    other.sendto(b"other", ("10.1.0.2", 9))
                send(room + 200)
                read, deadline = frames_read(host), time.monotonic() + 1
            while (room := frames_read(host) - read) < 400 and time.monotonic() < deadline:
                continue
        time.sleep(1)  # No frame waits longer.
        return router.counter("data", "delivered") - before

    assert any(others_delivered() >= 10 for _ in range(5))  # On a host that stalls, frames grow stale.
