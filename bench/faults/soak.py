#!/usr/bin/python3
"""Runs a long scenario, and judges the routers' memory as well as the promises.

The first sixth of the run is warm-up. The rest is cut into three equal parts, and each router's mean
proportional set size in the last is compared with that in the first. Memory has grown if the sum rose by
more than 1%, or any one router by more than 15%. A restart would reset what a router has leaked, so only
processes that live through the whole run are judged, and they must be 95% of the routers.

The routers run from copies of the programs and libraries. Otherwise any other process that began or ceased
to share those pages would move the sum, by up to 1%. Run it on a machine of steady speed: routers that have
to queue for a core forward in larger batches, which have taken a fifth more memory while that lasted.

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
from pathlib import Path
from statistics import mean

from fleet import REPOSITORY, Lab, Sample

WARM_UP = 1 / 6
MOST_GROWTH_OF_ALL = 0.01
MOST_GROWTH_OF_ONE = 0.15
FEWEST_SURVIVORS = 0.95
FEWEST_SAMPLES_IN_A_PART = 5
ROWS = 10


def mean_sizes(samples: list[Sample], routers: set[int]) -> dict[int, float]:
    return {router: mean(sample.kib[router] for sample in samples) for router in routers}


def judge(samples: list[Sample], duration: float) -> int:
    samples = [sample for sample in samples if sample.at < duration]
    warm, part = duration * WARM_UP, duration * (1 - WARM_UP) / 3
    early = [sample for sample in samples if warm <= sample.at < warm + part]
    late = [sample for sample in samples if sample.at >= duration - part]
    if min(len(early), len(late)) < FEWEST_SAMPLES_IN_A_PART:
        print("memory NOT JUDGED: too few samples")
        return 2
    survivors = set.intersection(*(set(sample.kib) for sample in samples))
    routers = max(len(sample.kib) for sample in samples)
    if len(survivors) < FEWEST_SURVIVORS * routers:
        print(f"memory NOT JUDGED: only {len(survivors)} of {routers} routers ran throughout")
        return 2

    print_course(samples, survivors, duration)
    before, after = mean_sizes(early, survivors), mean_sizes(late, survivors)
    of_all = sum(after.values()) / sum(before.values()) - 1
    of_one = max(after[router] / before[router] - 1 for router in survivors)
    grew = of_all > MOST_GROWTH_OF_ALL or of_one > MOST_GROWTH_OF_ONE
    print(f"memory {'GREW' if grew else 'is flat'}: {of_all:+.2%} over {len(survivors)} of {routers} "
          f"routers, and at most {of_one:+.1%} in one")
    return int(grew)


def print_course(samples: list[Sample], routers: set[int], duration: float) -> None:
    print("until, s   all, MiB   largest, MiB")
    for row in range(ROWS):
        if within := [sample for sample in samples if int(sample.at / duration * ROWS) == row]:
            sizes = mean_sizes(within, routers).values()
            print(f"{duration * (row + 1) / ROWS:8.0f} {sum(sizes) / 1024:10.1f} {max(sizes) / 1024:14.2f}")


def copy_programs(build: Path, to: Path) -> None:
    """Into to/bin, and the router's libraries into to/lib."""
    for folder in ("bin", "lib"):
        (to / folder).mkdir()
    for program in ("plantain", "plantaind"):
        shutil.copy(build / "bin" / program, to / "bin")
    needed = subprocess.run(["ldd", to / "bin" / "plantaind"], capture_output=True, text=True).stdout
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
    verdict = judge(samples, tomllib.loads(arguments.scenario.read_text("utf-8-sig"))["duration_s"])
    return lab.process.returncode or verdict


if __name__ == "__main__":
    sys.exit(main())
