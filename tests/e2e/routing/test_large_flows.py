"""A few steady flows, each a large part of a link, on parallel links."""
import json
import time

import pytest

from known_issues import Owed
from routers import wait_for
from simulated import loss_from, traffic, two_large_flows
from test_link_faults import build, set_capacity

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


def test_large_flows_find_their_places_within_two_seconds(play):
    for seed in range(1, 5):
        report = play([(1000, 1), (5, 10)], flows=6, mbps=48, seconds=10, seed=seed)
        if (loss := loss_from(START_S + 2, report)) > 0.001:
            pytest.fail(f"{loss:.2%} was lost from 2 to 10 s after the traffic began")


def test_three_large_flows_find_a_link_each_whatever_their_buckets(play):
    for bystanders in ("bcd", "bc", "b"):
        report = play([(20, 1)] * 3, flows=3, mbps=36, seconds=40, seed=1, bystanders=bystanders)
        if (loss := loss_from(START_S + 10, report)) > 0.001:
            pytest.fail(f"{loss:.1%} was lost from 10 to 40 s, at a load of 60%")


def loss_of_flows_packed_to_nine_tenths(simulate, seed):
    links = [{"a": "a", "b": "z", "capacity_mbps": 10, "delay_ms": 2}] * 3
    scenario = (f"duration_s = {START_S + 6}\nupgraded = 1.0\ncapacity.load = 2.7\n"
                + traffic(27 * 10**6 // WIRE_BITS).replace("4096", "9").replace("zipf = 0", "zipf = 0.8")
                + f"traced = 0\nrests = [{{ from = 0.1, to = {START_S} }}]")
    return loss_from(START_S + 2, simulate(links, scenario, seed))


def test_large_flows_seldom_stay_on_a_link_that_is_just_full(simulate):
    assert sum(loss_of_flows_packed_to_nine_tenths(simulate, seed) > 0.001 for seed in range(1, 32)) <= 2


@pytest.mark.xfail(strict=True, raises=Owed, reason="single moves and exchanges can miss the packing")
def test_large_flows_that_fill_three_links_to_nine_tenths_find_their_places(simulate):
    for seed in range(95, 800):  # About one in a hundred fails.
        loss = loss_of_flows_packed_to_nine_tenths(simulate, seed)
        assert loss < 0.15
        if loss > 0.001:
            raise Owed(f"seed {seed} lost {loss:.1%} from 2 s on")


@pytest.mark.xfail(strict=True, raises=Owed, reason="a learnt rate is forgotten after a minute")
def test_a_large_flow_does_not_try_a_thin_way_of_unknown_rate_again(simulate):
    links = [{"a": "a", "b": "z", "capacity_mbps": mbps, "cost": cost, "delay_ms": 5}
             for mbps, cost in [(10, 10), (1, 12)]]
    scenario = ("duration_s = 150\nupgraded = ['a']\ncapacity = { room = false, known = false }\n"
                "traffic.transfers = [{ pair = ['a', 'z'] }, { pair = ['a', 'z'] }]")
    for seed in range(1, 31):
        transfers = simulate(links, scenario, seed)["transfers"]
        slow_seconds = sum(mbps < 1 for each in transfers for mbps in each["mbps_by_second"][30:])
        assert slow_seconds < 30
        if slow_seconds:
            raise Owed(f"seed {seed}: {slow_seconds} s at the thin way's rate, where 5 Mbit/s were due")


def test_large_flows_stay_apart_once_they_have_a_link_each(simulate):
    assert loss_from(12, simulate(*two_large_flows(39))) <= 0.001


def test_routers_carry_most_of_the_planned_traffic_beside_a_thin_second_path(simulate, plantain, tmp_path):
    links = [{"a": "a", "b": "z", "cost": 10, "capacity_mbps": 1000},
             {"a": "a", "b": "z", "cost": 12, "capacity_mbps": 10}]

    def play(load, seconds, seed=1):
        return simulate(links, f"duration_s = {seconds}\nupgraded = 1.0\ncapacity.load = {load}\n"
                        + traffic(20_000).replace("4096", "16") + "traced = 0", seed)

    play(0.1, 1)  # Writes the files.
    planned = json.loads(plantain("plan", tmp_path / "run.toml", "--json").stdout)["capacity"]["rollout"]
    for seed in range(1, 7):
        if (loss := loss_from(8, play(0.8 * planned, 10, seed))) > 0.001:
            pytest.fail(f"{loss:.1%} was lost at 80% of the planned {planned:.2f}")


@pytest.mark.root
def test_a_lone_tcp_flow_is_not_moved_to_a_thin_way(network):
    a, b, c = build(network, "ab ac bc")
    set_capacity(a, b, 20)
    set_capacity(a, c, 2)
    b.serve("iperf3", "--server", "--forceflush")
    a.serve("iperf3", "--client", b.address, "--congestion", "cubic", "--time", "60", "--forceflush")
    wait_for(lambda: a.port(b)["link"]["bytes_sent"] > 5e6, "the flow to fill the wide way")
    wide, thin = (a.port(end)["link"]["bytes_sent"] for end in (b, c))
    time.sleep(8)
    assert a.port(b)["link"]["bytes_sent"] - wide > 10e6
    assert a.port(c)["link"]["bytes_sent"] - thin < 250e3, "a second of the thin way"
