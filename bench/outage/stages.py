#!/usr/bin/python3
"""Breaks the link failures of one host's lab run down into stages, from its traces.

Times are in ms from the event: the first end's alarm, its news reaching half and all of the routers, and the
first and last traced packet that an end took back from the link.
"""
import argparse
import json
import math
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np

from traces import ADVERT_STORED, LINK_CHANGED, TAKEN_BACK, UP, VISIT, Array, Traces, visits_in

HORIZON_MS = 400
STAGES = ("alarm", "half_know", "all_know", "first_back", "last_back", "disruption", "lost")


def taken_back_in(log: bytes) -> bytes:
    return b"".join(visit for visit in visits_in(log) if visit[-2] & TAKEN_BACK)


class Run(Traces):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.control_logs = [self.control(router) for router in range(len(self.names))]

    def stages(self, event: dict[str, Any]) -> list[float]:
        began_ns = self.zero_ns + round(event["at"] * 1e9)

        def since(router: int, kind: int, from_ns: int) -> Array:
            log = self.control_logs[router]
            is_timely = (log["time"] >= from_ns) & (log["time"] < began_ns + HORIZON_MS * 1e6)
            return np.asarray(log[is_timely & (log["kind"] == kind)])

        alarms: list[tuple[int, int]] = []
        back: list[float] = []
        for router, port in self.ends[event["subject"]]:
            changes = since(router, LINK_CHANGED, began_ns)
            is_alarm = (changes["port"] == port) & (changes["from"] >= UP)
            alarms += [(time, router) for time in changes["time"][is_alarm]]
            visits = np.frombuffer(taken_back_in(self.read("visits", router)), VISIT)
            waits = (visits["time"][visits["in"] == port] - np.uint32(began_ns // 1000 % 2**32)) / 1e3
            back += list(waits[waits < HORIZON_MS])
        # Either end's advertisement will do, and whichever comes second spreads slowly.
        heard: dict[int, float] = {}
        for raised_ns, origin in alarms:
            own = since(origin, ADVERT_STORED, raised_ns)
            for advert, router in product(own[own["origin"] == origin + 1][:1], range(len(self.names))):
                log = since(router, ADVERT_STORED, raised_ns)
                is_same_part = (log["origin"] == origin + 1) & (log["part"] == advert["part"])
                for time in log["time"][is_same_part & (log["sequence"] >= advert["sequence"])]:
                    heard[router] = min(heard.get(router, math.inf), (time - began_ns) / 1e6)
        known = list(heard.values()) or [math.nan]
        return [min(known), float(np.median(known)), max(known), min(back, default=math.nan),
                max(back, default=math.nan), event["disruption_ms"], event["lost"]]


def row(label: str, figures: Any) -> str:
    return f"{label:<22}" + "".join(f"{figure:>11.1f}" for figure in figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the run's --out")
    parser.add_argument("report", type=Path, help="its --report")
    parser.add_argument("--each", action="store_true", help="also print every event")
    options = parser.parse_args()
    run, report = Run(options.folder), json.loads(options.report.read_bytes())
    timed = [event for event in report["events"] if event.get("disruption_ms") is not None]
    print(" " * 22 + "".join(f"{stage:>11}" for stage in STAGES))
    for kind in ("link_cut", "link_down"):
        events = [event for event in timed if event["do"] == kind]
        table = [run.stages(event) for event in events]
        for event, figures in zip(events if options.each else [], table):
            print(row(event["subject"], figures))
        for percentile in (50, 90) if table else ():
            print(row(f"{len(table)} {kind}, p{percentile}", np.nanpercentile(table, percentile, axis=0)))
    print({key: report[key] for key in ("verdict", "false_cost_outs", "late_without_event", "router_cores")})


if __name__ == "__main__":
    main()
