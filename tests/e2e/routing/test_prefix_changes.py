"""Prefixes that are withdrawn, or replaced, while link state is lost or routers restart."""
import socket
import sys
import time

import pytest

from customers import Customer, Relay, SlowRelay
from routers import wait_for
from simulated import loss_from, traffic
from test_tun_device import two_hosts

CONTROL = 2
ADDRESS = "172.16.1.44"
STEADY_SENDER = """
import socket, time
out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
print("ready", flush=True)
for _ in range(60_000):
    out.sendto(b"", ("10.9.0.1", 9))
    time.sleep(0.001)
"""


def hosts(count):
    return [f"172.16.{n >> 8}.{n & 255}/32" for n in range(count)]


def advertises(datagram, address):
    return datagram[1] == CONTROL and b"\x04\x20" + socket.inet_aton(address) in datagram


def test_prefixes_that_were_withdrawn_cost_a_restart_nothing(network):
    owner, other = network.add("a"), network.add("b")
    relay = Relay(owner, other)
    own = owner.config["prefixes"]
    owner.config["prefixes"] = own + hosts(30_000)
    network.start()
    owner.config["prefixes"] = own
    owner.reload()
    network.converge()
    other.kill()
    relay.from_a.clear()
    network.start()
    # What a busy host has to be sent twice counts once. Fifty empty parts would take 1,850 bytes.
    items = {datagram[42:-16] for _, datagram in list(relay.from_a) if datagram[1] == CONTROL}
    assert 0 < sum(map(len, items)) < 1850


@pytest.mark.parametrize("stays", [0, 300_000], ids=["withdrawn", "live"])
def test_a_restart_behind_a_slow_link_is_over_in_two_seconds_after_a_leak(network, stays):
    owner, other = network.add("a"), network.add("b")
    relay = SlowRelay(owner, other)
    leaked = [f"172.{16 + (n >> 16)}.{n >> 8 & 255}.{n & 255}/32" for n in range(900_000)]
    own = owner.config["prefixes"]
    owner.config["prefixes"] = own + leaked
    network.start()
    owner.config["prefixes"] = own + leaked[:stays]
    owner.reload()
    network.converge()
    other.kill()
    relay.is_slow = True
    sender, receiver = Customer(other), Customer(owner)
    destination = leaked[stays - 1].removesuffix("/32") if stays else receiver.address
    end = time.monotonic() + 2
    other.launch()
    while time.monotonic() < end and not receiver.received:
        sender.send(destination, b"in time")
        time.sleep(0.02)
    assert receiver.received


def test_a_split_prefix_stays_with_its_owner_though_a_datagram_is_lost(network):
    owner, ingress = network.add("a"), network.add("b", prefixes=["0.0.0.0/0"])
    relay = Relay(owner, ingress)
    owner.config["prefixes"] = ["172.16.0.0/16"]
    network.start()
    sender, receiver, lost = Customer(ingress), Customer(owner), []

    def lose_it_once(datagram):
        if lost or not advertises(datagram, ADDRESS):
            return datagram
        lost.append(datagram)

    relay.alter = lose_it_once
    owner.config["prefixes"] = hosts(1000)
    owner.write()
    owner.hang_up()
    wait_for(lambda: lost, "the datagram to be lost")
    for _ in range(100):
        sender.send(ADDRESS, b"meanwhile")
        time.sleep(0.002)
    wait_for(lambda: len(sender.received + receiver.received) == 100, "the packets")
    assert not sender.received


def test_a_restarted_gateway_keeps_none_of_an_owners_packets(network):
    owner, gateway = network.add("a"), network.add("b", prefixes=["0.0.0.0/0"])
    relay = Relay(owner, gateway)
    owner.config["prefixes"] = hosts(1000)
    network.start()
    gateway.kill()
    relay.alter = lambda datagram: None if advertises(datagram, ADDRESS) else datagram
    gateway.start()
    wait_for(lambda: gateway.port(1)["status"] == "up", "the link to come up ahead of the prefixes")
    sender, receiver = Customer(gateway), Customer(owner)
    sender.send(ADDRESS, b"early")
    wait_for(lambda: sender.received or receiver.received or gateway.counter("drops", "no_prefix"),
             "the packet's end")
    relay.alter = lambda datagram: datagram
    network.converge()
    sender.send(ADDRESS, b"later")
    receiver.wait_for(b"later")
    sender.send("192.0.2.1", b"its own")
    sender.wait_for(b"its own")
    assert b"early" not in sender.received


@pytest.mark.root
def test_a_restarted_owner_draws_no_packets_before_it_has_read_the_kernels_table(network):
    (near, far), (a, b) = two_hosts(network)
    b.config["kernel"] = {"advertise_table": 100}
    far.sh("ip link add c0 up type veth peer name far0; ip link set far0 up;"
           "for n in $(seq 200); do printf \"route add 9.$n.%d.0/24 dev c0 table 100\\n\" $(seq 250); done |"
           "ip -batch -; ip route add 10.9.0.0/16 dev c0 table 100")
    near.start(a)
    far.start(b)
    near.serve(sys.executable, "-c", STEADY_SENDER)
    for _ in range(10):
        network.converge()
        b.kill()
        far.start(b)
        wait_for(lambda: b.counter("data", "delivered"), "packets for the last route")
        if dropped := b.counter("drops", "foreign_destination"):
            pytest.fail(f"it drew {dropped} packets, and dropped them")


def test_a_split_prefix_stays_with_its_owner_however_long_a_part_is_missing(network):
    owner, ingress = network.add("a", prefixes=["172.16.0.0/16"]), network.add("b", prefixes=["0.0.0.0/0"])
    Relay(owner, ingress).alter = lambda datagram: None if advertises(datagram, ADDRESS) else datagram
    network.start()
    sender, receiver = Customer(ingress), Customer(owner)
    owner.config["prefixes"] = hosts(1000)
    owner.reload()
    for number in range(500):
        sender.send(ADDRESS, b"%d" % number)
        time.sleep(0.02)
        if sender.received:
            pytest.fail("the default route's owner got it")
    wait_for(lambda: len(set(receiver.received)) == 500, "the owner to get every packet")


def test_a_restart_is_over_in_two_seconds_behind_a_slow_link(network):
    owner, other = network.add("a", prefixes=hosts(60_000)), network.add("b")
    relay = SlowRelay(owner, other)
    network.start()
    other.kill()
    relay.is_slow = True
    sender, receiver = Customer(other), Customer(owner)
    end = time.monotonic() + 2
    other.launch()
    while time.monotonic() < end and not receiver.received:
        sender.send(ADDRESS, b"in time")
        time.sleep(0.02)
    if not receiver.received:
        pytest.fail("nothing arrived in 2 s behind 1 Mbit/s")


def test_a_hubs_links_are_flooded_over_a_link_that_drops_large_datagrams(simulate):
    links = [{"a": "z", "b": leaf} for leaf in ("a", *(f"r{n}" for n in range(80)))]
    report = simulate(links, "duration_s = 5\nupgraded = []\n"
                      "events = [{ at = 0.1, do = 'impair', link = ['a', 'z'], max_datagram = 600 },\n"
                      "  { at = 1, do = 'restart', router = 'a' }]\n" + traffic(100).replace("1028", "100"))
    if (loss := loss_from(3, report)) > 0.001:
        pytest.fail(f"{loss:.0%} was lost")
