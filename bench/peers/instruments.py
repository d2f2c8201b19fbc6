"""Runs the probe and relay programs."""
import math
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from model import Pairs
from network import Network, loopback

LOST, NOT_SENT, DELIVERED = range(3)  # and above that by the ticks that it took
TICK_MS = 0.1
TOO_LATE_MS = 1000  # such a probe counts as lost
PORTS_PER_RELAY_THREAD = 16
CORES = len(os.sched_getaffinity(0))


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


def _launch(program: Path, head: list[object], rows: list[tuple[object, ...]]) -> "subprocess.Popen[str]":
    process = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert process.stdin
    process.stdin.writelines(" ".join(map(str, row)) + "\n" for row in [tuple(head), *rows])
    process.stdin.flush()
    return process


class Relay:
    def __init__(self, tools: Path, network: Network) -> None:
        ports = network.delayed_ports()
        threads = max(1, min(CORES * 3 // 8, len(ports) // PORTS_PER_RELAY_THREAD))
        with network.middle.entered():
            self._process = _launch(tools / "peers_relay", [threads, len(ports)], [*ports])

    def take_tally(self) -> dict[str, int]:
        """Since the last call. It shows whether the relay held the routers back."""
        assert self._process.stdin and self._process.stdout
        print("tally", file=self._process.stdin, flush=True)
        figures = map(int, self._process.stdout.readline().split())
        return dict(zip(("frames", "dropped", "over_1ms_late", "worst_late_us"), figures, strict=True))


@dataclass(frozen=True)
class Probes:
    start: float  # on the monotonic clock
    interval: float
    fates: NDArray[np.uint16]  # by round and pair; filled in while the probe runs

    def delays_ms(self) -> NDArray[np.float64]:
        """NaN for those that did not arrive."""
        return np.where(self.fates >= DELIVERED, (self.fates - float(DELIVERED)) * TICK_MS, np.nan)

    def lost(self) -> NDArray[np.bool_]:
        return np.asarray((self.fates == LOST) | (self.fates > DELIVERED + TOO_LATE_MS / TICK_MS))

    def first_clean_round(self) -> float:
        """Waits for a round that loses nothing, and returns when it began."""
        for number, fates in enumerate(self.fates):
            sleep_until(self.start + (number + 1) * self.interval + 0.2)
            if (fates >= DELIVERED).all():
                return self.start + number * self.interval
        raise TimeoutError(f"still losing probes after {len(self.fates) * self.interval:.0f} s")


@contextmanager
def probing(tools: Path, network: Network, pairs: Pairs, flows: int, interval: float,
            duration: float, tcp: bool = False) -> Iterator[Probes]:
    rounds = math.ceil(duration / interval)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        fates = np.memmap(file, np.uint16, "w+", shape=(rounds, len(pairs)))
        head = [file.name, max(1, CORES // 8), flows, int(tcp), rounds, round(interval * 1e9),
                len(network.spaces), len(pairs)]
        routers = [(space.path, loopback(router)) for router, space in enumerate(network.spaces)]
        with _launch(tools / "peers_probe", head, [*routers, *map(tuple, pairs)]) as process:
            assert process.stdout
            yield Probes(int(process.stdout.readline()) / 1e9, interval, fates)
