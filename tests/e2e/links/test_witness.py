"""Real routers prove a cut by a way round, and a dead router by its other neighbours.

A late host rightly leaves a failure to the timers, so each test makes several and asks for one proof.
"""
import signal

import pytest

from routers import wait_for
from test_link_faults import Stream, build

pytestmark = [pytest.mark.root, pytest.mark.big, pytest.mark.usefixtures("calm_host")]

MOST_FAILURES = 5


def reasons_for_failures(a, b, sites, fail, mend):
    for _ in range(MOST_FAILURES):
        stream = Stream(a, b, 4).run_for(400)
        fail()
        wait_for(lambda: a.port(b)["status"] != "up", "the failure to be found")
        yield {a.port(b)["reason"], *(site.port(b)["reason"] for site in sites)}
        stream.stop()
        mend()
        ends = [(site, other) for site in (a, b, *sites) for other in site.ports]
        wait_for(lambda: all(site.port(other)["status"] == "up" for site, other in ends), "links to return")


def test_a_cut_is_proved_by_a_way_round_and_loses_nothing(network):
    a, b, c, d = build(network, "ab ac cd bd", timers={})
    stream, earlier = Stream(a, b, 1), []

    def proofs():
        return (a.router.log() + b.router.log()).count("still answers by a way round")

    def cut():
        earlier.append(proofs())
        b.drop_data(a)
        a.drop_data(b)

    def mend():
        a.mend()
        b.mend()

    assert any(proofs() > earlier[-1] for _ in reasons_for_failures(a, b, [d], cut, mend))
    assert a.port(b)["link"]["inquiries"] > 0
    stream.run_for(20).expect_delivered()


def test_a_paused_router_is_lost_by_all_its_neighbours_and_no_link_is_blamed(network):
    a, b, c = build(network, "ab ac bc", timers={})

    def pause():
        b.router.pause()
        wait_for(lambda: c.port(b)["status"] != "up", "the other neighbour to find it")

    def resume():
        # A quicker return would refute a proof, and none would be believed for a minute (rule L13).
        wait_for(lambda: a.port(b)["status"] == c.port(b)["status"] == "down", "the sessions to end")
        b.router.process.send_signal(signal.SIGCONT)

    assert any("neighbor_lost" in reasons for reasons in reasons_for_failures(a, b, [c], pause, resume))
    assert "still answers by a way round" not in a.router.log() + c.router.log()
