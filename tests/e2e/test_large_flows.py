"""A few steady flows, each a large part of a link, on parallel links in the simulator."""
import pytest

from simulated import loss_from, traffic

WIRE_BITS = 1080 * 8
START_S = 9  # the lab's links have their capacities from 8 s


@pytest.fixture
def play(simulate):
    def run(capacities_and_costs, flows, mbps, seconds, seed, bystanders=""):
        """Bystanders carry nothing. They renumber the routers, and so change the flows' buckets."""
        links = [{"a": "a", "b": "z", "capacity_mbps": capacity, "cost": cost, "delay_ms": 1}
                 for capacity, cost in capacities_and_costs]
        links += [{"a": "a", "b": name} for name in bystanders]
        return simulate(links, f"duration_s = {START_S + seconds}\nupgraded = 1.0\n"
                        f"capacity.load = {mbps / links[0]['capacity_mbps']}\n"
                        + traffic(mbps * 10**6 // WIRE_BITS).replace("flows = 4096", f"flows = {flows}")
                        + f"traced = 0\nrests = [{{ from = 0.1, to = {START_S} }}]", seed)

    return run


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("thin_mbps, flows", [(5, 6), (2, 16)])
def test_flows_too_large_for_a_thin_link_leave_it_and_stay_away(play, thin_mbps, flows, seed):
    report = play([(1000, 1), (thin_mbps, 10)], flows, mbps=48, seconds=50, seed=seed)
    assert loss_from(START_S + 20, report) < 0.001


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_three_large_flows_keep_a_link_each(play, seed):
    report = play([(20, 1)] * 3, flows=3, mbps=36, seconds=40, seed=seed)
    assert loss_from(START_S + 10, report) < 0.001


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="routers do not know a flow's size")
def test_large_flows_find_their_places_within_two_seconds(play):
    for seed in range(1, 5):
        report = play([(1000, 1), (5, 10)], flows=6, mbps=48, seconds=10, seed=seed)
        if (loss := loss_from(START_S + 2, report)) > 0.001:
            pytest.fail(f"{loss:.2%} was lost from 2 to 10 s after the traffic began")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="prices part large flows only by chance")
def test_three_large_flows_find_a_link_each_whatever_their_buckets(play):
    for bystanders in ("bcd", "bc", "b"):
        report = play([(20, 1)] * 3, flows=3, mbps=36, seconds=40, seed=1, bystanders=bystanders)
        if (loss := loss_from(START_S + 10, report)) > 0.001:
            pytest.fail(f"{loss:.1%} was lost from 10 to 40 s, at a load of 60%")
