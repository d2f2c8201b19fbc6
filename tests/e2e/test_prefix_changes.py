"""Prefixes that are withdrawn, or replaced, while link state is lost or routers restart."""
import socket
import time

from customers import Customer, Relay
from routers import wait_for

CONTROL = 2


def hosts(count):
    return [f"172.16.{n >> 8}.{n & 255}/32" for n in range(count)]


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


def test_a_split_prefix_stays_with_its_owner_though_a_datagram_is_lost(network):
    owner, ingress = network.add("a"), network.add("b", prefixes=["0.0.0.0/0"])
    relay = Relay(owner, ingress)
    owner.config["prefixes"] = ["172.16.0.0/16"]
    network.start()
    sender, receiver, lost = Customer(ingress), Customer(owner), []
    address = "172.16.1.44"

    def lose_it_once(datagram):
        if lost or datagram[1] != CONTROL or b"\x04\x20" + socket.inet_aton(address) not in datagram:
            return datagram
        lost.append(datagram)

    relay.alter = lose_it_once
    owner.config["prefixes"] = hosts(1000)
    owner.write()
    owner.hang_up()
    wait_for(lambda: lost, "the datagram to be lost")
    for _ in range(100):
        sender.send(address, b"meanwhile")
        time.sleep(0.002)
    wait_for(lambda: len(sender.received + receiver.received) == 100, "the packets")
    assert not sender.received
