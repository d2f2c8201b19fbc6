"""Every random schedule that is known to have failed, and the small scenarios, in the simulator."""
from pathlib import Path

import pytest

SCHEDULES = Path(__file__).resolve().parents[1] / "sim" / "schedules"


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize("schedule", sorted(SCHEDULES.glob("mended/*.toml")), ids=lambda path: path.stem)
def test_a_schedule_that_once_failed_holds(plantain, schedule):
    plantain("sim", "--rough", schedule)


@pytest.mark.parametrize("folder", [
    pytest.param("recovery", marks=known_issue("packets are lost on a lossy or slow link")),
    pytest.param("spreading", marks=known_issue("a pair leaves a second path that stalls again and again"))])
def test_the_other_schedules_hold_on_any_hosts(plantain, folder):
    """They fail with some draws of the hosts' timing, and not with others."""
    for seed in range(1, 41):
        for schedule in sorted(SCHEDULES.glob(f"{folder}/*.toml")):
            plantain("sim", "--rough", schedule, "--seed", seed)


@pytest.mark.parametrize("name", ["stalls-small", "capacity-small"])
def test_a_small_scenario_holds(plantain, repository, name):
    plantain("sim", repository / "scenarios" / f"{name}.toml")


@known_issue("with some rollouts, recovery breaks")
def test_impairments_small_holds_with_any_rollout(plantain, repository):
    for seed in range(1, 101):
        plantain("sim", repository / "scenarios" / "impairments-small.toml", "--seed", seed)
