"""Where running routers do not yet tell the truth, or keep a class to the rules of other traffic."""
import signal
import time

from known_issues import expect_owed, known_issue
from marked_traffic import MarkedTraffic, Wire
from routers import wait_for
from test_classes import NO_SATELLITE, VOICE


def link_states(router):
    return sorted(link["state"] for link in router.json("show", "links")["links"])


@known_issue("others count one penalty for a drained router's link, drained or not")
def test_a_class_leaves_the_drained_link_of_a_drained_router(network):
    a, b, c = network.build("bc bc ab")
    a.config["class"] = [NO_SATELLITE]
    network.start()
    b.run("drain")
    b.run("drain", "--port", 1)
    network.converge()
    traffic = MarkedTraffic(a, c)
    assert traffic.ports(a, c, at=b) == {2}
    expect_owed(traffic.ports(a, c, VOICE, at=b), {2}, known={1})


@known_issue("only the default route is looked at")
def test_a_standby_link_that_carries_a_class_is_in_use(network):
    a, b = network.build("ab ab")
    a.config["class"] = [NO_SATELLITE]
    a.config["port"][0].update(standby=True, tags=["satellite"])
    a.config["port"][1].update(standby=True, cost=20)
    network.start()
    assert MarkedTraffic(a, b).ports(a, b, VOICE) == {2}
    expect_owed(a.port(2)["standby"], "in_use", known="idle")


@known_issue("routers do not advertise the links that are down")
def test_a_link_that_failed_before_a_restart_is_shown(network):
    a, b, _ = network.build("ac bc")
    wire = Wire(a, b)
    network.start()
    wire.is_cut = True
    wait_for(lambda: a.port(2)["status"] == b.port(2)["status"] == "down", "the link to fail")
    wait_for(lambda: link_states(a) == ["down", "up", "up"], "that to be shown")
    a.stop()
    a.start()
    wait_for(lambda: link_states(a).count("up") == 2 and a.ask("status")["idle"], "a to return")
    expect_owed(link_states(a), ["down", "up", "up"], known=["up", "up"])


@known_issue("a link that was removed looks like one that failed")
def test_a_removed_link_is_not_shown_as_down(network):
    a, b = network.build("ab ab")
    network.start()
    for router in a, b:
        del router.config["port"][1]
        router.reload()
    network.converge()
    time.sleep(2)
    expect_owed(link_states(a), ["up"], known=["down", "up"])


@known_issue("the goodbye after a silence is the same as that of a stop")
def test_a_paused_router_does_not_blame_its_neighbours_operator(network):
    a, b = network.build("ab")
    network.start()
    a.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: b.port(1)["status"] == "down", "b to give up")
    a.process.send_signal(signal.SIGCONT)
    network.converge()
    events = wait_for(lambda: [event for event in a.json("show", "events") if event["kind"] == "link_down"],
                      "the event")
    expect_owed(any("removed or edited" in event["why"] for event in events), False, known=True)


@known_issue("the rate is rounded for flooding")
def test_a_gigabit_link_is_shown_as_one(network):
    a, b = network.build("ab")
    a.config["port"][0]["capacity_mbps"] = b.config["port"][0]["capacity_mbps"] = 1000
    network.start()
    shown = wait_for(lambda: a.json("show", "links")["links"][0]["capacity_mbps"], "the rate")
    expect_owed(shown, 1000, known=999)
