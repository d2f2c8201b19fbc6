"""Routers in transit steer traffic between two legacy routers round a full link."""
import itertools
import json
import time

import pytest

from customers import Background, Customer, ip_packet
from routers import wait_for
from test_dissector import Capture

FLOWS = range(2000, 2200)


class Load(Background):
    """Up to 4 Mbit/s."""

    def __init__(self, sender, receiver):
        self.sender = sender
        self.packets = itertools.cycle(
            ip_packet(sender.address, receiver.address, bytes(972), flow) for flow in FLOWS)
        super().__init__()

    def step(self):
        self.sender.send_raw(b"".join(itertools.islice(self.packets, 5)))
        time.sleep(0.01)


@pytest.fixture
def steered(network):
    """The default route from a to d is by b, and takes 1 Mbit/s. The way round is by c and e."""
    a, b, c, d, _ = routers = network.build("ab bd bc ce ed", legacy="ade")
    b.config["port"][1]["capacity_mbps"] = 1
    network.start()
    network.own(Load(Customer(a), Customer(d)))
    wait_for(lambda: c.counter("data", "completed") > 200, "b to steer")
    return routers


def test_flows_between_legacy_ends_go_round_a_full_link(steered, plantain):
    a, b, c, d, e = steered
    assert a.counter("data", "stamped") == b.counter("data", "stamped") == 0
    assert b.counter("data", "stamped_in_transit") > 200
    wait_for(lambda: e.port(2)["counters"]["packets_out"] > 200, "the packets to pass e")
    assert d.counter("data", "delivered_marked") == 0

    paths = (b.json("show", "flow", "udp", f"10.1.0.1:{flow}", "10.4.0.1:80", "--from", "a")["path"]
             for flow in FLOWS)
    round_about = next(path for path in paths if len(path["hops"]) > 1)
    assert [hop["router"]["name"] for hop in round_about["hops"]] == ["b", "c", "e"]
    decoded = json.loads(plantain("decode", round_about["path_id"], "--json").stdout)
    assert decoded["open"] and [hop["port"] for hop in decoded["hops"]] == [3, 2]

    traced = b.json("traceroute", "d", "-W", 1000, check=False)["paths"]
    replies = next(path["replies"] for path in traced if path.get("path_id") == round_about["path_id"])
    assert [(reply["responder"]["name"], reply["downgrade"]) for reply in replies] == [
        ("c", None), ("e", None), ("d", None)]


@pytest.mark.root
def test_tshark_shows_where_a_packet_was_stamped_and_that_it_is_completed(steered, network, repository):
    capture = Capture(network, repository / "wireshark/plantain.lua")
    fields = [f"plantain.{name}" for name in ("record.stamped_at", "record.completed", "path.open")]
    for router, expected in ((steered[2], ("1", "0", "1")), (steered[4], ("1", "1", "1"))):
        rows = wait_for(lambda: capture.read(f"ip.dst == {router.host} && plantain.record.kind == 0", *fields,
                                             options=("-Eoccurrence=f",)), "packets in the capture")
        assert set(rows) == {expected}
