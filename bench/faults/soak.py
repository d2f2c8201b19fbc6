#!/usr/bin/python3
"""Runs a long scenario, and judges the routers' memory as well as the promises. memory_rule.py has the rule.

glibc counts the freed blocks in its threads' caches as in use, and those caches fill as slowly as a small
leak. So the routers run without them, and each thread's is added to the resident size as if it were full.

Exits as the lab does, but with 1 if memory broke the rule and 2 if it could not be judged.
"""
import argparse
import json
import os
import socket
import sys
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Any

from fleet import REPOSITORY, Lab
from memory_rule import FAILED, NOT_JUDGED, Reading, Survey, judge

NO_THREAD_CACHES = "glibc.malloc.tcache_count=0"
FULL_THREAD_CACHE_BYTES = 7 * sum(range(32, 1056, 16))  # Seven blocks of each size.
SAMPLES_IN_A_REST = 6
START_POLL_S = 0.25
ANSWER_WITHIN_S = 2
ASKED_AT_ONCE = 32  # On a crowded machine each answer waits for a core.


def ask(pid: int, command: str) -> Any:
    config = Path(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1])
    # Through its folder, since a socket's address is short.
    folder = os.open(config.parent, os.O_PATH)
    try:
        with socket.socket(socket.AF_UNIX) as client:
            client.settimeout(ANSWER_WITHIN_S)
            client.connect(f"/proc/self/fd/{folder}/{config.stem}.sock")
            client.sendall(json.dumps({"command": command}).encode() + b"\n")
            return json.loads(client.makefile("rb").readline())["result"]
    finally:
        os.close(folder)


def read_router(pid: int, resident_kib: int, cache_bytes: int = FULL_THREAD_CACHE_BYTES) -> Reading | None:
    """None if it is starting, stopping or paused."""
    try:
        threads = len(os.listdir(f"/proc/{pid}/task"))
        counters, status, ports = (ask(pid, command) for command in ("counters", "status", "neighbors"))
    except (OSError, LookupError, ValueError):
        return None
    memory = counters["memory"]
    return Reading(status["name"], status["mode"], status["ports"], heap=memory["live_heap_bytes"],
                   link_buffers=memory["link_buffer_bytes"],
                   resident=resident_kib * 1024 + threads * cache_bytes,
                   packets_sent=sum(port["counters"]["packets_out"] for port in ports),
                   bytes_sent=sum(port["counters"]["bytes_out"] for port in ports))


def traffic_has_started(lab: Lab) -> bool:
    try:
        return any(any(ask(pid, "counters")["data"].values()) for pid in list(lab.routers_kib())[:10])
    except (OSError, LookupError, ValueError):
        return False


def surveys(lab: Lab, every: float, duration: float) -> Iterator[Survey]:
    """From the scenario's start until just before its end. They are also kept in memory.jsonl."""
    while not lab.ends_within(START_POLL_S) and not traffic_has_started(lab):
        pass
    started = time.monotonic()
    record = lab.out / "memory.jsonl"
    with record.open("w", buffering=1) as lines, ThreadPoolExecutor(ASKED_AT_ONCE) as pool:
        while not lab.ends_within(every - (time.monotonic() - started) % every):
            at = time.monotonic() - started
            sizes = lab.routers_kib()
            readings = dict(zip(sizes, pool.map(read_router, sizes, sizes.values())))
            if time.monotonic() - started < duration - 1:
                survey = Survey(at, {pid: reading for pid, reading in readings.items() if reading})
                print(json.dumps(asdict(survey)), file=lines)
                yield survey


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", nargs="?", type=Path, default=REPOSITORY / "scenarios" / "soak.toml")
    parser.add_argument("--build", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for traces, samples and report")
    arguments = parser.parse_args()

    scenario = tomllib.loads(arguments.scenario.read_text("utf-8-sig"))
    rests = scenario.get("traffic", {}).get("rests", [])
    if len(rests) < 2:
        parser.error("the scenario needs two traffic.rests")
    every = min(rest["to"] - rest["from"] for rest in rests) / SAMPLES_IN_A_REST
    os.environ["GLIBC_TUNABLES"] = NO_THREAD_CACHES
    lab = Lab(arguments.build, arguments.scenario, arguments.out)
    seen = list(surveys(lab, every, scenario["duration_s"]))
    if not (lab.out / "report.json").exists():
        return lab.process.returncode or NOT_JUDGED
    verdict = judge(seen, scenario, [event["at"] for event in lab.report()["events"]])
    return FAILED if verdict == FAILED else lab.process.returncode or verdict


if __name__ == "__main__":
    sys.exit(main())
