"""Planned stops in a network whose news travels for hundreds of milliseconds."""
import pytest

from simulated import loss_from, traffic


def loss_in_a_stop(simulate, more_links=()):
    links = [{"a": a, "b": b, "cost": 1, "delay_ms": 100} for a, b in ("ab", "bc", "cd", "de", "ez")]
    report = simulate([*links, {"a": "a", "b": "z", "cost": 6}, *more_links],
                      "duration_s = 4\nupgraded = []\nevents = [{ at = 1, do = 'stop', router = 'e' }]\n"
                      + traffic(1000))
    return loss_from(0, report)


def test_a_router_that_stops_loses_no_packets_of_distant_sources(simulate):
    assert loss_in_a_stop(simulate) == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="it cannot tell their packets from those that have no other way")
def test_a_stop_loses_no_packets_of_distant_sources_though_it_cuts_another_router_off(simulate):
    if (loss := loss_in_a_stop(simulate, [{"a": "e", "b": "leaf"}])) > 0:
        pytest.fail(f"{loss:.1%} was lost in a planned stop")
