"""What users are owed, and link state does not give yet. docs/known-issues.md describes each."""
import contextlib
import json
import queue
import random
import time

import pytest

from customers import Background, Customer, Relay
from routers import wait_for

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
