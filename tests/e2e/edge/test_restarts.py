"""A restart keeps the device and the memory of deliveries, and other routers hold its packets meanwhile."""
import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from circuits import Circuit
from customers import Customer, ip_packet
from known_issues import expect_owed, known_issue
from marked_traffic import Wire
from raw_packets import UDP, Ends
from routers import wait_for
from wired_hosts import Host, endpoint

ICMP = 1
# Prints what it could get from a keeper as another user.
ASK_AS_NOBODY = """
import os, socket, sys
os.setuid(65534)
client = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
client.connect("\\0plantain-keep/" + sys.argv[1])
print(socket.recv_fds(client, 1, 8)[1])
"""


def restarts_within_a_second(test):
    """Packets wait no longer, and beside other tests' namespaces and files a start can take two."""
    return pytest.mark.big(pytest.mark.usefixtures("calm_host")(test))


def keeper_of(router):
    def find():
        pid = router.process.pid
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            if Path(f"/proc/{child}/comm").read_text() == "plantain-keep\n" and not has_ended(child):
                return int(child)

    return wait_for(find, "the keeper")


def has_ended(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    except (FileNotFoundError, ProcessLookupError):
        return True


class Line:
    """A single-homed edge, a router in transit and a far edge. The routers make their own devices."""

    def __init__(self, network, workers=1):
        self.network, self.hosts = network, [Host(network) for _ in range(3)]
        routers = [network.add(name, listen=endpoint("0.0.0.0"), access={}) for name in "amb"]
        self.edge, _, self.far_edge = routers
        for wire in 0, 1:
            left, right = self.hosts[wire:wire + 2]
            left.wire(right, f"wire{wire}", f"192.0.{wire}.0/31", f"192.0.{wire}.1/31")
            for end, port in enumerate(network.link(*routers[wire:wire + 2])):
                port["neighbor"] = endpoint(f"192.0.{wire}.{1 - end}")
        self.near, self.far = Circuit(network, self.hosts[0], 1), Circuit(network, self.hosts[2], 3)
        for router in self.edge, self.far_edge:
            router.config.update(access={"tun": "pl0"}, capture={"circuits": ["circuit"]}, workers=workers)
        for host, router in zip(self.hosts, routers):
            router.start(wrapper=host.wrapper)
        network.converge()
        for sender, receiver, ends in self.ways():
            ready = ends.packet(UDP, ends.udp(1, b"ready"))
            wait_for(lambda: sender.send([ready]) or receiver.receive(), "a way")

    def ways(self):
        return [(self.near, self.far, Ends("10.1.0.2", "10.3.9.9")),
                (self.far, self.near, Ends("10.3.0.2", "10.1.9.9"))]

    def device_index(self):
        return self.hosts[0].sh("ip -oneline link show pl0 2>/dev/null | cut -d: -f1")

    def start_edge(self):
        self.edge.start(wrapper=self.hosts[0].wrapper)


def numbered(ends, number):
    return ends.packet(UDP, ends.udp(1 + number % 16, b"<%06d>" % number))


def numbers_in(packets):
    return [int(packet[-7:-1]) for packet in packets if packet.endswith(b">") and packet[9] == UDP]


def send_during(action, send):
    """Returns how many it has sent, at up to 1,000 a second."""
    sent = 0
    with ThreadPoolExecutor(1) as thread:
        acted = thread.submit(action)
        while not acted.done():
            send(sent)
            sent += 1
            time.sleep(0.001)
        acted.result()
    return sent


@pytest.mark.root
@pytest.mark.parametrize("workers", [1, 2])
@restarts_within_a_second
def test_a_single_homed_edges_planned_restart_loses_nothing(network, workers):
    line = Line(network, workers)
    index = line.device_index()

    def restart():
        line.edge.stop()
        line.start_edge()
        network.converge()

    def send(number):
        for sender, _, ends in line.ways():
            sender.send([numbered(ends, number)])

    sent = send_during(restart, send)
    for _, receiver, _ in line.ways():
        packets = []
        wait_for(lambda: packets.extend(receiver.receive()) or sent - 1 in numbers_in(packets), "the last")
        assert not [packet for packet in packets if packet[9] == ICMP]
        wait_for(lambda: packets.extend(receiver.receive()) or len(numbers_in(packets)) >= sent, "all", 5)
        assert sorted(numbers_in(packets)) == list(range(sent))
    assert line.device_index() == index
    assert line.far_edge.counter("data", "held") > 0


@pytest.mark.root
@restarts_within_a_second
def test_what_customers_send_after_a_crash_waits_in_the_device(network):
    line = Line(network)
    (near, far, ends), _ = line.ways()
    line.edge.kill()
    near.send(numbered(ends, number) for number in range(100))
    line.start_edge()
    packets = []
    wait_for(lambda: packets.extend(far.receive()) or 99 in numbers_in(packets), "the last")
    assert numbers_in(packets) == list(range(100))


@pytest.mark.root
def test_what_waited_out_a_hang_and_a_restart_is_dropped_as_stale(network):
    line = Line(network)
    (near, far, ends), _ = line.ways()
    line.edge.pause()
    near.send(numbered(ends, number) for number in range(100))
    time.sleep(1)
    line.edge.kill()
    line.start_edge()
    packets = []
    wait_for(lambda: near.send([numbered(ends, 100)]) or packets.extend(far.receive()) or numbers_in(packets),
             "a later packet")
    assert set(numbers_in(packets)) == {100}
    assert line.edge.counter("io", "stale") >= 100


@pytest.mark.root
def test_a_router_that_stays_away_leaves_nothing_and_is_never_called_unreachable(network):
    line = Line(network)
    _, (far, near, ends) = line.ways()
    keeper = keeper_of(line.edge)
    line.edge.stop()

    def send_until(condition):
        wait_for(lambda: far.send([numbered(ends, 0)]) or condition(), "the next step")

    send_until(lambda: not line.device_index())
    send_until(lambda: has_ended(keeper))
    line.start_edge()
    send_until(lambda: numbers_in(near.receive()))
    assert line.far_edge.counter("drops", "restarting") > 0
    assert line.far_edge.counter("data", "icmp_sent") == 0


@pytest.mark.root
@pytest.mark.parametrize("before, after", [(1, 2), (3, 2), (2, 3), (2, 1)])
def test_a_restart_may_change_the_number_of_workers(network, before, after):
    line = Line(network, before)
    (near, far, ends), _ = line.ways()
    line.edge.kill()
    line.edge.config["workers"] = after
    line.start_edge()
    network.converge()
    packets = []
    wait_for(lambda: near.send(numbered(ends, number) for number in range(16)) or
             packets.extend(far.receive()) or len(set(numbers_in(packets))) == 16, "every flow")


@pytest.mark.root
@pytest.mark.parametrize("is_ready_made", [False, True])
def test_without_capture_only_a_ready_made_device_stays_open(network, is_ready_made):
    host, router = Host(network), network.add("a", listen=endpoint("0.0.0.0"), access={"tun": "pl0"})
    if is_ready_made:
        host.sh("ip tuntap add pl0 mode tun")
    router.start(wrapper=host.wrapper)
    keeper = keeper_of(router)
    wait_for(lambda: "memfd" in host.sh(f"ls -l /proc/{keeper}/fd || true"), "the keeper to hold something")
    os.kill(keeper, signal.SIGSTOP)  # Or it might give the device up first.
    try:
        router.kill()
        assert ("LOWER_UP" in host.sh("ip link show pl0 2>&1 || true")) == is_ready_made
    finally:
        os.kill(keeper, signal.SIGCONT)


@restarts_within_a_second
def test_packets_that_are_on_long_links_at_the_goodbye_are_not_lost(network):
    edge, transit, far = (network.add(name) for name in "amb")
    Wire(edge, transit, delay=0.04)
    Wire(transit, far, delay=0.02)
    network.start()
    sender, receiver = Customer(far), Customer(edge)
    sent = send_during(lambda: (edge.stop(), edge.start(), network.converge()),
                       lambda number: sender.send(receiver.address, b"%d" % number))
    wait_for(lambda: len(receiver.received) >= sent, "all of them", 10)
    assert sorted(map(int, receiver.received)) == list(range(sent))


def copies_after(network, restart):
    """Of a packet from the Internet, which its customer hands to the border again."""
    edge, border = network.routers
    receiver, upstream = Customer(edge), Customer(border)
    upstream.send(receiver.address, b"once", "203.0.113.1")
    receiver.wait_for(b"once")
    restart()
    copy = ip_packet("203.0.113.1", receiver.address, b"once", ttl=62)
    wait_for(lambda: upstream.send_raw(copy) or edge.counter("drops", "handed_back") > 0 or
             receiver.received.count(b"once") > 1, "a copy to reach its egress")
    return receiver.received.count(b"once")


@known_issue("only a second of refusing everything could tell the copy from a fresh packet")
def test_a_returned_packet_is_known_though_the_keeper_was_killed_too(network):
    def restart():
        keeper = keeper_of(a)
        a.pause()  # Or it would start another.
        os.kill(keeper, signal.SIGKILL)
        wait_for(lambda: has_ended(keeper), "its end")
        a.kill()
        a.start()
        network.converge()

    a, border = network.build("ab")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    expect_owed(copies_after(network, restart) == 1, True, known=False)


@restarts_within_a_second
def test_a_keeper_that_is_killed_is_replaced(network):
    a, border = network.build("ab")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()
    first = keeper_of(a)
    os.kill(first, signal.SIGKILL)
    wait_for(lambda: has_ended(first), "its end")
    assert keeper_of(a) != first
    a.ask("status")  # The turn that started it is over.
    assert copies_after(network, lambda: (a.kill(), a.start())) == 1


@pytest.mark.root
@restarts_within_a_second
def test_a_keeper_serves_no_other_user(network):
    a, border = network.build("ab")
    border.config["prefixes"].append("0.0.0.0/0")
    network.start()

    def restart():
        a.kill()
        asked = subprocess.run([sys.executable, "-c", ASK_AS_NOBODY, a.address], stdout=subprocess.PIPE)
        assert asked.stdout == b"[]\n"
        a.start()

    assert copies_after(network, restart) == 1


@pytest.mark.parametrize("is_quick", [True, False])
def test_a_restarted_owner_serves_an_asymmetric_source_and_its_own_customers_at_once(network, is_quick):
    a, b, _ = network.build("ab bc")
    a.config["access"]["extra_sources"] = ["10.3.0.0/16"]
    network.start()
    sender, receiver = Customer(a), Customer(b)
    keeper = keeper_of(b)
    b.stop()
    wait_for(lambda: is_quick or has_ended(keeper), "the keeper to give up")
    b.start()
    wait_for(lambda: sender.send(receiver.address, b"a", "10.3.0.1") or b"a" in receiver.received, "a way")
    wait_for(lambda: receiver.send(receiver.address, b"own") or b"own" in receiver.received, "a way")
    assert b.counter("drops", "restarting") == 0


@pytest.mark.root
@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_router_starts_though_its_keeper_is_frozen(network, end):
    line = Line(network)
    (near, far, ends), _ = line.ways()
    keeper = keeper_of(line.edge)
    os.kill(keeper, signal.SIGSTOP)
    try:
        getattr(line.edge, end)()
        line.start_edge()
        assert has_ended(keeper)
    finally:
        if not has_ended(keeper):
            os.kill(keeper, signal.SIGKILL)
    wait_for(lambda: near.send([numbered(ends, 1)]) or numbers_in(far.receive()), "a way")
    assert keeper_of(line.edge) != keeper


def test_data_for_the_last_life_is_not_called_malformed(network):
    """It comes before the workers have their sockets. The frozen keeper makes that time long enough."""
    a, _ = network.build("ab")
    a.start()
    keeper = keeper_of(a)
    os.kill(keeper, signal.SIGSTOP)
    address, port = a.config["listen"].rsplit(":", 1)
    try:
        a.kill()
        with socket.socket(type=socket.SOCK_DGRAM) as neighbor:
            def send(number):
                kind = [32, 64][number % 2]  # A report, and data.
                if number < 20 or number % 100 < 2:
                    neighbor.sendto(bytes([2, kind, 1, 1]) + bytes(60), (address, int(port) + 2))
            send_during(a.start, send)
    finally:
        if not has_ended(keeper):
            os.kill(keeper, signal.SIGKILL)
    a.stop()
    assert "malformed" not in a.log()
