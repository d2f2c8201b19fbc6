"""What users are owed, and routing and balancing do not give yet. docs/known-issues.md describes each."""
import pytest

from simulated import loss_from, traffic


class Owed(Exception):
    """So that no other failure passes for the known one."""


@pytest.mark.xfail(strict=True, raises=Owed, reason="it looks like a sound link, whose load changes no route")
def test_legacy_routers_leave_a_link_that_shrank_before_it_ever_carried_more(simulate):
    links = [{"a": a, "b": b} for a, b in ("az", "ab", "bz")]
    report = simulate(links, "duration_s = 8\nupgraded = []\n"
                      "events = [{ at = 0.01, do = 'impair', link = ['a', 'z'], rate_mbps = 2 }]\n"
                      + traffic(350))
    if (loss := loss_from(3, report)) > 0.001:
        raise Owed(f"{loss:.1%} was lost beside a free way round")


@pytest.mark.xfail(strict=True, raises=Owed, reason="legacy routers forward only on shortest paths")
def test_upgraded_neighbours_on_a_ring_of_legacy_routers_spread(simulate):
    links = [{"a": a, "b": b} for a, b in zip("abcdefghijkz", "bcdefghijkza")]
    report = simulate(links, "duration_s = 7\nupgraded = ['a', 'z']\n" + traffic(200))
    assert report["promises"]["spreading"]["checked"] > 0
    if report["promises"]["spreading"]["uncarriable"] > 0:
        raise Owed("the ring has two disjoint paths, and the flows took one")


@pytest.mark.xfail(strict=True, raises=Owed, reason="each link prices itself from a noisy count")
def test_steady_traffic_that_all_but_fills_three_ways_loses_nothing(simulate):
    links = [link for way in "pqr" for link in ({"a": "a", "b": way, "capacity_mbps": 1000, "delay_ms": 5},
                                                {"a": way, "b": "z", "capacity_mbps": 10, "delay_ms": 5})]
    scenario = ("duration_s = 30\nupgraded = 1.0\ncapacity = { load = 2.88 }\n"
                + traffic(3333) + "traced = 0\nrests = [{ from = 0.1, to = 9 }]")
    for seed in range(1, 41):
        if (loss := loss_from(11, simulate(links, scenario, seed))) > 0.001:
            raise Owed(f"{loss:.2%} was lost at a load of 96%")


@pytest.mark.xfail(strict=True, raises=Owed, reason="a slow link needs seconds to tell a small excess")
def test_a_link_of_1_mbps_sheds_a_small_excess_within_two_seconds(simulate):
    links = [{"a": "a", "b": "z", "capacity_mbps": 12, "delay_ms": 2},
             {"a": "a", "b": "z", "cost": 5, "capacity_mbps": 1, "delay_ms": 2}]
    scenario = ("duration_s = 14\nupgraded = 1.0\ncapacity = { load = 0.3667 }\n"
                + traffic(509) + "traced = 0\nrests = [{ from = 0.1, to = 9 }]")
    losses = [loss_from(11, simulate(links, scenario, seed)) for seed in range(1, 49)]
    # One seed in 25 fails, by under 1%. More than chance adds to that is another fault.
    assert sum(loss > 0.001 for loss in losses) <= 7 and max(losses) < 0.02
    for seed in range(1, 601):
        if (loss := loss_from(11, simulate(links, scenario, seed))) > 0.001:
            raise Owed(f"{loss:.2%} was lost from 2 to 5 s after the traffic began")


def test_a_surge_over_links_with_no_stated_capacity_spreads_within_two_seconds(simulate):
    links = [link for number, way in enumerate("bcdefghi")
             for link in ({"a": "a", "b": way, "cost": 10, "capacity_mbps": 1000, "delay_ms": 5},
                          {"a": way, "b": "z", "cost": 10 + 3 * number, "capacity_mbps": 5, "delay_ms": 5})]
    scenario = ("duration_s = 14\nupgraded = 1.0\ncapacity = { load = 5.6, known = false }\n"
                + traffic(3240) + "traced = 0\nrests = [{ from = 0.1, to = 9 }]")
    loss = max(loss_from(11, simulate(links, scenario, seed)) for seed in range(1, 4))
    if loss > 0.001:
        raise Owed(f"{loss:.2%} was lost from 2 to 5 s after the traffic began")


@pytest.mark.xfail(strict=True, raises=Owed, reason="the second may lose more, or be about to go")
@pytest.mark.parametrize("fault", ["'impair', loss = 0.06", "'drain'"], ids=["lossy", "drained"])
def test_a_pair_that_only_last_resorts_join_spreads(simulate, fault):
    events = [f"{{ at = 0.1, do = {fault}, link = ['a', 'z', {link}] }}" for link in (0, 1)]
    for seed in range(1, 31):  # An idle link's loss is not always graded.
        report = simulate([{"a": "a", "b": "z"}] * 2,
                          f"duration_s = 9\nupgraded = 1.0\nevents = [{', '.join(events)}]\n"
                          + traffic(200) + "rests = [{ from = 0, to = 6 }]", seed)
        assert loss_from(6, report) <= 0.001
        if report["packets"]["stamped"] == 0:
            raise Owed("every flow took the default route")
