"""`show links` and `show events` tell of the links as they are, whatever the router has been through."""
import signal

import pytest

from marked_traffic import Wire
from routers import wait_for


def links_of(router):
    return {f"{link['a']}{link['a_port']}-{link['b']}{link['b_port']}": link["state"]
            for link in router.ask("links")["links"]}


def loose_ports(router):
    return [f"{each['name']}{port}" for each in router.ask("links")["routers"]
            for port in each["loose_ports"]]


def await_links(routers, owed):
    wait_for(lambda: all(links_of(router) == owed for router in routers), f"the links to be {owed}")


@pytest.fixture
def cut_triangle(network):
    a, b, _ = network.build("ac bc")
    wire = Wire(a, b)
    network.start()
    wire.is_cut = True
    await_links(network.routers, {"a1-c1": "up", "b1-c2": "up", "a2-b2": "down"})
    return network.routers


def test_a_link_that_failed_before_a_restart_is_shown(cut_triangle):
    a, _, c = cut_triangle
    for router in a, c:
        router.stop()
        router.start()
    await_links(cut_triangle, {"a1-c1": "up", "b1-c2": "up", "a2-b2": "down"})
    assert loose_ports(c) == []


def test_a_failed_link_whose_ends_nobody_remembers_shows_as_two_ports(cut_triangle):
    a, b, c = cut_triangle
    wait_for(lambda: a.port(2)["status"] == b.port(2)["status"] == "down", "both ends to give up")
    for router in cut_triangle:
        router.stop()
        router.start()
    await_links([c], {"a1-c1": "up", "b1-c2": "up"})
    assert loose_ports(c) == ["a2", "b2"]
    assert ["a:2", "-", "down"] in [line.split()[:3] for line in c.run("show", "links").stdout.splitlines()]
    a.config["port"][1]["neighbor_id"] = b.number
    a.reload()
    await_links([c], {"a1-c1": "up", "b1-c2": "up", "a2-b2": "down"})


def test_a_link_is_gone_once_both_ends_have_removed_it(network):
    a, b = network.build("ab ab")
    network.start()
    for router, owed in (a, {"a1-b1": "up", "a2-b2": "down"}), (b, {"a1-b1": "up"}):
        del router.config["port"][1]
        router.reload()
        await_links([a, b], owed)


def test_the_failed_links_of_the_release_before_are_still_shown(network, released):
    a, b, c = network.build("ac bc")
    a.bin_dir = b.bin_dir = released("0.10.0")
    wire = Wire(a, b)
    network.start()
    wire.is_cut = True
    await_links([c], {"a1-c1": "up", "b1-c2": "up", "a2-b2": "down"})


def test_a_paused_router_does_not_blame_its_neighbours_operator(network):
    a, b = network.build("ab")
    network.start()
    a.pause()
    wait_for(lambda: b.port(1)["status"] == "down", "b to give up")
    a.process.send_signal(signal.SIGCONT)
    network.converge()
    wait_for(lambda: any(event["kind"] == "link_down" for event in a.json("show", "events")), "the event")
    assert [event for router in (a, b) for event in router.json("show", "events")
            if "stopped" in event["what"] + (event["why"] or "")] == []


def test_a_stated_capacity_is_shown_as_it_was_stated(network):
    rates = [1, 1.544, 2.048, 2.5, 10, 155, 997, 1000, 10_000, 100_000]
    a, b = network.build("ab " * len(rates))
    for router in a, b:
        for port, rate in zip(router.config["port"], rates):
            port["capacity_mbps"] = rate
    network.start()
    wait_for(lambda: all(link["capacity_mbps"] for link in a.ask("links")["links"]), "the rates")
    assert [link["capacity_mbps"] for link in a.ask("links")["links"]] == rates
