"""Every random schedule that is known to have failed, and the small scenarios, in the simulator."""
import pytest

from schedules import SCHEDULES, count_failures, draws_of


class KnownFailure(Exception):
    pass


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownFailure, reason=reason)


def require_of_all(bin_dir, promise, runs):
    """Plays every run. Bad input, a crash or another broken promise is not the known failure."""
    failures = count_failures(bin_dir / "plantain", runs)
    assert failures.keys() <= {promise}
    if failures:
        raise KnownFailure(f"{promise} broke in {failures[promise]} of {len(runs)} runs")


@pytest.mark.parametrize("schedule", sorted(SCHEDULES.glob("mended/*.toml")), ids=lambda path: path.stem)
def test_a_schedule_that_once_failed_holds(plantain, schedule):
    plantain("sim", "--rough", schedule)


@known_issue("slow or lossy links lose packets; the checker misjudges a link that passes only small ones")
@pytest.mark.parametrize("schedule", sorted(SCHEDULES.glob("*/often/*.toml")), ids=lambda path: path.stem)
def test_a_schedule_that_often_fails_holds_on_any_hosts(bin_dir, schedule):
    for draw in draws_of(schedule):
        require_of_all(bin_dir, schedule.parents[1].name, [draw])


@known_issue("slow or lossy links lose packets, and stalls that lose packets stop spreading")
@pytest.mark.parametrize("promise",
                         sorted({path.parent.name for path in SCHEDULES.glob("*/*.toml")} - {"mended"}))
def test_the_other_schedules_hold_on_any_hosts(bin_dir, promise):
    """Each fails with so few draws of the hosts' timing that any change may hide that."""
    require_of_all(bin_dir, promise, [draw for schedule in sorted(SCHEDULES.glob(f"{promise}/*.toml"))
                                      for draw in draws_of(schedule)])


@pytest.mark.parametrize("name", ["stalls-small", "capacity-small"])
def test_a_small_scenario_holds(plantain, repository, name):
    plantain("sim", repository / "scenarios" / f"{name}.toml")


@known_issue("with some rollouts, recovery breaks")
def test_impairments_small_holds_with_any_rollout(bin_dir, repository):
    scenario = repository / "scenarios" / "impairments-small.toml"
    for first in range(1, 201, 40):  # Few seeds fail, so the first forty may all hold by luck.
        require_of_all(bin_dir, "recovery", [(scenario, "--seed", seed) for seed in range(first, first + 40)])
