"""The rule by which bench/faults/soak.py judges memory, on made-up samples, and what it measures."""
import importlib
import random
import tomllib
from pathlib import Path

import pytest

FLAT, FAILED, NOT_JUDGED = 0, 1, 2
KIB, MIB = 1 << 10, 1 << 20
REPOSITORY = Path(__file__).parents[3]
SOAK = tomllib.loads((REPOSITORY / "scenarios" / "soak.toml").read_text())
RESTS = [(rest["from"], rest["to"]) for rest in SOAK["traffic"]["rests"]]
PER_SECOND = 5
HEAP = 900 * KIB


def is_rest(at):
    return any(start <= at < end for start, end in RESTS)


def changes(at):
    return PER_SECOND * (at - sum(min(at, end) - start for start, end in RESTS if start < at))


CHANGES_AT = [tick / PER_SECOND for tick in range(SOAK["duration_s"] * PER_SECOND)
              if not is_rest(tick / PER_SECOND)]


@pytest.fixture
def load(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "bench" / "faults")
    return importlib.import_module


@pytest.fixture
def verdict(load):
    """Of 40 routers with four ports, of which every fifth is upgraded."""
    rule = load("memory_rule")

    def judge(heap=lambda router, at: HEAP, buffers=lambda router, at: 0, resident=lambda router, at: 3 * MIB,
              pid=lambda router, at: router, until=SOAK["duration_s"], scenario=SOAK, changes_at=CHANGES_AT,
              sent=lambda at: 0):
        return rule.judge([rule.Survey(at, {
            pid(router, at): rule.Reading(str(router), "legacy" if router % 5 else "multipath", 4,
                                          heap(router, at) + buffers(router, at), buffers(router, at),
                                          resident(router, at), packets_sent=0, bytes_sent=sent(at))
            for router in range(40)}) for at in range(0, until, 7)], scenario, changes_at)
    return judge


def test_a_warm_up_and_noise_under_load_are_not_growth(verdict):
    noise = random.Random(1)
    assert verdict(lambda router, at: HEAP + min(at, 280) * KIB
                   + (0 if is_rest(at) else noise.randrange(200 * KIB))) == FLAT


@pytest.mark.parametrize("leaks", [lambda router: True, lambda router: router % 5 == 0,
                                   lambda router: router == 7], ids=["all", "the upgraded", "one"])
def test_16_bytes_a_change_is_growth(verdict, leaks):
    assert verdict(lambda router, at: HEAP + 16 * changes(at) * leaks(router)) == FAILED


def test_legacy_routers_do_not_dilute_a_smaller_leak_in_the_upgraded(verdict):
    assert verdict(lambda router, at: HEAP + 9 * changes(at) * (router % 5 == 0)) == FAILED


@pytest.mark.parametrize("added", [lambda at: 16 * changes(at), lambda at: 100 * KIB * (at > 1600)],
                         ids=["a slope", "a late step"])
def test_growth_that_a_rest_gives_back_is_growth(verdict, added):
    assert verdict(lambda router, at: HEAP + (0 if is_rest(at) else added(at))) == FAILED


def test_growth_that_a_busy_start_would_hide_is_growth(verdict):
    def heap(router, at):
        return HEAP + 16 * changes(at) + MIB * (at < 900 and not is_rest(at))

    assert verdict(heap) == FAILED


def test_link_buffers_count_as_growth(verdict):
    assert verdict(buffers=lambda router, at: 16 * changes(at)) == FAILED


def test_one_sample_over_7_mib_fails_unless_link_buffers_within_their_limit_explain_it(verdict):
    def once(size):
        return lambda router, at: size * (router == 3 and at == 700)

    limit = 4 * 4 * 132 * KIB
    assert verdict(resident=once(7 * MIB)) == FLAT
    assert verdict(resident=once(7 * MIB + 1)) == FAILED
    assert verdict(resident=once(7 * MIB + limit), buffers=once(limit)) == FLAT
    assert verdict(resident=once(7 * MIB + limit + 1), buffers=once(limit)) == FAILED
    assert verdict(resident=once(7 * MIB + limit + 1), buffers=once(limit + 1)) == FAILED


@pytest.mark.parametrize("sent_at, expected", [(699, FLAT), (690, FAILED)])
def test_only_recent_traffic_explains_large_link_buffers(verdict, sent_at, expected):
    assert verdict(buffers=lambda router, at: 20 * MIB * (at == 700),
                   sent=lambda at: 20 * MIB * (at > sent_at)) == expected


def test_link_buffers_that_shrink_hide_no_more_than_their_own_size(verdict):
    assert verdict(lambda router, at: HEAP + 32 * changes(at),
                   buffers=lambda router, at: 16 * (changes(SOAK["duration_s"]) - changes(at))) == FAILED


@pytest.mark.parametrize("restarted, expected", [(2, FAILED), (3, NOT_JUDGED)])
def test_restarts_cannot_hide_growth(verdict, restarted, expected):
    assert verdict(lambda router, at: 0 if at > 900 and router < restarted else HEAP + 16 * changes(at),
                   pid=lambda router, at: router + 1000 * (at > 900 and router < restarted)) == expected


@pytest.mark.parametrize("lack", [{"until": 1000}, {"until": 0}, {"scenario": {}}, {"changes_at": [500] * 9}],
                         ids=["an early end", "no samples", "no rests", "few changes"])
def test_a_run_that_cannot_show_a_leak_is_not_judged(verdict, lack):
    assert verdict(**lack) == NOT_JUDGED


def test_the_soak_reads_every_router_of_a_lab(load, bin_dir, tmp_path):
    lab = load("fleet").Lab(bin_dir.parent, REPOSITORY / "scenarios" / "soak-small.toml", tmp_path / "out")
    try:
        readings = next(load("soak").surveys(lab, 0.1, 60)).routers.values()
    finally:
        lab.process.terminate()
        lab.process.wait(30)
    assert len({reading.name for reading in readings}) == 12
    assert {reading.mode for reading in readings} == {"legacy", "multipath"}
    # The heap includes room for the sockets' batches, most of which never becomes resident.
    assert all(reading.link_buffers + 20 * KIB < reading.heap < 64 * MIB for reading in readings)
    assert all(MIB < reading.resident < 64 * MIB for reading in readings)
