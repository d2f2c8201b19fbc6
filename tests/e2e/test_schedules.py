"""Every random schedule that is known to have failed, and the small scenarios, in the simulator."""
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

SCHEDULES = Path(__file__).resolve().parents[1] / "sim" / "schedules"


class KnownFailure(Exception):
    pass


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownFailure, reason=reason)


def require_of_all(plantain, folder, promise, runs):
    """Plays every run. Bad input, a crash or another broken promise is not the known failure."""
    def breaks_it(number, arguments):
        report = folder / f"{number}.json"
        result = plantain("sim", *arguments, "--report", report, check=False)
        assert result.returncode in (0, 1), (arguments, result.stdout, result.stderr)
        promises = json.loads(report.read_text())["promises"]
        for name in promises.keys() - {promise}:
            assert promises[name]["violations"] == 0, (arguments, result.stdout)
        return promises[promise]["violations"] > 0

    with ThreadPoolExecutor(8) as pool:
        outcomes = list(pool.map(breaks_it, range(len(runs)), runs))
    broken = [arguments for arguments, is_broken in zip(runs, outcomes) if is_broken]
    if broken:
        raise KnownFailure(broken)


@pytest.mark.parametrize("schedule", sorted(SCHEDULES.glob("mended/*.toml")), ids=lambda path: path.stem)
def test_a_schedule_that_once_failed_holds(plantain, schedule):
    plantain("sim", "--rough", schedule)


@pytest.mark.parametrize("promise", [
    pytest.param("recovery", marks=known_issue("packets are lost on a lossy or slow link")),
    pytest.param("spreading", marks=known_issue("a pair leaves a second path that stalls again and again"))])
def test_the_other_schedules_hold_on_any_hosts(plantain, tmp_path, promise):
    """They fail with some draws of the hosts' timing, and not with others."""
    require_of_all(plantain, tmp_path, promise,
                   [("--rough", schedule, "--seed", seed)
                    for schedule in sorted(SCHEDULES.glob(f"{promise}/*.toml")) for seed in range(1, 41)])


@pytest.mark.parametrize("name", ["stalls-small", "capacity-small"])
def test_a_small_scenario_holds(plantain, repository, name):
    plantain("sim", repository / "scenarios" / f"{name}.toml")


@known_issue("with some rollouts, recovery breaks")
def test_impairments_small_holds_with_any_rollout(plantain, repository, tmp_path):
    scenario = repository / "scenarios" / "impairments-small.toml"
    for first in range(1, 201, 40):  # Few seeds fail, so the first forty may all hold by luck.
        require_of_all(plantain, tmp_path, "recovery",
                       [(scenario, "--seed", seed) for seed in range(first, first + 40)])
