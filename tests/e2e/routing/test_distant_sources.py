"""Planned stops in a network whose news travels for hundreds of milliseconds."""
import contextlib

import pytest

from customers import Customer, Relay, Stream
from routers import wait_for
from simulated import loss_from, traffic
from test_prefix_changes import CONTROL


def loss_in_a_stop(simulate, more_links=()):
    links = [{"a": a, "b": b, "cost": 1, "delay_ms": 100} for a, b in ("ab", "bc", "cd", "de", "ez")]
    report = simulate([*links, {"a": "a", "b": "z", "cost": 6}, *more_links],
                      "duration_s = 4\nupgraded = []\nevents = [{ at = 1, do = 'stop', router = 'e' }]\n"
                      + traffic(1000))
    return loss_from(0, report)


def test_a_router_that_stops_loses_no_packets_of_distant_sources(simulate):
    assert loss_in_a_stop(simulate) == 0


def test_a_stop_loses_no_packets_of_distant_sources_though_it_cuts_another_router_off(simulate):
    if (loss := loss_in_a_stop(simulate, [{"a": "e", "b": "leaf"}])) > 0:
        pytest.fail(f"{loss:.1%} was lost in a planned stop")


def test_a_stop_loses_no_packets_for_a_prefix_that_has_another_owner(network):
    source, near, far = (network.add(name) for name in "abc")
    far.config["prefixes"] += near.config["prefixes"]
    relay = Relay(near, source)
    network.link(source, far)[0]["cost"] = 1000
    network.start()
    first, second, news = Customer(near), Customer(far), []
    with contextlib.closing(Stream(Customer(source), first)) as stream:
        wait_for(lambda: first.received, "packets at the nearer owner")
        relay.alter = lambda datagram: news.append(datagram) if datagram[1] == CONTROL else datagram
        near.process.terminate()
        stream.let_pass(100)
        relay.alter = lambda datagram: datagram
        for datagram in news:
            relay.send_as_a(0, datagram)
        near.wait_for_exit()
        wait_for(lambda: second.received, "packets at the other owner")
        stream.let_pass(10)
    second.wait_for(str(stream.sent - 1).encode())
    if lost := stream.sent - len(first.received) - len(second.received):
        pytest.fail(f"{lost} packets were lost while the news was on its way")
