#!/usr/bin/python3
"""Runs a long scenario, and judges the routers' memory as well as the promises.

Each router's proportional set size is compared:

- Under load. The first sixth of the traffic is warm-up, and what follows is cut into four equal parts. Its
  mean size in the last is compared with that in the first. So that an early step weighs more, the same is
  done with the first five sixths of the traffic, cut into three.
- At rest. Its size in the last of the scenario's traffic.rests is compared with that in the first. A rest
  may free what has grown, so the first should come at the end of the warm-up, and the next at the very end.

Memory has grown if, by any of the three, the sum rose by more than 1%, or any one router by more than 15%. A
restart would reset what a router has leaked, so only processes that live through the whole run are judged,
and they must be 95% of the routers.

The routers run from copies of the programs and libraries. Otherwise any other process that began or ceased
to share those pages would move the sum, by up to 1%. Run it on a machine of steady speed: routers that have
to queue for a core forward in larger batches, which have taken a fifth more memory while that lasted. A
host that slows down thus fails the comparison under load, and one that speeds up hides growth from it.

Exits as the lab does, but with 1 if memory grew and 2 if it could not be judged.
"""
import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path
from statistics import mean

from fleet import REPOSITORY, Lab, Sample

WARM_UP = 1 / 6
MOST_GROWTH_OF_ALL = 0.01
MOST_GROWTH_OF_ONE = 0.15
FEWEST_SURVIVORS = 0.95
FEWEST_SAMPLES_IN_A_PART = 5
FEWEST_SAMPLES_IN_A_REST = 3
CLOCK_DOUBT_S = 10  # The samples' clock starts within this of the scenario's.
ROWS = 10

Span = tuple[float, float]


def sizes(samples: list[Sample], routers: set[int], of: Callable[[list[int]], float]) -> dict[int, float]:
    return {router: of([sample.kib[router] for sample in samples]) for router in routers}


def during(samples: list[Sample], span: Span) -> list[Sample]:
    return [sample for sample in samples if span[0] <= sample.at < span[1]]


def loaded_parts(samples: list[Sample], duration: float, rests: list[Span], share: float,
                 parts: int) -> list[list[Sample]]:
    """The first and last parts of `share` of the traffic, by a clock that stands still in the rests."""
    def traffic_until(time: float) -> float:
        return time - sum(min(time, end) - start for start, end in rests if start < time)

    loaded = [Sample(traffic_until(sample.at), sample.kib) for sample in samples
              if not any(start - CLOCK_DOUBT_S <= sample.at < end + CLOCK_DOUBT_S for start, end in rests)]
    total = traffic_until(duration) * share
    warm, part = total * WARM_UP, total * (1 - WARM_UP) / parts
    # A rest within the first part takes samples from it, which an earlier start makes up for.
    lost = sum(2 * CLOCK_DOUBT_S for start, _ in rests if warm + CLOCK_DOUBT_S < start < warm + part)
    return [during(loaded, (warm - lost, warm + part)), during(loaded, (total - part, total))]


def has_grown(how: str, before: dict[int, float], after: dict[int, float]) -> bool:
    of_all = sum(after.values()) / sum(before.values()) - 1
    of_one = max(after[router] / before[router] - 1 for router in before)
    grew = of_all > MOST_GROWTH_OF_ALL or of_one > MOST_GROWTH_OF_ONE
    print(f"memory {how} {'GREW' if grew else 'is flat'}: {sum(before.values()) / 1024:.1f} MiB "
          f"{of_all:+.2%} over {len(before)} routers, and at most {of_one:+.1%} in one")
    return grew


def judge(samples: list[Sample], duration: float, rests: list[Span]) -> int:
    samples = during(samples, (0, duration - CLOCK_DOUBT_S))
    if len(rests) < 2:
        print("memory NOT JUDGED: the scenario needs two traffic.rests")
        return 2
    resting = [during(samples, rests[0]), during(samples, rests[-1])]
    loaded = loaded_parts(samples, duration, rests, share=1, parts=4)
    earlier = loaded_parts(samples, duration, rests, share=5 / 6, parts=3)
    if (min(map(len, resting)) < FEWEST_SAMPLES_IN_A_REST
            or min(map(len, loaded + earlier)) < FEWEST_SAMPLES_IN_A_PART):
        print("memory NOT JUDGED: too few samples")
        return 2
    survivors = set.intersection(*(set(sample.kib) for sample in samples))
    routers = max(len(sample.kib) for sample in samples)
    if len(survivors) < FEWEST_SURVIVORS * routers:
        print(f"memory NOT JUDGED: only {len(survivors)} of {routers} routers ran throughout")
        return 2

    print_course(samples, survivors, duration)
    under_load = has_grown("under load", *(sizes(part, survivors, mean) for part in loaded))
    early = has_grown("under load, earlier,", *(sizes(part, survivors, mean) for part in earlier))
    # A rest's first samples may still hold what the traffic left.
    at_rest = has_grown("at rest", *(sizes(rest, survivors, min) for rest in resting))
    return int(under_load or early or at_rest)


def print_course(samples: list[Sample], routers: set[int], duration: float) -> None:
    print("until, s   all, MiB   largest, MiB")
    for row in range(ROWS):
        if within := [sample for sample in samples if int(sample.at / duration * ROWS) == row]:
            kib = sizes(within, routers, mean).values()
            print(f"{duration * (row + 1) / ROWS:8.0f} {sum(kib) / 1024:10.1f} {max(kib) / 1024:14.2f}")


def copy_programs(build: Path, to: Path) -> None:
    """Into to/bin, and the router's libraries into to/lib."""
    for folder in ("bin", "lib"):
        (to / folder).mkdir()
    for program in ("plantain", "plantaind-lab"):
        shutil.copy(build / "bin" / program, to / "bin")
    needed = subprocess.run(["ldd", to / "bin" / "plantaind-lab"], capture_output=True, text=True).stdout
    for library in re.findall(r"=> (/\S+)", needed):
        shutil.copy(library, to / "lib")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", nargs="?", type=Path, default=REPOSITORY / "scenarios" / "soak.toml")
    # Out of step with the 10 s at which routers trim their heaps.
    parser.add_argument("--every", type=float, default=7, help="seconds between samples (default: 7)")
    parser.add_argument("--build", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for traces, samples and report")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        copy_programs(arguments.build, Path(folder))
        os.environ["LD_LIBRARY_PATH"] = f"{folder}/lib"
        lab = Lab(Path(folder), arguments.scenario, arguments.out)
        samples = list(lab.samples(arguments.every))
    if not samples:
        return lab.process.returncode or 2
    scenario = tomllib.loads(arguments.scenario.read_text("utf-8-sig"))
    rests = [(rest["from"], rest["to"]) for rest in scenario.get("traffic", {}).get("rests", [])]
    verdict = judge(samples, scenario["duration_s"], rests)
    return lab.process.returncode or verdict


if __name__ == "__main__":
    sys.exit(main())
