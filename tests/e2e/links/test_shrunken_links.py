"""A link that has shrunk or flapped is left while the network can do without it, and no longer."""
import json
import time

import pytest

from routers import wait_for
from simulated import loss_from, traffic
from test_link_faults import VOICE, Stream, build, set_capacity, wait_until_full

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


@pytest.mark.parametrize("pps, mbps", [(1000, 1), (4000, 1)])
def test_upgraded_routers_leave_a_link_that_cannot_carry_even_their_quarter(simulate, pps, mbps):
    scenario = legacy(7, shrink(1, mbps)).replace("upgraded = []", "upgraded = 1.0") + traffic(pps)
    assert max(loss_from(3, simulate(TRIANGLE, scenario, seed)) for seed in range(1, 7)) <= 0.001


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


@pytest.mark.parametrize("seed", range(1, 7))
def test_leaving_a_link_that_has_shrunk_loses_no_more_than_staying(simulate, seed):
    leaving, staying = (simulate(TRIANGLE, legacy(4, way_round, shrink(1, 6)) + traffic(1000), seed)
                        for way_round in (shrink(0.1, 2, "bz"), event(0.1, "link_down", "bz")))
    for second in 1, 2:
        assert loss_from(second, leaving) <= loss_from(second, staying)


def test_a_failed_trial_costs_nothing_after_a_second(simulate):
    for seed in range(1, 25):
        report = simulate(TRIANGLE, legacy(4, shrink(0.1, 2, "bz"), shrink(1, 6)) + traffic(1000), seed)
        assert loss_from(2, report) <= 0.35, seed  # 31% does not fit.


def test_a_way_round_that_proved_too_small_is_not_tried_again_until_it_is_mended(simulate):
    report = simulate(TRIANGLE, legacy(45, shrink(0.1, 2, "bz"), shrink(1, 6), event(40, "link_up", "bz"))
                      + traffic(1000))
    bins = report["delivery"]
    each = int(1000 / bins["bin_ms"])
    for first in range(4 * each, 40 * each, each):
        second = slice(first, first + each)
        assert sum(bins["delivered"][second]) > 0.64 * sum(bins["sent"][second])
    assert loss_from(43, report) <= 0.001


def test_a_way_round_that_is_too_small_is_kept_if_it_delivers_more(simulate):
    report = simulate(TRIANGLE, legacy(12, shrink(0.1, 6, "bz"), shrink(1, 2)) + traffic(1000))
    assert loss_from(4, report) < 0.35


def test_a_long_link_that_has_shrunk_is_left_within_two_seconds(simulate):
    links = [link | {"delay_ms": 250} for link in TRIANGLE]
    assert loss_from(5, simulate(links, legacy(8, shrink(3, 4)) + traffic(1000))) <= 0.001


def test_a_link_that_keeps_dipping_is_left_each_time_and_returns(simulate):
    dips = [each for at in (3, 7, 11) for each in (shrink(at, 2), event(at + 2.5, "link_up"))]
    report = simulate(TRIANGLE, legacy(22, *dips, event(17, "link_down", "ab")) + traffic(1000))
    assert report["verdict"] == "held"


def with_capacities(direct, way_round):
    return [link | {"capacity_mbps": mbps, "delay_ms": 2}
            for link, mbps in zip(TRIANGLE, (direct, 1000, way_round))]


def transfer_rates(simulate, links, known, *events):
    scenario = (legacy(18, *events) + f"capacity = {{ room = false, known = {known} }}\n" + traffic(50)
                + "transfers = [{ pair = ['a', 'z'], flows = 8 }]")
    return simulate(links, scenario)["transfers"][0]["mbps_by_second"]


@pytest.mark.parametrize("known", ["true", "false"])
@pytest.mark.parametrize("way_round, shrunk, least", [(30, 2, 24), (10, 4, 8), (2, 8, 6.4)])
def test_transfers_get_the_better_way_though_they_fill_it(simulate, known, way_round, shrunk, least):
    assert min(transfer_rates(simulate, with_capacities(20, way_round), known, shrink(5, shrunk))[9:]) > least


@pytest.mark.parametrize("known", ["true", "false"])
def test_transfers_stay_on_a_sound_link_that_they_fill(simulate, known):
    rates = transfer_rates(simulate, with_capacities(20, 100), known)
    assert 16 < min(rates[2:]) and max(rates) < 20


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
def test_the_sound_direction_stays_on_a_link_that_has_shrunk(network):
    """Its way round would be too small."""
    a, b, c = build(network, "ab ac bc", mode="legacy")
    set_capacity(a, b, 100)
    b.shape(c, 2)
    back = Stream(b, a, 10)
    a.shape(b, 4)
    Stream(a, b, 8)
    a.router.wait_for_log("(shrunk)")
    back.run_for(3000).expect_delivered()
    assert (a.router.route_to(b.router), b.router.route_to(a.router)) == (["a", "c"], ["b"])


@pytest.mark.root
def test_a_thin_way_to_the_neighbour_does_not_keep_traffic_that_goes_further(network):
    """It is by e, and traffic for d can go by c."""
    a, b, c, d, e = build(network, "ab bd ac cd ae eb", mode="legacy")
    a.ports[c]["cost"] = 11
    set_capacity(a, b, 100)
    set_capacity(a, e, 1)
    a.shape(b, 3)
    Stream(a, d, 6)
    wait_for(lambda: a.router.route_to(d.router) == ["a", "c"], "the link to be left", timeout=30)
    Stream(a, d, 4).run_for(1000).expect_delivered(0.999)


@pytest.mark.root
def test_a_far_larger_overload_that_the_traffic_would_miss_keeps_no_shrunken_link_in_use(network):
    """The way round from c to b begins with the full link to a, but the traffic comes from a."""
    a, b, c = build(network, "ab ac bc", mode="legacy")
    a.ports[b]["cost"] = 30
    for near, far, mbps in (a, b, 100), (c, b, 20), (c, a, 10):
        set_capacity(near, far, mbps)
    wait_for(lambda: a.router.route_to(b.router) == ["a", "c"], "the route by c")
    Stream(c, a, 30)
    wait_until_full(c, a)
    c.shape(b, 1.5)
    Stream(a, b, 3)
    wait_for(lambda: a.router.route_to(b.router) == ["a"], "the link to be left", timeout=30)


@pytest.mark.root
def test_tcp_stays_on_the_way_round_that_it_fills(network):
    a, b, c = build(network, "ab ac bc", mode="legacy")
    for near, far, mbps in (a, b, 20), (c, b, 30):
        set_capacity(near, far, mbps)
        near.shape(far, mbps)
    a.shape(b, 0.8)
    b.serve("iperf3", "--server", "--forceflush")
    output = a.run("iperf3", "--client", b.address, "--parallel", "8", "--congestion", "cubic", "--time", "5",
                   "--omit", "4", "--json")
    assert json.loads(output)["end"]["sum_received"]["bits_per_second"] > 20e6


@pytest.mark.root
def test_a_link_that_polices_the_lower_effort_class_is_left_until_it_is_mended(network):
    a, b, _ = build(network, "ab ac bc", mode="legacy")
    set_capacity(a, b, 100)
    b.drop_data(a, "ip dscp 1 limit rate over 250 kbytes/second")
    Stream(a, b, 12)
    Stream(a, b, 4, tos=1 << 2)
    wait_for(lambda: a.port(b)["cause"] == "shrunk", "the link to be left", timeout=30)
    wait_for(lambda: a.port(b)["link"]["probes_failed"] > 0, "a probe to fail", timeout=30)
    b.mend()
    wait_for(lambda: a.port(b)["status"] == "up", "the link to return", timeout=30)


@pytest.mark.root
def test_a_link_that_polices_one_class_is_left_until_it_is_mended(network):
    a, b, _ = build(network, "ab ac bc", mode="legacy")
    b.drop_data(a, "ip dscp ef limit rate over 250 kbytes/second")
    Stream(a, b, 8)
    first = Stream(a, b, 6, tos=VOICE)
    # It may first be graded, for what it lost before the class had a pace.
    wait_for(lambda: a.port(b)["cause"] == "shrunk", "the link to be left")
    time.sleep(1)
    first.stop()
    Stream(a, b, 6, tos=VOICE).run_for(3500).expect_delivered()
    b.mend()
    wait_for(lambda: a.port(b)["status"] == "up", "the link to return")


@pytest.mark.root
def test_a_link_that_polices_only_the_default_class_is_left(network):
    a, b, _ = build(network, "ab ac bc", mode="legacy")
    set_capacity(a, b, 100)
    b.drop_data(a, "ip dscp cs0 limit rate over 250 kbytes/second")
    Stream(a, b, 12, tos=VOICE)
    Stream(a, b, 4)
    wait_for(lambda: a.port(b)["cause"] == "shrunk", "the link to be left")


@pytest.mark.root
def test_tcp_that_fills_a_queue_of_a_second_at_once_ends_no_session(network):
    a, b = build(network, "ab", timers={})
    a.sh("tc qdisc replace dev wire-ab root tbf rate 20mbit burst 2m latency 50ms")
    b.serve("iperf3", "--server", "--forceflush")
    a.run("iperf3", "--client", b.address, "--parallel", "4", "--congestion", "cubic", "--bytes", "10M")
    assert [near.port(far)["counters"]["times_down"] for near, far in ((a, b), (b, a))] == [0, 0]


with_older_routers = pytest.mark.parametrize("older", ["", "a", "bc"],
                                             ids=["alone", "by 0.10.0", "beside 0.10.0"])


@pytest.mark.root
@with_older_routers
def test_a_shrunken_link_is_left_again_after_a_surge_and_after_a_restart(network, released, older):
    a, b, c = build(network, "ab ac bc", mode="legacy", programs={name: released("0.10.0") for name in older})

    def wait_for_route(*routers):
        wait_for(lambda: a.router.route_to(b.router) == list(routers), f"the route by {routers}")

    c.shape(b, 7)
    steady = Stream(a, b, 4).run_for(1200)
    a.shape(b, 2)
    wait_for_route("a", "c")
    steady.run_for(1500)
    Stream(c, b, 20).run_for(1500).stop()
    wait_for_route("a", "c")
    steady.stop()
    a.router.kill()
    a.start(a.router)
    Stream(a, b, 4)
    wait_for(lambda: a.port(b)["cause"] == "shrunk", "the link to be left")


@pytest.mark.root
@with_older_routers
def test_a_slightly_lossy_link_stays_in_use_while_its_way_round_is_too_small(network, released, older):
    a, b, c = build(network, "ab ac bc", mode="legacy", programs={name: released("0.10.0") for name in older})
    set_capacity(a, b, 100)
    set_capacity(a, c, 3)
    first = Stream(a, b, 6)
    b.drop_data(a, "numgen inc mod 25 == 0")
    wait_for(lambda: a.port(b)["cause"] == "loss", "the link to be graded")
    first.run_for(2000)
    Stream(a, b, 2).run_for(1000).expect_delivered(0.999)
