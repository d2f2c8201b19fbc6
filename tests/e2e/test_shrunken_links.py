"""A link that has shrunk or flapped is left while the network can do without it, and no longer."""
import pytest

from routers import wait_for
from simulated import loss_from, traffic
from test_link_faults import VOICE, Stream, build, set_capacity

TRIANGLE = [{"a": a, "b": b} for a, b in ("az", "ab", "bz")]


def legacy(seconds, *events):
    return f"duration_s = {seconds}\nupgraded = []\nevents = [{', '.join(events)}]\n"


def event(at, kind, link="az", more=""):
    return f"{{ at = {at}, do = '{kind}', link = {list(link)}{more} }}"


def shrink(at, mbps, link="az"):
    return event(at, "impair", link, f", rate_mbps = {mbps}")


@pytest.mark.parametrize("pps, mbps", [(350, 2), (1000, 1), (1000, 6), (4000, 2)])
def test_legacy_routers_leave_a_link_that_has_shrunk_below_their_traffic(simulate, pps, mbps):
    assert loss_from(3, simulate(TRIANGLE, legacy(8, shrink(1, mbps)) + traffic(pps))) <= 0.001


def test_a_drained_way_round_is_better_than_a_link_that_has_shrunk(simulate):
    report = simulate(TRIANGLE, legacy(7, event(0.1, "drain", "bz"), shrink(1, 4)) + traffic(1000))
    assert loss_from(3, report) <= 0.001


def test_a_link_that_never_reaches_its_stated_capacity_is_left(simulate):
    scenario = legacy(6, shrink(0.01, 1)) + "capacity = { load = 0.2 }\n" + traffic(1000)
    assert loss_from(2, simulate(TRIANGLE, scenario)) <= 0.001


def test_links_that_shrink_together_and_both_ways_are_all_left(simulate):
    links = [{"a": a, "b": b} for a, b in ("am", "ab", "bm", "mz", "mc", "cz", "xy", "xw", "wy", "wb")]
    pairs = str([list(pair) for pair in ("az", "za", "xy", "yx")])
    scenario = (legacy(7, shrink(1, 2, "am"), shrink(1, 6, "xy"))
                + traffic(4000).replace("[['a', 'z']]", pairs))
    assert max(loss_from(3, simulate(links, scenario, seed)) for seed in (1, 2, 3)) <= 0.001


def test_a_link_that_has_shrunk_returns_if_its_way_round_is_smaller_still(simulate):
    report = simulate(TRIANGLE, legacy(20, shrink(0.1, 2, "bz"), shrink(1, 6)) + traffic(1000))
    assert loss_from(5, report) < 0.35  # The link alone loses 31%, and the way round 77%.


def test_a_full_link_elsewhere_brings_no_shrunken_link_back(simulate):
    report = simulate(TRIANGLE + [{"a": "s", "b": "b"}],
                      legacy(10, shrink(1, 3), shrink(3, 4, "sb"), event(6, "link_up", "sb"))
                      + traffic(2000).replace("[['a', 'z']]", "[['a', 'z'], ['s', 'b']]"))
    assert loss_from(8, report) <= 0.001


def test_traffic_that_needs_a_flapping_link_is_back_on_it_within_two_seconds(simulate):
    flaps = [each for at in (1, 2, 3, 4) for each in (event(at, "link_down"), event(at + 0.1, "link_up"))]
    report = simulate([link | {"cost": 10, "delay_ms": 1} for link in TRIANGLE],
                      legacy(10, shrink(0.1, 2, "ab"), *flaps)
                      + "[traffic]\nflows = 100\npps = 500\nsizes = 1000\npairs = [['a', 'z']]")
    assert report["verdict"] == "held"


@pytest.mark.root
@pytest.mark.parametrize("workers", [1, 3])
def test_a_shaped_link_is_costed_out_until_it_is_mended(network, workers):
    a, b, _ = build(network, "ab ac bc", mode="legacy", workers=workers)
    set_capacity(a, b, 100)
    a.shape(b, 4)
    first = Stream(a, b, 8)
    a.router.wait_for_log("(shrunk)")
    first.stop()
    Stream(a, b, 8).run_for(2000).expect_delivered()
    assert a.port(b)["status"] != "up"
    a.sh("tc qdisc del dev wire-ab root")
    wait_for(lambda: a.port(b)["status"] == "up", "the link to return")


@pytest.mark.root
def test_a_link_that_polices_one_class_is_costed_out(network):
    a, b, _ = build(network, "ab ac bc", mode="legacy")
    b.drop_data(a, "ip dscp ef limit rate over 250 kbytes/second")
    Stream(a, b, 8)
    Stream(a, b, 6, tos=VOICE)
    # The first time may be for what it lost before the class had a pace.
    wait_for(lambda: a.port(b)["counters"]["times_costed_out"] > 1, "the link to be left again")
