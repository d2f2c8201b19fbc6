"""What users are owed, and routing and balancing do not give yet. The README's known issues describe each."""
import json

import pytest


class Owed(Exception):
    """So that no other failure passes for the known one."""


@pytest.fixture
def simulate(plantain, tmp_path):
    def run(links, scenario, seed=1):
        names = sorted({link[end] for link in links for end in "ab"})
        routers = [{"name": name} for name in names]
        (tmp_path / "map.json").write_text(json.dumps({"routers": routers, "links": links}))
        (tmp_path / "run.toml").write_text(f"topology = 'map.json'\n{scenario}")
        plantain("sim", tmp_path / "run.toml", "--seed", str(seed), "--report", tmp_path / "report.json",
                 check=False)
        return json.loads((tmp_path / "report.json").read_text())

    return run


def traffic(pps):
    return (f"[traffic]\nflows = 4096\npps = {pps}\nsizes = 1028\nzipf = 0\npairs = [['a', 'z']]\n"
            "sweep_pps = 0\nprobes = { pairs = 0 }\n")


def loss_from(second, report):
    bins = report["delivery"]
    first = int(second * 1000 / bins["bin_ms"])
    return 1 - sum(bins["delivered"][first:]) / sum(bins["sent"][first:])


@pytest.mark.xfail(strict=True, raises=Owed, reason="load never changes a default route")
def test_legacy_routers_leave_a_link_that_has_shrunk_below_their_traffic(simulate):
    links = [{"a": a, "b": b} for a, b in ("az", "ab", "bz")]
    report = simulate(links, "duration_s = 8\nupgraded = []\n"
                      "events = [{ at = 1, do = 'impair', link = ['a', 'z'], rate_mbps = 2 }]\n"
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
    loss = max(loss_from(11, simulate(links, scenario, seed)) for seed in range(1, 7))
    if loss > 0.001:
        raise Owed(f"{loss:.2%} was lost at a load of 96%")


@pytest.mark.xfail(strict=True, raises=Owed, reason="a slow link needs seconds to tell a small excess")
def test_a_link_of_1_mbps_sheds_a_small_excess_within_two_seconds(simulate):
    links = [{"a": "a", "b": "z", "capacity_mbps": 12, "delay_ms": 2},
             {"a": "a", "b": "z", "cost": 5, "capacity_mbps": 1, "delay_ms": 2}]
    scenario = ("duration_s = 14\nupgraded = 1.0\ncapacity = { load = 0.3667 }\n"
                + traffic(509) + "traced = 0\nrests = [{ from = 0.1, to = 9 }]")
    loss = max(loss_from(11, simulate(links, scenario, seed)) for seed in range(1, 25))
    if loss > 0.001:
        raise Owed(f"{loss:.2%} was lost from 2 to 5 s after the traffic began")
