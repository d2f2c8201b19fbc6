"""A link is judged by the traffic that suffers, whatever else passes or overflows."""
import contextlib
import ctypes
import itertools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from customers import Customer, Relay
from routers import wait_for
from test_intruders import DATA, FIRST_DATA_KIND
from test_link_faults import ECN_CAPABLE, VOICE, Stream, build, expect_never_costed_out
from test_tun_device import two_hosts
from wired_hosts import wait_for_port

# Until its input ends, holds a router up again and again and overflows its data socket.
OVERFLOW = """
import os, select, signal, socket, sys
router, junk = int(sys.argv[1]), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while not select.select([sys.stdin], [], [], 0.2)[0]:
    os.kill(router, signal.SIGSTOP)
    for _ in range(1200):
        junk.sendto(bytes(60000), ("127.0.0.1", 7002))
    os.kill(router, signal.SIGCONT)
"""


@pytest.mark.root
def test_traffic_leaves_a_link_that_drops_one_class(network):
    a, b, c = build(network, "ab ac bc")
    Stream(a, b, 2).run_for(50)
    b.drop_data(a, "ip dscp ef")
    Stream(a, b, 0.2, size=160, tos=VOICE)
    wait_for(lambda: (port := a.port(b))["status"] == "lossy" and port["loss"] == 1, "the loss to be shown")
    assert a.port(b)["reason"] == "class_shut_out" and "one class gets no answer" in a.router.log()
    wait_for(lambda: a.router.route_to(b.router) == ["a", "c"], "the way round")
    Stream(a, b, 0.2, size=160, tos=VOICE).run_for(100).expect_delivered()
    b.mend()
    wait_for_port(a.router, 1, "up")


@pytest.mark.root
def test_polls_do_not_clear_a_link_that_loses_data(network):
    a, b, c = build(network, "ab ac bc")
    b.drop_data(a, "@th,72,8 '>=' 64")  # The datagram's kind.
    Stream(a, b, 2)
    wait_for_port(a.router, 1, "lossy")
    wait_for(lambda: a.router.route_to(b.router) == ["a", "c"], "the way round")
    Stream(a, b, 1).run_for(600).expect_delivered()
    assert "lossy -> up" not in a.router.log()
    b.mend()
    wait_for_port(a.router, 1, "up")


@pytest.mark.root
def test_overflows_hide_no_failure(network):
    a, b, c = build(network, "ab ac bc", timers={})
    Stream(a, b, 2).run_for(50)
    with contextlib.ExitStack() as strangers:
        for site in a, b:
            command = [*site.wrapper, sys.executable, "-c", OVERFLOW, str(site.router.process.pid)]
            strangers.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE))
            wait_for(lambda: site.router.counter("io", "socket_overflow"), "an overflow")
        b.drop_data(a)
        wait_for(lambda: a.port(b)["status"] in ("down", "syncing"), "the link to be withdrawn", timeout=15)


@pytest.mark.root
@pytest.mark.parametrize("loses", [False, True])
def test_a_neighbours_overflows_are_told_from_the_links_loss(network, loses):
    a, b = build(network, "ab")
    Stream(a, b, 4).run_for(50)
    command = [*b.wrapper, sys.executable, "-c", OVERFLOW, str(b.router.process.pid)]
    with subprocess.Popen(command, stdin=subprocess.PIPE):
        wait_for(lambda: b.router.counter("io", "socket_overflow"), "an overflow")
        if loses:
            b.drop_data(a, "numgen inc mod 10 == 0")
            wait_for(lambda: a.port(b)["cause"] == "loss", "the loss to be graded", timeout=15)
        else:
            Stream(a, b, 4).run_for(1500)
            assert "(loss)" not in a.router.log()


@pytest.mark.root
def test_a_link_that_marks_everything_loses_nothing(network):
    a, b = build(network, "ab")
    b.sh("nft add rule ip t faults udp dport 7002 ip ecn set ce")
    marked = b.count("marked", "iifname pl0 ip ecn ce")
    Stream(a, b, 1).run_for(10).stop()
    for tos in 0, ECN_CAPABLE:
        Stream(a, b, 4, tos=tos).run_for(200).expect_delivered()
    assert marked() == 0 and b.port(a)["link"]["marks_ignored"] > 0
    expect_never_costed_out(a, b)


@pytest.mark.root
def test_tcp_crosses_a_link_that_drops_what_is_ecn_capable(network):
    a, b = build(network, "ab")
    a.sh("sysctl -w net.ipv4.tcp_ecn=1")  # Of its own namespace.
    b.drop_data(a, "ip ecn != not-ect")
    capable = b.count("capable", "iifname pl0 ip ecn ect0")
    b.serve("iperf3", "--server", "--forceflush")
    a.run("iperf3", "--client", b.address, "--bitrate", "20M", "--bytes", "5M")
    assert capable() > 0 and a.port(b)["link"]["ecn_failures"] > 0
    expect_never_costed_out(a, b)


def test_duplicates_hide_no_loss(network):
    a, b = network.add("a"), network.add("b")
    relay, turns = Relay(a, b), itertools.count()
    network.start()

    def lose_one_in_ten_and_repeat_three(datagram):
        if datagram[1] < FIRST_DATA_KIND:
            return datagram
        turn = next(turns) % 10
        if turn in (4, 6, 8):
            relay.send_as_a(DATA, datagram)
        return datagram if turn else None

    def is_lossy_under_traffic():
        for _ in range(10):
            sender.send(receiver.address, bytes(1000))
            time.sleep(0.005)
        return a.port(1)["status"] == "lossy"

    relay.alter = lose_one_in_ten_and_repeat_three
    sender, receiver = Customer(a), Customer(b)
    wait_for(is_lossy_under_traffic, "the loss to be graded")


@pytest.mark.parametrize("had_traffic", [True, False])
def test_a_resumed_router_drops_what_has_waited_for_seconds(network, had_traffic):
    a, b = network.build("ab")
    network.start()
    sender, receiver = Customer(a), Customer(b)
    if had_traffic:
        sender.send(receiver.address, b"before")
        receiver.wait_for(b"before")
    a.pause()
    wait_for(lambda: open(f"/proc/{a.process.pid}/stat").read().split()[2] == "T", "the router to stop")
    time.sleep(0.2)
    for _ in range(10):
        sender.send(sender.address, b"old")
    time.sleep(2)
    a.process.send_signal(signal.SIGCONT)
    sender.send(sender.address, b"new")
    sender.wait_for(b"new")
    assert sender.received == [b"new"]
    assert a.counter("io", "stale") >= 10


@contextlib.contextmanager
def held_after_its_poll(router):
    """Holds an idle worker where its next system call returns."""
    seize, interrupt, to_system_call, detach, any_thread = 0x4206, 0x4207, 24, 17, 0x40000000
    worker = next(int(task.name) for task in Path(f"/proc/{router.process.pid}/task").iterdir()
                  if (task / "comm").read_text().strip() == "data")

    def trace(request):
        assert ctypes.CDLL(None).ptrace(request, worker, None, None) == 0

    trace(seize)
    try:
        for request in interrupt, to_system_call, to_system_call:
            trace(request)
            os.waitpid(worker, any_thread)
        yield
    finally:
        trace(detach)


@pytest.mark.root
def test_what_waited_in_the_device_is_dropped_though_the_last_poll_found_it_empty(network):
    hosts, (a, b) = two_hosts(network)
    for host, router in zip(hosts, (a, b)):
        host.start(router)
    network.converge()
    with held_after_its_poll(a):
        hosts[0].run("bash", "-c", "for n in {1..50}; do echo $n >/dev/udp/10.1.0.7/9; done")
        time.sleep(3)
    wait_for(lambda: a.counter("io", "stale") + a.counter("data", "admitted") >= 50, "the old packets")
    time.sleep(0.2)
    assert a.counter("data", "admitted") == 0


@pytest.mark.root
def test_a_resumed_router_drops_what_has_waited_in_its_device(network):
    a, b = build(network, "ab")
    old = Stream(a, b, 1).run_for(10)
    a.router.pause()
    time.sleep(0.5)
    sent = old.stop()
    time.sleep(2)
    before = old.received()
    a.router.process.send_signal(signal.SIGCONT)
    wait_for(lambda: a.router.counter("io", "stale"), "the old packets to be dropped")
    Stream(a, b, 1).run_for(10)
    assert old.received() - before < (sent - before) / 2
