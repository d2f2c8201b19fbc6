"""When each router finished each phase of a lab run, and where packets waited. Times are in ms."""
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from traces import (ADVERT_STORED, LINKS_ADVERTISED, STARTED, TAKEN_BACK, TURN_ENDED, VISIT, Array, Traces,
                    visits_in)

HORIZON_MS = 2000
BETWEEN_TURNS_NOTED_MS = 250
ONE_PACKET_IN = 256


@dataclass(frozen=True)
class Start:
    """By router, from the first one's launch."""
    began: float  # From time 0.
    launched: Array
    advertised: Array  # All its links.
    settled: Array  # It had every router's.


@dataclass(frozen=True)
class Change:
    kind: str
    at: float
    link_delay: float
    detected: float  # From the event until an end advertised it.
    heard: Array  # By router, from then on. So are the next two.
    fibre: Array  # The least that light needs.
    installed: Array  # NaN where the end of that turn was not traced.
    way_of_last: Array  # For each hop of the news to the last router: its fibre, and its wait.


@dataclass(frozen=True)
class Journeys:
    """By packet."""
    sent: Array
    took: Array
    fibre: Array
    hops: Array
    longest_wait: Array
    ports_at_longest: Array  # Of the larger of the two routers between which that was.


class Phases:
    def __init__(self, traces: Traces) -> None:
        self.traces = traces
        self.control = [traces.control(router) for router in range(len(traces.names))]
        self.fibre = np.full((len(traces.names),) * 2, np.inf)
        for router, ports in enumerate(traces.ports):
            for neighbour, delay in ports:
                self.fibre[router, neighbour] = min(self.fibre[router, neighbour], delay)
        for via in range(len(self.fibre)):
            self.fibre = np.minimum(self.fibre, self.fibre[:, via, None] + self.fibre[via])

    def records(self, router: int, kind: int, start: float = -np.inf, end: float = np.inf) -> Array:
        log = self.control[router]
        times = self.traces.ms(log["time"])
        return np.asarray(log[(log["kind"] == kind) & (times >= start) & (times < end)])

    def start(self) -> Start:
        routers = range(len(self.control))
        launched = np.array([self.traces.ms(self.records(each, STARTED)["time"].min()) for each in routers])
        final = np.array([self.records(each, LINKS_ADVERTISED, end=0)[-1] for each in routers])
        settled = []
        for router in routers:
            log = self.records(router, ADVERT_STORED, end=0)
            wanted = final[log["origin"] - 1]
            is_final = (log["part"] == wanted["part"]) & (log["sequence"] == wanted["sequence"])
            settled.append(self.traces.ms(log["time"][is_final].max()))
        began = launched.min()
        advertised = self.traces.ms(final["time"])
        return Start(began, launched - began, advertised - began, np.array(settled) - began)

    def first_news(self, router: int, adverts: list[Any], at: float) -> Any:
        """Either end's advertisement will do."""
        log = self.records(router, ADVERT_STORED, at, at + 2 * HORIZON_MS)
        is_news = [(log["origin"] == each["origin"]) & (log["part"] == each["part"])
                   & (log["sequence"] >= each["sequence"]) for each in adverts]
        return log[np.any(is_news, axis=0)][0]

    def installed(self, router: int, heard: float) -> float:
        """A router traces the end of a turn only if it has traced none for a while."""
        ends = self.traces.ms(self.records(router, TURN_ENDED)["time"])
        after = int(np.searchsorted(ends, heard))
        is_traced = 0 < after < len(ends) and heard - ends[after - 1] >= BETWEEN_TURNS_NOTED_MS
        return float(ends[after]) if is_traced else np.nan

    def change(self, event: dict[str, Any]) -> Change | None:
        """None if neither end advertised it in time."""
        at, ends = event["at"] * 1e3, self.traces.ends[event["subject"]]
        adverts = [advert for router, _ in ends
                   for advert in self.records(router, LINKS_ADVERTISED, at, at + HORIZON_MS)[:1]]
        if not adverts:
            return None
        news = np.array([self.first_news(router, adverts, at) for router in range(len(self.control))])
        heard = self.traces.ms(news["time"])
        installed = np.array([self.installed(router, time) for router, time in enumerate(heard)])
        way, router = [], int(heard.argmax())
        while port := news["port"][router]:
            sender, delay = self.traces.ports[router][port]
            way.append((delay, heard[router] - heard[sender] - delay))
            router = sender
        (a, port), (b, _) = ends
        first = heard.min()
        return Change(event["do"], at, self.traces.ports[a][port][1], first - at, heard - first,
                      np.minimum(self.fibre[a], self.fibre[b]), installed - first,
                      np.array(way or [(0, heard.max() - first)]))


def sampled_visits(traces: Traces, router: int) -> Array:
    """The low byte of a packet's id alone would choose some flows only."""
    log = traces.read("visits", router)
    chosen = [visit for visit in visits_in(log) if (visit[0] + visit[1]) % ONE_PACKET_IN == 0]
    visits = np.frombuffer(b"".join(chosen), VISIT)
    return np.asarray(visits[visits["drop"] & TAKEN_BACK == 0])


def journeys(traces: Traces) -> Journeys:
    """Of a sample of the delivered packets, from the first router to the last."""
    with ProcessPoolExecutor() as pool:
        by_router = list(pool.map(partial(sampled_visits, traces), range(len(traces.names))))
    visits = np.concatenate(by_router)
    routers = np.repeat(np.arange(len(by_router)), [len(each) for each in by_router])
    times = traces.visit_ms(visits)
    order = np.lexsort((times, visits["packet"]))
    rows = []
    for own in np.split(order, np.flatnonzero(np.diff(visits["packet"][order])) + 1):
        if len(own) < 2 or visits["out"][own[-1]] or visits["drop"][own[-1]]:
            continue
        fibre = np.array([traces.ports[routers[hop]][visits["in"][hop]][1] for hop in own[1:]])
        waits = np.diff(times[own]) - fibre
        slow_ends = routers[own[waits.argmax():][:2]]
        rows.append((times[own[0]], times[own[-1]] - times[own[0]], fibre.sum(), len(waits), waits.max(),
                     max(len(traces.ports[router]) - 1 for router in slow_ends)))
    return Journeys(*np.array(rows).T)
