"""Gates on how often simulated runs fail.

Any change of timing makes other seeds fail, so no single one is judged.
Only recovery and spreading may break at all. Lower a count when the router improves; never raise one.
"""
import math
import re

import pytest

from schedules import count_failures, draws_of, failing_schedules

pytestmark = [pytest.mark.big, pytest.mark.simulated]

# Failures among the runs that each test plays.
DRAWN = 10
DRAWN_WITH_TRANSFERS = 31
DRAWN_WITH_BUNDLES = 2
SAVED = 301
IMPAIRMENTS = 1

ONLY_SOMETIMES = re.compile(r"(recovery|spreading) violated \d+ times")


class KnownFailure(Exception):
    pass


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownFailure, reason=reason)


def assert_no_more_than_by_chance(failures, usual):
    """Three standard deviations: an innocent change trips a gate about once in 400 times."""
    print(f"{failures} runs failed; the gate stands at {usual}")
    assert failures <= usual + 3 * math.sqrt(usual)


@pytest.mark.parametrize(("options", "usual"),
                         [((10000,), DRAWN), ((1000, "--transfers"), DRAWN_WITH_TRANSFERS),
                          ((2000, "--bundles"), DRAWN_WITH_BUNDLES)],
                         ids=["open loop", "with transfers", "with bundles"])
def test_drawn_schedules_fail_no_more_often(plantain, options, usual):
    output = plantain("sim", "--random", *options, check=False, timeout=3600).stdout
    summary = re.search(rf"^{options[0]} schedules: (\d+) failed, (\d+) could", output, re.M)
    failures = re.findall(r"^seed (\d+) \(.*routers\): (.*)", output, re.M)
    assert len(failures) == sum(map(int, summary.groups()))
    assert not [(seed, cause) for seed, causes in failures for cause in causes.split("; ")
                if not ONLY_SOMETIMES.fullmatch(cause)]
    assert_no_more_than_by_chance(len(failures), usual)


def known_failures(bin_dir, runs, known=("recovery", "spreading")):
    """Any other failure, in any run, is no known issue."""
    failures = count_failures(bin_dir / "plantain", runs)
    assert failures.keys() <= set(known)
    return failures


@pytest.fixture(scope="module")
def saved_failures(bin_dir):
    runs = [draw for schedule in failing_schedules() for draw in draws_of(schedule, 20)]
    return known_failures(bin_dir, runs)


def test_saved_schedules_fail_no_more_often(saved_failures):
    assert_no_more_than_by_chance(saved_failures.total(), SAVED)


@known_issue("slow or lossy links lose packets, and stalls that lose packets stop spreading")
@pytest.mark.parametrize("promise", sorted({schedule.parent.name for schedule in failing_schedules()}))
def test_every_saved_schedule_holds_on_any_hosts(saved_failures, bin_dir, promise):
    """Some fail so seldom that the gate's draws may have none."""
    more = [draw for schedule in failing_schedules() if schedule.parent.name == promise
            for draw in draws_of(schedule, 200)]
    if saved_failures[promise] or known_failures(bin_dir, more)[promise]:
        raise KnownFailure(f"{promise} broke")


def failures_of_rollouts(bin_dir, repository, seeds):
    scenario = repository / "scenarios" / "impairments-small.toml"
    return known_failures(bin_dir, [(scenario, "--seed", seed) for seed in seeds], known=["recovery"])


@pytest.fixture(scope="module")
def impairment_failures(bin_dir, repository):
    return failures_of_rollouts(bin_dir, repository, range(1, 201))


def test_impairments_small_fails_no_more_often(impairment_failures):
    assert_no_more_than_by_chance(impairment_failures.total(), IMPAIRMENTS)


@known_issue("with some rollouts, recovery breaks")
def test_impairments_small_holds_with_any_rollout(impairment_failures, bin_dir, repository):
    """So few fail that the gate's rollouts may have none."""
    if impairment_failures or any(failures_of_rollouts(bin_dir, repository, range(first, first + 100))
                                  for first in range(201, 2001, 100)):
        raise KnownFailure("a rollout failed")
