"""Real routers prove a cut by a way round, and a dead router by its other neighbours.

A late host rightly leaves a failure to the timers, so each test makes several and asks for one proof.
"""
import signal

import pytest

from routers import wait_for
from test_link_faults import Stream, build

pytestmark = [pytest.mark.root, pytest.mark.big, pytest.mark.usefixtures("calm_host")]

MOST_FAILURES = 5


def failures(a, b, sites, fail, mend):
    for _ in range(MOST_FAILURES):
        stream = Stream(a, b, 4).run_for(400)
        fail()
        wait_for(lambda: a.port(b)["status"] != "up", "the failure to be found")
        yield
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

    assert any(proofs() > earlier[-1] for _ in failures(a, b, [d], cut, mend))
    assert a.port(b)["link"]["inquiries"] > 0
    stream.run_for(20).expect_delivered()


def test_a_paused_router_is_lost_by_all_its_neighbours_and_no_link_is_blamed(network):
    a, b, c = build(network, "ab ac bc", timers={})
    earlier = []

    def logs():
        return a.router.log() + c.router.log()

    def proofs():
        return logs().count("other routers have lost that neighbour too")

    def pause():
        earlier.append(proofs())
        b.router.pause()

    def is_proved_after_a_quick_return():
        """The return refutes the proof (rule L13), so only the logs still show it."""
        b.router.process.send_signal(signal.SIGCONT)
        wait_for(lambda: a.port(b)["status"] == c.port(b)["status"] == "up", "its return")
        return proofs() > earlier[-1]

    def renew_sessions():
        """No case opens on a link whose neighbour has just been late (rule L11)."""
        b.router.stop()
        b.start(b.router)

    assert any(is_proved_after_a_quick_return() for _ in failures(a, b, [c], pause, renew_sessions))
    assert "still answers by a way round" not in logs()
