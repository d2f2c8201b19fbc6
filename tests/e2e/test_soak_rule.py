"""The rule by which bench/faults/soak.py judges memory, on made-up samples."""
import random
import runpy
import tomllib
from pathlib import Path

import pytest

FLAT, GREW, NOT_JUDGED = 0, 1, 2
SOAK = tomllib.loads((Path(__file__).parents[2] / "scenarios" / "soak.toml").read_text())
DURATION = SOAK["duration_s"]
RESTS = [(rest["from"], rest["to"]) for rest in SOAK["traffic"]["rests"]]


def is_rest(at):
    return any(start <= at < end for start, end in RESTS)


@pytest.fixture
def verdict(repository, monkeypatch):
    monkeypatch.syspath_prepend(repository / "bench" / "faults")
    soak = runpy.run_path(str(repository / "bench" / "faults" / "soak.py"))

    def judge(size_of, pid_of=lambda router, at: router, until=DURATION, rests=RESTS):
        return soak["judge"]([soak["Sample"](at, {pid_of(router, at): size_of(router, at)
                                                  for router in range(100)})
                              for at in range(0, until, 7)], DURATION, rests)
    return judge


def test_a_warm_up_and_a_sawtooth_are_not_growth(verdict):
    assert verdict(lambda router, at: 1500 + min(at, 280) + (0 if is_rest(at) else at % 10 * 20)) == FLAT


def test_two_kib_a_minute_in_every_router_is_growth(verdict):
    assert verdict(lambda router, at: 2000 + at // 30) == GREW


def test_noise_under_load_is_not_growth(verdict):
    noise = random.Random(1)
    assert verdict(lambda router, at: 1700 if is_rest(at) else noise.gauss(2000, 150)) == FLAT


@pytest.mark.parametrize("added", [
    lambda at: at // 30, lambda at: 200 * (at > 1600), lambda at: at % 10 * at // 100,
    lambda at: 120 * (at > 440)
], ids=["a slope", "a late step", "rising peaks", "an early step"])
def test_growth_that_a_rest_gives_back_is_growth(verdict, added):
    assert verdict(lambda router, at: 2000 + (0 if is_rest(at) else added(at))) == GREW


@pytest.mark.parametrize("added", [lambda loaded: loaded / 40, lambda loaded: 200 * (loaded > 1600)],
                         ids=["a slope", "a late step"])
def test_growth_that_starts_afresh_after_a_rest_is_growth(verdict, added):
    def size(router, at):
        since = max((end for _, end in RESTS if end <= at), default=0)
        return 2000 + (0 if is_rest(at) else added(at - since))

    assert verdict(size) == GREW


def test_growth_that_a_host_slow_at_first_would_hide_is_growth(verdict):
    assert verdict(lambda router, at: 2000 + at // 30 + 400 * (at < 900 and not is_rest(at))) == GREW


def test_a_scenario_without_rests_is_not_judged(verdict):
    assert verdict(lambda router, at: 2000, rests=[]) == NOT_JUDGED


def test_a_leak_in_one_router_is_growth(verdict):
    assert verdict(lambda router, at: 2000 + (at // 2 if router == 0 else 0)) == GREW


def test_restarts_cannot_hide_growth(verdict):
    def restarting(routers):
        return lambda router, at: router + 1000 * (at > 900 and router < routers)

    def leaking_but_for(routers):
        return lambda router, at: 100 if at > 900 and router < routers else 2000 + at // 30

    assert verdict(leaking_but_for(4), restarting(4)) == GREW
    assert verdict(leaking_but_for(50), restarting(50)) == NOT_JUDGED


def test_a_run_that_ends_early_is_not_judged(verdict):
    assert verdict(lambda router, at: 2000, until=1000) == NOT_JUDGED
