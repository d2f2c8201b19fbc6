"""One neighbour's word takes all links of a lost router out of use, until it answers (rule L16)."""
import signal

from routers import wait_for

QUICK = {"dead_ms": 30_000}
PATIENT = {"suspect_ms": 20_000, "dead_ms": 30_000}


def pause_the_hub(network, programs_of_b=None):
    """Only a and b will soon suspect it. c reaches d by way of it."""
    hub, a, b = (network.add(name, timers=QUICK) for name in ("hub", "a", "b"))
    c, d = (network.add(name, timers=PATIENT) for name in "cd")
    b.bin_dir = programs_of_b
    for spoke in a, b, c, d:
        network.link(spoke, hub, cost=1)
    for one, other in (a, b), (b, c), (c, d):
        network.link(one, other, cost=9)
    network.start()
    wait_for(lambda: c.route_to(d) == ["c", "hub"], "the route by the hub")
    hub.pause()
    return hub, a, b, c, d


def test_routes_leave_a_lost_router_by_links_that_nobody_has_suspected_and_return_with_it(network):
    hub, _, _, c, d = pause_the_hub(network)
    wait_for(lambda: c.route_to(d) == ["c"], "the route to leave the hub", timeout=15)
    assert c.port(1)["status"] == d.port(1)["status"] == "up"
    hub.process.send_signal(signal.SIGCONT)
    wait_for(lambda: c.route_to(d) == ["c", "hub"], "the route to return")


def test_beside_a_router_that_would_not_understand_each_link_speaks_for_itself(network, released):
    hub, a, b, c, d = pause_the_hub(network, released("0.10.0"))
    wait_for(lambda: c.route_to(a) == ["c", "b"], "both alarms to arrive", timeout=15)
    assert c.route_to(d) == ["c", "hub"] and b.route_to(hub) == ["b", "c"]
    hub.process.send_signal(signal.SIGCONT)
