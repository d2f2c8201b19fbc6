"""Judges a soak's memory. A router's live bytes are those of its heap, link buffers included.

- They must not grow. Each router's least in the last of the scenario's traffic.rests is compared with its
  least in the first. A rest may free what has grown, so its median in the last quarter of the load between
  the two is also compared with that in the first quarter. Memory has grown if, by either, the mean legacy or
  upgraded router gained over 8 bytes for each change in between, or at rest any one router gained over 15.
- In every sample a router is within 7 MiB resident, its link buffers apart, and those are within the limit
  that docs/reference/limits.md gives for what it has lately sent.

A restart would reset what a router has leaked, so only processes that live through the whole run are judged
for growth, and they must be 95% of the routers.
"""
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from statistics import mean, median
from typing import Any

FLAT, FAILED, NOT_JUDGED = 0, 1, 2
MIB = 1 << 20

MOST_MEAN_BYTES_A_CHANGE = 8
MOST_BYTES_A_CHANGE_IN_ONE = 15
MOST_RESIDENT_BYTES = 7 * MIB
FEWEST_SURVIVORS = 0.95
FEWEST_SAMPLES = 3
FEWEST_CHANGES = 1000
ROWS = 10

CLASSES = 4
IDLE_STREAM_BYTES = 132 << 10  # Two blocks and their index.
BYTES_AROUND_A_PACKET = 256
PACKING = 1.25
# A datagram is kept for a second and two round trips, and its block for up to two seconds more.
BUFFER_MEMORY_S = 4


@dataclass(frozen=True)
class Reading:
    """Of one router, in bytes."""
    name: str
    mode: str
    ports: int
    heap: int
    link_buffers: int
    resident: int
    packets_sent: int  # On links, since it started.
    bytes_sent: int

    @property
    def buffered_ever(self) -> int:
        return round(PACKING * self.bytes_sent) + BYTES_AROUND_A_PACKET * self.packets_sent


@dataclass(frozen=True)
class Survey:
    at: float  # Seconds into the scenario.
    routers: dict[int, Reading]  # By process id.


def during(surveys: list[Survey], start: float, end: float) -> list[Survey]:
    return [survey for survey in surveys if start <= survey.at < end]


def gains(before: list[Survey], after: list[Survey], routers: set[int],
          of: Callable[[list[int]], float]) -> dict[int, float]:
    def live(surveys: list[Survey], router: int) -> float:
        return of([survey.routers[router].heap for survey in surveys])

    return {router: live(after, router) - live(before, router) for router in routers}


def has_grown(how: str, gained: dict[int, float], who: dict[int, Reading], changes: int,
              most_in_one: float | None) -> bool:
    means = {mode: mean(gain for router, gain in gained.items() if who[router].mode == mode) / changes
             for mode in sorted({who[router].mode for router in gained})}
    worst = max(gained, key=gained.__getitem__)
    grew = (max(means.values()) > MOST_MEAN_BYTES_A_CHANGE
            or most_in_one is not None and gained[worst] / changes > most_in_one)
    print(f"live bytes {how} {'GREW' if grew else 'are flat'}; for each of {changes} changes: "
          + "".join(f"{gain:+.1f} in the mean {mode} router, " for mode, gain in means.items())
          + f"at most {gained[worst] / changes:+.1f} ({who[worst].name})")
    return grew


def link_buffer_limit(now: Reading, earlier: Reading | None) -> int:
    """For one worker. `earlier` is from at least BUFFER_MEMORY_S before, if the process is that old."""
    buffered_lately = now.buffered_ever - (earlier.buffered_ever if earlier else 0)
    return now.ports * CLASSES * IDLE_STREAM_BYTES + buffered_lately


def with_limits(surveys: list[Survey]) -> Iterator[tuple[Reading, int]]:
    earlier: dict[int, Reading] = {}
    waiting = deque(surveys)
    for survey in surveys:
        while waiting[0].at <= survey.at - BUFFER_MEMORY_S:
            earlier |= waiting.popleft().routers
        for pid, reading in survey.routers.items():
            yield reading, link_buffer_limit(reading, earlier.get(pid))


def link_buffers_are_too_large(surveys: list[Survey]) -> bool:
    fullest, limit = max(with_limits(surveys), key=lambda each: each[0].link_buffers / max(each[1], 1))
    print(f"link buffers are {'OVER' if fullest.link_buffers > limit else 'within'} their limit: "
          f"at the nearest {fullest.link_buffers / MIB:.2f} of {limit / MIB:.2f} MiB ({fullest.name})")
    return fullest.link_buffers > limit


def is_too_large(surveys: list[Survey]) -> bool:
    readings = [reading for survey in surveys for reading in survey.routers.values()]
    largest = max(readings, key=lambda reading: reading.resident - reading.link_buffers)
    resident = largest.resident - largest.link_buffers
    print(f"resident size is {'OVER' if resident > MOST_RESIDENT_BYTES else 'within'} its limit: "
          f"at most {resident / MIB:.2f} MiB ({largest.name})")
    return link_buffers_are_too_large(surveys) or resident > MOST_RESIDENT_BYTES


def print_course(surveys: list[Survey], routers: set[int], duration: float) -> None:
    print("until, s   mean live, KiB   mean resident, KiB")
    for row in range(ROWS):
        start, end = duration * row / ROWS, duration * (row + 1) / ROWS
        if readings := [survey.routers[pid] for survey in during(surveys, start, end) for pid in routers]:
            print(f"{end:8.0f} {mean(reading.heap for reading in readings) / 1024:16.1f} "
                  f"{mean(reading.resident for reading in readings) / 1024:20.1f}")


def not_judged(why: str) -> int:
    print(f"memory NOT JUDGED: {why}")
    return NOT_JUDGED


def judge_growth(surveys: list[Survey], scenario: dict[str, Any], changes_at: list[float]) -> int:
    rests = sorted((rest["from"], rest["to"]) for rest in scenario.get("traffic", {}).get("rests", []))
    if len(rests) < 2:
        return not_judged("the scenario needs two traffic.rests")
    start, end = rests[0][1], rests[-1][0]
    quarter = (end - start) / 4
    spans = [rests[0], rests[-1], (start, start + quarter), (end - quarter, end)]
    first_rest, last_rest, early, late = parts = [during(surveys, *span) for span in spans]
    if min(map(len, parts)) < FEWEST_SAMPLES:
        return not_judged("too few samples")
    between_rests = sum(start <= at < end for at in changes_at)
    between_quarters = sum(start + quarter / 2 <= at < end - quarter / 2 for at in changes_at)
    if between_quarters < FEWEST_CHANGES:
        return not_judged("too few changes between the rests")
    survivors = set.intersection(*(set(survey.routers) for part in parts for survey in part))
    routers = len({reading.name for survey in surveys for reading in survey.routers.values()})
    if len(survivors) < FEWEST_SURVIVORS * routers:
        return not_judged(f"only {len(survivors)} of {routers} routers ran and answered throughout")

    print_course([survey for survey in surveys if survivors <= set(survey.routers)], survivors,
                 scenario["duration_s"])
    who = first_rest[0].routers
    at_rest = has_grown("at rest", gains(first_rest, last_rest, survivors, min), who, between_rests,
                        MOST_BYTES_A_CHANGE_IN_ONE)
    # What one router holds under load depends on which links are down just then.
    under_load = has_grown("under load", gains(early, late, survivors, median), who, between_quarters, None)
    return FAILED if at_rest or under_load else FLAT


def judge(surveys: list[Survey], scenario: dict[str, Any], changes_at: list[float]) -> int:
    if not any(survey.routers for survey in surveys):
        return not_judged("no router answered")
    growth = judge_growth(surveys, scenario, changes_at)
    return FAILED if is_too_large(surveys) else growth
