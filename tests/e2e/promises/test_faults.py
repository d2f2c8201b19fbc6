"""Every scenario in scenarios/faults/, once, on real routers. bench/faults/run.py runs more seeds."""
import json
import struct
import subprocess
import tomllib
from collections import namedtuple
from pathlib import Path

import pytest

pytestmark = pytest.mark.big

SCENARIOS = sorted((Path(__file__).resolve().parents[3] / "scenarios" / "faults").glob("*.toml"))

# As in src/lab/trace/records.hpp.
ControlRecord = namedtuple("ControlRecord", "time sequence hash origin part kind port was now")
LINK_CHANGED, ADVERT_STORED, DOWN, SYNCING, LOSSY = 1, 2, 0, 1, 3


@pytest.fixture(scope="module")
def runs(repository, bin_dir, tmp_path_factory, alone_on_calm_host):
    out = tmp_path_factory.mktemp("faults") / "runs"
    with alone_on_calm_host():
        subprocess.run([repository / "bench" / "faults" / "run.py", *SCENARIOS, "--seeds", "1", "--keep",
                        "--build", bin_dir.parent, "--out", out], timeout=1200)
    return out


def report_of(runs, name):
    log = (runs / f"{name}-1.log").read_text()
    assert "PASSED" in log, log
    return json.loads((runs / f"{name}-1.json").read_text())


@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda path: path.stem)
def test_every_promise_is_judged_and_holds(runs, scenario):
    report = report_of(runs, scenario.stem)
    restarts = any(event["do"] == "restart" for event in tomllib.loads(scenario.read_text())["events"])
    for name, result in report["promises"].items():
        assert result["checked"] > 0 or (name == "restart" and not restarts), name
    assert report["false_link_downs"] == 0
    assert [report["packets"][fate] for fate in ("duplicated", "damaged", "misdelivered")] == [0, 0, 0]


def test_a_lossy_link_is_used_when_it_is_the_only_way(runs):
    report = report_of(runs, "lossy-last-resort")
    assert report["packets"]["unreachable"] == 0
    assert {reason: count["stable"] for reason, count in report["drops"].items() if count["stable"]} == {}
    assert any(record.kind == LINK_CHANGED and record.now == LOSSY
               for record in lives_of(runs, "lossy-last-resort", 4)[0])


def test_a_router_offered_twice_what_it_can_carry_drops_only_data(repository, bin_dir, tmp_path, calm_host):
    subprocess.run([repository / "bench" / "faults" / "overload.py", "--slow-hub",
                    repository / "scenarios" / "overload-small.toml",
                    "--build", bin_dir.parent, "--out", tmp_path / "out"], timeout=120, check=True)


def lives_of(runs, name, router_id):
    """The control records of each start of a router. They are few, so all are in the log's buffer."""
    lives = []
    for path in (runs / f"{name}-1" / "logs").glob(f"control-{router_id}-*.trace"):
        log = path.read_bytes()
        flushed, total = struct.unpack_from("<QQ", log, 16)
        records = log[32 * 1024:][:flushed] + log[32:][:total - flushed]
        lives.append(list(map(ControlRecord._make, struct.iter_unpack("<qQIHHBBBB4x", records))))
    return sorted(lives)


def test_the_two_sides_really_hold_one_sequence_with_different_contents(runs):
    def stored(router_id):
        return [(record.sequence, record.hash) for record in lives_of(runs, "same-sequence", router_id)[0]
                if (record.kind, record.origin, record.part) == (ADVERT_STORED, 3, 0)]

    assert any(one[0] == other[0] and one != other for one in stored(1) for other in stored(2))


def test_some_of_the_ten_restarts_really_cut_a_summary_exchange_short(runs):
    def ends_syncing(life):
        statuses = {record.port: record.now for record in life if record.kind == LINK_CHANGED}
        return SYNCING in (statuses.get(slow_port) for slow_port in (3, 4))

    assert any(map(ends_syncing, lives_of(runs, "ten-restarts", 4)))


@pytest.mark.usefixtures("calm_host")
def test_a_link_change_is_dated_when_it_is_seen_and_not_when_the_turn_began(plantain, repository, tmp_path):
    """Or a router that is held up within a turn seems to withdraw a link before it fails."""
    scenario = tmp_path / "one-turn.toml"
    scenario.write_text(f"""
        topology = {json.dumps(str(repository / "topologies" / "compass.json"))}
        duration_s = 1
        timers = {{ suspect_ms = 2000, dead_ms = 4000 }}
        traffic = {{ flows = 100, pps = 100 }}
        events = [
          {{ at = 0.1, do = "pause", router = "north-c1" }},
          {{ at = 0.2, do = "link_down", link = ["north-c1", "north-c2"] }},
          {{ at = 0.2, do = "link_down", link = ["north-c1", "north-e1"] }},
          {{ at = 0.3, do = "resume", router = "north-c1" }},
        ]""")
    plantain("lab", "run", scenario, "--out", tmp_path / "one-turn-1", check=False)
    [life] = lives_of(tmp_path, "one-turn", 1)
    first, second = [record.time for record in life if (record.kind, record.now) == (LINK_CHANGED, DOWN)][:2]
    assert first < second
