"""Standby links on running routers. Routers a and b are joined by one, on their ports 1, and through c."""
import pytest

from customers import lossless_traffic
from marked_traffic import MarkedTraffic, Wire
from routers import wait_for
from test_classes import NO_SATELLITE, VOICE
from test_metrics import samples


@pytest.fixture
def backup(network):
    a, b, c = (network.add(name) for name in "abc")
    wire = Wire(a, b)
    wire.ports[0]["standby"] = True
    network.link(a, c)
    network.link(b, c)
    return wire


def wait_for_state(routers, state):
    wait_for(lambda: all(router.port(1)["standby"] == state for router in routers), f"standby to be {state}")


@pytest.mark.sanitized
def test_it_carries_nothing_either_way_until_the_other_way_is_gone(network, backup):
    a, b, c = network.routers
    network.start()
    traffic = MarkedTraffic(a, b)
    assert traffic.ports(a, b) == traffic.ports(b, a) == {2}
    assert "standby (idle)" in b.run("show", "neighbors").stdout
    assert not a.port(1)["drained"]
    c.kill()
    network.converge()
    assert traffic.ports(a, b) == traffic.ports(b, a) == {1}
    assert samples(b)['plantain_link_standby{port="1",state="in_use"}'] == 1
    a.wait_for_log("port 1: the standby link is in use")
    network.start()
    assert traffic.ports(a, b) == traffic.ports(b, a) == {2}
    a.wait_for_log("port 1: no standby link is in use")


def test_it_is_watched_while_idle(network, backup):
    a, _, _ = network.routers
    network.start()
    backup.is_cut = True
    wait_for(lambda: a.port(1)["status"] != "up", "the cut to be noticed")


def test_reloads_and_a_stop_move_traffic_on_and_off_it_without_loss(network, backup):
    a, b, c = network.routers
    network.start()
    with lossless_traffic(b, a):
        for standby, route in [(False, ["b"]), (True, ["b", "c"])]:
            backup.ports[0]["standby"] = standby
            a.reload()
            wait_for(lambda: b.route_to(a) == route, "the route to move")
        c.stop()
        wait_for_state([a, b], "in_use")


def test_a_router_of_the_last_release_keeps_off_it_too(network, backup, released):
    a, b, _ = network.routers
    b.bin_dir = released("0.10.0")
    network.start()
    wait_for_state([a, b], "idle")
    traffic = MarkedTraffic(a, b)
    assert traffic.ports(a, b) == traffic.ports(b, a) == {2}


def test_a_standby_link_that_carries_a_class_is_in_use(network):
    a, b = network.build("ab ab")
    a.config["class"] = [NO_SATELLITE]
    a.config["port"][0].update(standby=True, tags=["satellite"])
    a.config["port"][1].update(standby=True, cost=20)
    network.start()
    assert MarkedTraffic(a, b).ports(a, b, VOICE) == {2}
    assert a.port(2)["standby"] == "in_use"
    wait_for(lambda: a.port(2)["standby"] == "idle", "the link to be idle again")
