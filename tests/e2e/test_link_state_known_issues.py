"""What users are owed, and link state does not give yet. The README's known issues describe each."""
import contextlib
import json
import queue
import random
import time

import pytest

from customers import Background, Customer, Relay
from routers import wait_for
from simulated import loss_from, traffic
from test_prefix_changes import ADDRESS, advertises, hosts

DATA = 2


class Owed(Exception):
    """So that no other failure passes for the known one."""


class LongWay(Background):
    """Delays the data that the relay's first router sends."""

    def __init__(self, relay, delay):
        self.waiting, self.send = queue.Queue(), relay.send_as_a
        relay.send_as_a = lambda channel, datagram: (
            self.waiting.put((time.monotonic() + delay, datagram)) if channel == DATA
            else self.send(channel, datagram))
        super().__init__()

    def step(self):
        with contextlib.suppress(queue.Empty):
            due, datagram = self.waiting.get(timeout=0.05)
            time.sleep(max(0, due - time.monotonic()))
            self.send(DATA, datagram)


@pytest.mark.xfail(strict=True, raises=Owed, reason="no router knows how long a route takes")
def test_a_flow_stays_in_order_when_it_moves_to_a_quicker_route(network):
    a, b, c = network.build("ac bc", legacy="abc")
    network.own(LongWay(Relay(a, b), 0.2))
    a.config["port"][0]["cost"] = 100
    network.start()
    sender, receiver, sent = Customer(a), Customer(c), 0
    for cost in (10, 100) * 5:
        a.config["port"][0]["cost"] = cost
        a.write()
        a.hang_up()
        for sent in range(sent + 1, sent + 101):
            sender.send(receiver.address, b"%05d" % sent)
            time.sleep(0.01)
        wait_for(lambda: len(receiver.received) == sent, "the packets")
        if receiver.received != sorted(receiver.received):
            raise Owed("later packets overtook earlier ones")


@pytest.mark.xfail(strict=True, raises=Owed, reason="a withdrawal waits only 1 s for a missing part")
def test_a_split_prefix_stays_with_its_owner_however_long_a_part_is_missing(network):
    owner, ingress = network.add("a", prefixes=["172.16.0.0/16"]), network.add("b", prefixes=["0.0.0.0/0"])
    Relay(owner, ingress).alter = lambda datagram: None if advertises(datagram, ADDRESS) else datagram
    network.start()
    sender = Customer(ingress)
    owner.config["prefixes"] = hosts(1000)
    owner.reload()
    for _ in range(500):
        sender.send(ADDRESS, b"the owner's")
        time.sleep(0.02)
        if sender.received:
            raise Owed("the default route's owner got it")


@pytest.mark.xfail(strict=True, raises=Owed, reason="the whole table must cross the link first")
def test_a_restart_is_over_in_two_seconds_behind_a_slow_link(network):
    owner, other = network.add("a", prefixes=hosts(60_000)), network.add("b")
    relay = Relay(owner, other)
    network.start()
    other.kill()
    relay.alter = lambda datagram: time.sleep(len(datagram) * 8 / 1e6) or datagram
    sender, receiver = Customer(other), Customer(owner)
    end = time.monotonic() + 2
    other.launch()
    while time.monotonic() < end and not receiver.received:
        sender.send(ADDRESS, b"in time")
        time.sleep(0.02)
    if not receiver.received:
        raise Owed("nothing arrived in 2 s behind 1 Mbit/s")


def lost_to_changes_of_cost(plantain, tmp_path, changes_seed, *options):
    links = [(f"r{n}", f"r{(n + span) % 14}") for span, step in ((1, 1), (5, 2)) for n in range(0, 14, step)]
    (tmp_path / "ring.json").write_text(json.dumps({
        "routers": [{"name": f"r{n}"} for n in range(14)],
        "links": [{"a": a, "b": b, "cost": 10, "delay_ms": 5} for a, b in links]}))
    draw = random.Random(changes_seed)
    events = "".join(f'{{ at = {0.5 + n / 15}, do = "cost", link = {json.dumps(link)}, '
                     f"cost = {draw.choice([1, 5, 10, 20, 40, 100])} }},\n"
                     for n, link in enumerate(draw.choices(links, k=150)))
    (tmp_path / "costs.toml").write_text('topology = "ring.json"\nupgraded = 0.5\nduration_s = 14\n'
                                         f"events = [\n{events}]\n[traffic]\nflows = 2000\npps = 24000\n")
    plantain("sim", tmp_path / "costs.toml", "--report", tmp_path / "report.json", *options)
    packets = json.loads((tmp_path / "report.json").read_text())["packets"]
    return packets["sent"] - packets["delivered"]


def test_a_packet_waits_for_a_router_that_has_installed_one_change_of_two(plantain, tmp_path):
    assert lost_to_changes_of_cost(plantain, tmp_path, 4) == 0


@pytest.mark.xfail(strict=True, raises=Owed, reason="the trail rule drops what overlapping changes turn back")
def test_changes_of_cost_lose_nothing_however_many_overlap(plantain, tmp_path):
    for seed in 47, 19, 36:
        if lost := lost_to_changes_of_cost(plantain, tmp_path, seed, "--seed", str(seed)):
            raise Owed(f"{lost} packets were lost")


@pytest.mark.xfail(strict=True, raises=Owed, reason="a part of an advertisement is never split")
def test_a_hubs_links_are_flooded_over_a_link_that_drops_large_datagrams(simulate):
    links = [{"a": "z", "b": leaf} for leaf in ("a", *(f"r{n}" for n in range(80)))]
    report = simulate(links, "duration_s = 5\nupgraded = []\n"
                      "events = [{ at = 0.1, do = 'impair', link = ['a', 'z'], max_datagram = 600 },\n"
                      "  { at = 1, do = 'restart', router = 'a' }]\n" + traffic(100).replace("1028", "100"))
    if (loss := loss_from(3, report)) > 0.001:
        raise Owed(f"{loss:.0%} was lost")
