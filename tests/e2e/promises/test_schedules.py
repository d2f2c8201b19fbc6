"""The drawn schedules that once failed, and the small scenarios, in the simulator."""
import pytest

from schedules import MENDED


@pytest.mark.parametrize("schedule", sorted(MENDED.glob("*.toml")), ids=lambda path: path.stem)
def test_a_schedule_that_once_failed_holds(plantain, schedule):
    plantain("sim", "--rough", schedule)


def test_a_path_round_a_stall_does_not_count_on_other_alarms(plantain, repository):
    plantain("sim", repository / "scenarios" / "stalls-small.toml", "--seed", 2)


@pytest.mark.parametrize("name", ["stalls-small", "capacity-small"])
def test_a_small_scenario_holds(plantain, repository, name):
    plantain("sim", repository / "scenarios" / f"{name}.toml")
