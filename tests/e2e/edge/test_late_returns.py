"""A packet that is handed back in time is not delivered again, whatever befalls the router."""
import os
import signal
import sys
import time

import pytest

from circuits import Circuit, paused, start_edge
from customers import Customer, ip_packet
from raw_packets import UDP, Ends
from routers import wait_for
from test_restarts import has_ended, keeper_of
from test_tun_device import two_hosts

# Each frame stands for 64 packets, which the router must refuse one by one.
FILL_THE_DEVICE = """
import signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print(flush=True)
signal.sigwait([signal.SIGUSR1])
client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
client.setsockopt(socket.IPPROTO_UDP, 103, 8)  # UDP_SEGMENT
for _ in range(30_000):
    client.sendto(bytes(512), ("10.77.0.9", 9))
"""


def copies_delivered(sender, returner, receiver):
    def is_followed():
        returner.send(receiver.address, b"last", source=sender.address)
        return b"last" in receiver.received

    wait_for(is_followed, "a later packet")
    return receiver.received.count(b"once")


@pytest.mark.parametrize("in_transit", [False, True])
def test_a_packet_that_waits_out_another_routers_pause_is_not_delivered_again(network, in_transit):
    a, b, transit, border = network.build("ab bc cd")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, receiver, upstream = Customer(a), Customer(b), Customer(border)
    sender.send(receiver.address, b"once")
    receiver.wait_for(b"once")
    with paused(transit if in_transit else border):
        upstream.send_raw(ip_packet(sender.address, receiver.address, b"once", ttl=62))
        time.sleep(1.35)
    assert copies_delivered(sender, upstream, receiver) == 1


def crash(router, loses_memory):
    """Returns the reason for which its next life refuses a copy."""
    if loses_memory:
        keeper = keeper_of(router)
        router.pause()  # Or it would start another.
        os.kill(keeper, signal.SIGKILL)
        wait_for(lambda: has_ended(keeper), "the keeper's end")
    router.kill()
    return "restarting" if loses_memory else "handed_back"


@pytest.mark.parametrize("loses_memory", [False, True])
def test_a_packet_that_returns_after_a_restart_is_not_delivered_again(network, loses_memory):
    a, border = network.build("ab")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, receiver = Customer(a), Customer(border)
    sender.send(receiver.address, b"once")
    receiver.wait_for(b"once")
    reason = crash(border, loses_memory)
    deadline = time.monotonic() + 0.5
    border.start()
    copy = ip_packet(sender.address, receiver.address, b"once", ttl=62)
    receiver.send_raw(copy)
    while time.monotonic() < deadline:
        receiver.send_raw(copy)
        time.sleep(0.01)
    wait_for(lambda: border.counter("drops", reason) > 0, "a copy to be refused")
    assert copies_delivered(sender, receiver, receiver) == 1


@pytest.mark.root
def test_a_packet_that_waits_behind_a_flood_is_not_delivered_again(network):
    hosts, (a, border) = two_hosts(network)
    border.config["access"]["extra_sources"] = ["10.1.0.0/16"]
    for host, router in zip(hosts, (a, border)):
        start_edge(host, router)
    near, far = Circuit(network, hosts[0], 1), Circuit(network, hosts[1], 2)
    hosts[1].sh("ip link set pl0 txqueuelen 32000; ip route add default dev pl0 table 7;"
                "ip rule add iif circuit lookup 7")
    network.converge()
    ends = Ends("10.1.0.2", "10.2.9.9")
    near.send([ends.packet(UDP, ends.udp(1, b"once"))])
    delivered = far.receive(1)
    flood = hosts[1].serve(sys.executable, "-c", FILL_THE_DEVICE)
    with paused(border):
        flood.send_signal(signal.SIGUSR1)
        assert flood.wait() == 0
        far.send(delivered)
    for _ in range(14):  # It goes on working, but too slowly, as when it is short of CPU.
        time.sleep(0.001)
        with paused(border):
            time.sleep(0.1)

    def is_followed():
        far.send([ends.packet(UDP, ends.udp(1, b"last"))])
        delivered.extend(far.receive())
        return delivered[-1].endswith(b"last")

    wait_for(is_followed, "a later packet")
    assert sum(packet.endswith(b"once") for packet in delivered) == 1


def test_a_fresh_fragment_arrives_though_it_comes_before_its_first(network):
    a = network.add("a")
    network.start()
    customer, ends = Customer(a), Ends("10.1.0.1", "10.1.0.2")
    _, later = ends.fragments(UDP, ends.udp(1, bytes(2000)), 0, 1200)
    customer.send_raw(ip_packet(*ends, b"other" * 50, ttl=128) * 100 + later)
    wait_for(lambda: a.counter("data", "delivered") + a.counter("drops", "handed_back") > 100, "all of them")
    assert a.counter("drops", "handed_back") == 0


def is_delivered_again_after_a_restart(network, source, loses_memory):
    a, b, border = network.build("ab bc")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    receiver, upstream = Customer(b), Customer(border)
    sender = Customer(a) if source.startswith("10.1.") else upstream
    for attempt in range(5):  # A busy host may not restart it in time.
        payload = b"once %d" % attempt
        wait_for(lambda: sender.send(receiver.address, b"ready " + payload, source) or
                 b"ready " + payload in receiver.received, "a way")
        deadline = time.monotonic() + 0.9
        sender.send(receiver.address, payload, source)
        receiver.wait_for(payload)
        reason = crash(b, loses_memory)
        b.start()
        while time.monotonic() < deadline:
            upstream.send_raw(ip_packet(source, receiver.address, payload, ttl=62))
            time.sleep(0.01)
        is_refused = b.counter("drops", reason) > 0
        wait_for(lambda: upstream.send(receiver.address, b"after " + payload, source) or
                 b"after " + payload in receiver.received, "a later packet")
        if receiver.received.count(payload) > 1:
            return True
        if is_refused:
            return False
    pytest.fail("it never came back in time")


@pytest.mark.parametrize("loses_memory", [False, True])
def test_a_packet_that_returns_by_another_router_is_known_after_a_restart(network, loses_memory):
    assert not is_delivered_again_after_a_restart(network, "10.1.0.1", loses_memory)


def test_a_stall_does_not_carry_a_returned_packet_past_its_egresss_first_second(network):
    a, b, border = network.build("ab bc")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, receiver, upstream = Customer(a), Customer(b), Customer(border)
    began = time.monotonic()
    sender.send(receiver.address, b"once")
    receiver.wait_for(b"once")
    crash(b, loses_memory=True)
    b.start()
    time.sleep(max(began + 0.8 - time.monotonic(), 0))
    with paused(border):
        upstream.send_raw(ip_packet(sender.address, receiver.address, b"once", ttl=62))
        is_in_time = time.monotonic() < began + 1
        time.sleep(0.4)
    assert copies_delivered(sender, upstream, receiver) == 1 or not is_in_time


def test_a_packet_from_the_internet_that_returns_by_a_border_is_known_after_a_restart(network):
    assert not is_delivered_again_after_a_restart(network, "203.0.113.1", loses_memory=False)


def test_a_packet_that_a_customer_kept_for_half_a_second_is_known_after_a_stall(network):
    a, b, border = network.build("ab bc")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    sender, receiver, upstream = Customer(a), Customer(b), Customer(border)
    for attempt in range(5):  # On a busy host it may wait so long that it is dropped as stale.
        payload, began = b"once %d" % attempt, time.monotonic()
        sender.send(receiver.address, payload)
        receiver.wait_for(payload)
        time.sleep(0.6)
        with paused(border):
            upstream.send_raw(ip_packet(sender.address, receiver.address, payload, ttl=62))
            time.sleep(0.7)
        wait_for(lambda: upstream.send(receiver.address, b"after " + payload) or
                 b"after " + payload in receiver.received, "a later packet")
        assert receiver.received.count(payload) == 1 or time.monotonic() > began + 2
        if b.counter("drops", "handed_back") > 0:
            return
    pytest.fail("it never came back in time")


def test_one_of_two_owners_restarts_without_refusing_a_foreign_source(network):
    a, near, far = network.build("ab ac")
    a.config["access"]["extra_sources"] = ["203.0.113.0/24"]
    near.config["prefixes"].append("10.9.0.0/16")
    far.config["prefixes"] += ["10.9.0.0/16", "0.0.0.0/0"]
    network.start()
    sender, receiver = Customer(a), Customer(near)
    near.stop()
    near.start()
    wait_for(lambda: sender.send("10.9.0.1", b"new", "203.0.113.1") or b"new" in receiver.received, "a way")
    assert near.counter("drops", "restarting") == 0
