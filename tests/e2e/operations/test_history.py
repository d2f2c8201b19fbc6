"""Incidents, as one router explains them afterwards."""
import contextlib
import random
import time
from datetime import datetime, timedelta, timezone

import pytest

from customers import Background, Customer, Relay, Stream
from routers import wait_for
from test_metrics import samples

HOSTILE = 'x\u009b[2J"\\'


def build(network, links):
    """From pairs of names. Returns the routers in order of appearance."""
    routers = {name: network.add(name) for name in dict.fromkeys(sum(links, ()))}
    for a, b in links:
        network.link(routers[a], routers[b])
    return routers.values()


def await_event(router, kind, text="", since=0):
    def found():
        return [event for event in router.ask("events", since_unix_s=since)
                if event["kind"] == kind and text in event["what"]]

    return wait_for(found, f"{router.name} to tell of {kind} {text}")[0]


def await_drop(sender, destination, reason):
    before = sender.router.counter("drops", reason)
    sender.send(destination, b"lost", source_port=4321)
    wait_for(lambda: sender.router.counter("drops", reason) == before + 1, f"a drop as {reason}")
    return [spell for spell in sender.router.json("show", "drops") if spell["reason"] == reason][-1]


@pytest.mark.sanitized
def test_a_withdrawn_prefix_a_restart_and_a_partition_are_told_apart_two_hops_away(network):
    leeds, _, york, hull, _ = build(network, [("leeds", "selby"), ("selby", "york"), ("york", "hull"),
                                              ("hull", "goole")])
    fibre = york.config["port"][1]
    hull.config["port"][0]["description"] = "Fibre 12"
    network.start()
    sender = Customer(leeds)

    hull.config["prefixes"].remove("10.4.0.0/16")
    hull.reload()
    event = await_event(leeds, "prefix_withdrawn")
    assert event["what"] == "prefix 10.4.0.0/16 was withdrawn by hull"
    network.converge()
    sample, = await_drop(sender, "10.4.0.9", "no_prefix")["samples"]
    assert sample["text"] == "udp 10.1.0.1:4321 -> 10.4.0.9:80"

    goole = network.routers[-1]
    goole.stop()
    assert await_event(leeds, "router_stopped")["what"] == "goole stopped"
    await_event(leeds, "unreachable", "goole is")
    assert await_drop(sender, "10.5.0.9", "restarting")["routers"] == [{"id": 5, "name": "goole"}]
    network.start()
    assert await_event(leeds, "router_restarted")["what"] == "goole restarted"

    began = time.time()
    york.config["port"].remove(fibre)
    york.reload()
    await_event(leeds, "unreachable", "hull, goole are unreachable")
    network.routers[0].wait_for_log("hull, goole are unreachable: the network is partitioned")
    assert await_drop(sender, "10.5.0.9", "unreachable")["packets"] == 1
    event = await_event(leeds, "link_down", since=began)
    assert event["what"] == "link york:2 - hull:1 (Fibre 12) is down"
    assert event["installed_after_ms"] >= 0 and event["ports"] == [2, 1]
    leeds.wait_for_log("dropped 1 packet as unreachable: their destination's router is cut off")
    assert "[to york: Fibre 12]" in hull.log()
    assert samples(hull)['plantain_link_info{port="1",name="hull",neighbor="york",description="Fibre 12"}']

    text = leeds.run("show", "events").stdout
    story = ["was withdrawn by hull", "as no_prefix", "goole stopped", "as restarting", "goole restarted",
             "(Fibre 12) is down", "hull, goole are unreachable", "as unreachable"]
    assert sorted(story, key=text.index) == story
    assert [event["kind"] for event in leeds.ask("events")].count("router_restarted") == 1
    states = {(link["a"], link["b"]): link["state"] for link in leeds.json("show", "links")["links"]}
    assert states == {("leeds", "selby"): "up", ("selby", "york"): "up", ("york", "hull"): "down",
                      ("hull", "goole"): "unknown"}


class Torrent(Background):
    """Up to 8 Mbit/s."""

    def __init__(self, sender, destination):
        self.sender, self.destination = sender, destination
        super().__init__()

    def step(self):
        for _ in range(5):
            self.sender.send(self.destination, bytes(1000))
        time.sleep(0.005)


def test_a_full_link_shows_everywhere_and_its_drops_where_they_happen(network):
    a, b, c = network.build("ab bc")
    b.config["port"][1]["capacity_mbps"] = 1
    network.start()
    with contextlib.closing(Torrent(Customer(a), "10.3.0.1")):
        event = await_event(c, "link_full", "link b:2 -> c:1 is full")
        assert "of 1.0 Mbit/s, so b drops" in event["why"]
        wait_for(lambda: "% full" in c.run("show", "links").stdout, "the link to be shown as full")
        link = c.json("show", "links")["links"][1]
        assert (link["capacity_mbps"], link["capacity_ba_mbps"]) == (1, None) and link["load_mbps"] > 0.8
    await_event(a, "link_not_full")
    spells = [spell for spell in b.json("show", "drops", "--router", "c") if spell["reason"] == "queue_full"]
    assert spells[0]["samples"][0]["text"] == "udp 10.1.0.1:1000 -> 10.3.0.1:80 for c by port 2"
    assert sum(spell["packets"] for spell in b.ask("drops") if spell["reason"] == "queue_full") == \
        b.counter("drops", "queue_full")


def test_a_lossy_link_and_a_crash_are_told_apart(network):
    a, b = network.build("ab")
    c = network.add("c")
    relay = Relay(b, c)
    network.start()
    chance = random.Random(1)
    relay.alter = lambda datagram: datagram if chance.random() > 0.2 else None
    with contextlib.closing(Stream(Customer(a), Customer(c))):
        assert await_event(a, "link_lossy")["why"].startswith("it loses 1% or more of what")
    relay.alter = lambda datagram: datagram
    began = time.time()
    c.kill()
    await_event(a, "unreachable", "c is", since=began)
    assert await_event(b, "link_down", since=began)["why"] == "c stayed silent"
    c.start()
    await_event(a, "router_restarted", "c restarted")
    assert "router_stopped" not in [event["kind"] for event in a.ask("events")]


def test_events_are_chosen_by_time_router_and_number(network):
    a, b, _ = network.build("ab bc")
    network.start()
    for port, cost in [(1, 20), (2, 30), (1, 40)]:
        b.run("cost", "--port", port, cost)
    changes = [await_event(a, "link_cost", f"costs {cost}") for cost in (20, 30, 40)]
    between = datetime.fromtimestamp(changes[1]["unix_s"] - 0.01, timezone.utc)

    def costs(*options):
        return [int(event["what"].split()[-1]) for event in a.json("show", "events", *options)
                if event["kind"] == "link_cost"]

    for since in [between.isoformat(), between.astimezone(timezone(timedelta(hours=-11))).isoformat(),
                  f"{between:%F %T.%f}", f"{between:%T.%f}", between.timestamp()]:
        assert costs("--since", since) == [30, 40], since
    assert costs("--since", "1h") == costs("--since", "3600") == [20, 30, 40]
    assert costs("--until", between.isoformat()) == [20]
    assert costs("--until", f"{between + timedelta(minutes=10):%H:%M}") == [20, 30, 40]
    soon, later = (f"{between + timedelta(minutes=minutes):%H:%M}" for minutes in (10, 20))
    assert costs("--since", "1h", "--until", soon) == [20, 30, 40]
    assert costs("--since", soon, "--until", later) == []
    assert costs("--router", "c") == [30]
    assert costs("--last", 1) == [40]
    assert a.run("show", "events", "--since", "0s").stdout == "no events\n"
    for bad in [["--since", "noon"], ["--since", "inf"], ["--since", "25:61"], ["--last", 0],
                ["--router", "z"]]:
        assert a.run("show", "events", *bad, check=False).returncode == 2


def test_names_and_descriptions_cannot_drive_a_terminal(network):
    a, b = network.build("ab")
    b.config["name"] = HOSTILE
    a.config["port"][0]["description"] = HOSTILE + "é" * 600
    network.start()
    b.stop()
    await_event(a, "unreachable")
    await_drop(Customer(a), "10.2.0.1", "restarting")
    for text in [a.run("show", what).stdout for what in ("events", "drops", "links")] + [a.log()]:
        assert "[2J" in text and "\u009b" not in text
