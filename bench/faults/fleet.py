"""Starts a lab, and watches its routers from outside through /proc."""
import json
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Sample:
    at: float  # Seconds since routers were first seen.
    kib: dict[int, int]  # Proportional set size, by process id.


class Lab:
    def __init__(self, build: Path, scenario: Path, out: Path) -> None:
        out.mkdir(parents=True)
        self.out = out
        self.process = subprocess.Popen([build / "bin" / "plantain", "lab", "run", scenario,
                                         "--out", out / "run", "--report", out / "report.json"])

    def report(self) -> dict[str, Any]:
        return dict(json.loads((self.out / "report.json").read_text()))

    def routers_kib(self) -> dict[int, int]:
        sizes = {}
        for child in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split():
            try:
                if Path(f"/proc/{child}/comm").read_text().startswith("plantaind"):
                    rollup = Path(f"/proc/{child}/smaps_rollup").read_text()
                    sizes[int(child)] = int(rollup.split("Pss:")[1].split()[0])
            except (FileNotFoundError, ProcessLookupError, IndexError):
                continue  # It has just ended.
        return sizes

    def samples(self, every: float) -> Iterator[Sample]:
        """Until the lab ends. They are also kept in memory.jsonl."""
        started = None
        with (self.out / "memory.jsonl").open("w", buffering=1) as lines:
            while not self.ends_within(every):
                if sizes := self.routers_kib():
                    started = started or time.monotonic()
                    sample = Sample(time.monotonic() - started, sizes)
                    print(json.dumps(vars(sample)), file=lines)
                    yield sample

    def ends_within(self, seconds: float) -> bool:
        try:
            self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            return False
        return True
