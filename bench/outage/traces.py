"""Reads the folder of one host's lab run. Routers are counted from 0, and times are in ms from time 0."""
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

# The layouts of src/lab/trace/records.hpp and trace_log.hpp.
LOG_START = np.dtype([("identity", "V16"), ("flushed", "u8"), ("total", "u8")])
BUFFER_END = 32 * 1024
CONTROL = np.dtype({"names": ["time", "sequence", "origin", "part", "kind", "port", "from", "to"],
                    "formats": ["i8", "u8", "u2", "u2", "u1", "u1", "u1", "u1"],
                    "offsets": [0, 8, 20, 22, 24, 25, 26, 27], "itemsize": 32})
VISIT = np.dtype([("packet", "u8"), ("time", "u4"), ("in", "u1"), ("out", "u1"), ("drop", "u1"),
                  ("flags", "u1")])
STARTED, LINK_CHANGED, ADVERT_STORED, LINKS_ADVERTISED, TURN_ENDED = 0, 1, 2, 5, 6
UP = 2
TAKEN_BACK = 0x80
STAMPED_IN, STAMPED_OUT = 1, 4


def records_of(path: Path) -> bytes:
    whole = path.read_bytes()
    start = np.frombuffer(whole, LOG_START, 1)[0]
    buffered = whole[LOG_START.itemsize:BUFFER_END][:start["total"] - start["flushed"]]
    return whole[BUFFER_END:][:start["flushed"]] + buffered


def visits_in(log: bytes) -> Iterator[bytes]:
    at = 0
    while at < len(log):
        end = at + VISIT.itemsize
        yield log[at:end]
        has_path_id = log[end - 1] & (STAMPED_IN | STAMPED_OUT) == STAMPED_OUT
        at = end + (2 + int.from_bytes(log[end:end + 2], "little") if has_path_id else 0)


class Traces:
    def __init__(self, folder: Path) -> None:
        self.logs = folder / "logs"
        self.zero_ns: int = json.loads((folder / "host.json").read_bytes())["zero_ns"]
        topology = json.loads((folder / "topology.json").read_bytes())
        self.names = [router["name"] for router in topology["routers"]]
        numbers = {name: number for number, name in enumerate(self.names)}
        # By router and port: the neighbour, and the fibre's delay. Port 0 is the customer's.
        self.ports: list[list[tuple[int, float]]] = [[(router, 0)] for router in numbers.values()]
        self.ends: dict[str, list[tuple[int, int]]] = {}  # By an event's subject: routers and ports.
        for link in topology["links"]:
            a, b = numbers[link["a"]], numbers[link["b"]]
            ends = [(a, len(self.ports[a])), (b, len(self.ports[b]))]
            self.ends.setdefault(f"{link['a']} - {link['b']}", ends)
            self.ports[a].append((b, link.get("delay_ms", 0)))
            self.ports[b].append((a, link.get("delay_ms", 0)))

    def read(self, kind: str, router: int) -> bytes:
        return b"".join(map(records_of, self.logs.glob(f"{kind}-{router + 1}-*")))

    def control(self, router: int) -> Array:
        return np.frombuffer(self.read("control", router), CONTROL)

    def ms(self, clock_ns: Any) -> Any:
        return (clock_ns - self.zero_ns) / 1e6

    def visit_ms(self, visits: Array) -> Array:
        return np.asarray((visits["time"] - np.uint32(self.zero_ns // 1000 % 2**32)) / 1e3)
