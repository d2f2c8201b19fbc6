"""Topology and scenario files, and what the network should look like after each event."""
import json
import tomllib
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.sparse.csgraph import dijkstra  # type: ignore[import]

LINK_EVENTS = ("link_down", "link_cut", "link_up", "cost")
ROUTER_EVENTS = ("crash", "restart", "pause", "resume")
Pairs = NDArray[np.int64]  # one row of source and destination per pair
Mask = NDArray[np.bool_]  # one flag per pair


@dataclass(frozen=True)
class Link:
    ends: tuple[int, int]
    costs: tuple[int, int]
    delay_ms: float


class Topology:
    def __init__(self, path: Path) -> None:
        content = json.loads(path.read_bytes())
        self.path = path.resolve()
        self.names: list[str] = [router["name"] for router in content["routers"]]
        self.index = {name: number for number, name in enumerate(self.names)}
        self.links = [self._link(link) for link in content["links"]]
        self.ports: list[list[tuple[int, int]]] = [[] for _ in self.names]  # (link, which end)
        for number, link in enumerate(self.links):
            for end, router in enumerate(link.ends):
                self.ports[router].append((number, end))

    def _link(self, link: dict[str, Any]) -> Link:
        cost = link.get("cost", 1)
        return Link((self.index[link["a"]], self.index[link["b"]]), (cost, link.get("cost_ba", cost)),
                    link.get("delay_ms", 0))

    def find_link(self, name: list[Any]) -> int:
        ends = {self.index[name[0]], self.index[name[1]]}
        parallel = [number for number, link in enumerate(self.links) if set(link.ends) == ends]
        return parallel[int(name[2]) if len(name) > 2 else 0]

    def all_pairs(self) -> Pairs:
        return np.argwhere(~np.eye(len(self.names), dtype=bool))


@dataclass(frozen=True)
class Event:
    at: float
    kind: str
    subject: int  # a link or a router, by kind
    cost: int = 0


@dataclass(frozen=True)
class State:
    topology: Topology
    failed_links: dict[int, str] = field(default_factory=dict)  # to the kind of failure
    costs: dict[int, int] = field(default_factory=dict)
    stopped_routers: frozenset[int] = frozenset()

    def after(self, event: Event) -> "State":
        if event.kind == "cost":
            return replace(self, costs=self.costs | {event.subject: event.cost})
        if event.kind == "link_up":
            return replace(self, failed_links={link: kind for link, kind in self.failed_links.items()
                                               if link != event.subject})
        if event.kind in LINK_EVENTS:
            return replace(self, failed_links=self.failed_links | {event.subject: event.kind})
        if event.kind in ("crash", "pause"):
            return replace(self, stopped_routers=self.stopped_routers | {event.subject})
        return replace(self, stopped_routers=self.stopped_routers - {event.subject})

    def cost(self, link: int, end: int) -> int:
        return self.costs.get(link, self.topology.links[link].costs[end])

    def carries(self, link: int) -> bool:
        ends = self.topology.links[link].ends
        return link not in self.failed_links and self.stopped_routers.isdisjoint(ends)

    @cached_property
    def distance(self) -> NDArray[np.float64]:
        costs = np.full((len(self.topology.names),) * 2, np.inf)
        for number, link in enumerate(self.topology.links):
            if self.carries(number):
                for end, hop in enumerate((link.ends, link.ends[::-1])):
                    costs[hop] = min(costs[hop], self.cost(number, end))
        return np.asarray(dijkstra(costs))

    def connects(self, pairs: Pairs) -> Mask:
        return np.asarray(np.isfinite(self.distance[pairs[:, 0], pairs[:, 1]]))

    def routes_over(self, event: Event, pairs: Pairs) -> Mask:
        """The pairs that have the event's link or router on one of their shortest paths."""
        if event.kind in ROUTER_EVENTS:
            return self._routes_by(event.subject, 0, event.subject, pairs)
        if not self.carries(event.subject):
            return np.zeros(len(pairs), dtype=bool)
        a, b = self.topology.links[event.subject].ends
        return (self._routes_by(a, self.cost(event.subject, 0), b, pairs)
                | self._routes_by(b, self.cost(event.subject, 1), a, pairs))

    def _routes_by(self, entry: int, cost: int, leave: int, pairs: Pairs) -> Mask:
        sources, destinations = pairs.T
        detour = self.distance[sources, entry] + cost + self.distance[leave, destinations]
        return np.asarray(detour == self.distance[sources, destinations]) & self.connects(pairs)


class Scenario:
    """The part of a lab scenario that means the same for any router: explicit events and named probes."""

    def __init__(self, path: Path) -> None:
        content = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        probes = content["traffic"]["probes"]
        if "churn" in content or not isinstance(probes["pairs"], list):
            raise ValueError(f"{path}: events and probe pairs must be listed, not drawn")
        self.name = path.stem
        self.topology = Topology(path.parent / content["topology"])
        self.duration: float = content["duration_s"]
        self.interval: float = 1 / probes["pps"]
        self.pairs: Pairs = np.array([[self.topology.index[end] for end in pair] for pair in probes["pairs"]])
        self.events = sorted(map(self._event, content["events"]), key=lambda event: event.at)

    def has_one_fault_at_a_time(self) -> bool:
        return all(event.kind in ("link_up", "restart", "resume") for event in self.events[1::2])

    def _event(self, event: dict[str, Any]) -> Event:
        kind = event["do"]
        if kind not in LINK_EVENTS + ROUTER_EVENTS or event.keys() - {"at", "do", "link", "router", "cost"}:
            raise ValueError(f"this event cannot be played on other routers: {event}")
        if kind in ROUTER_EVENTS:
            return Event(event["at"], kind, self.topology.index[event["router"]])
        return Event(event["at"], kind, self.topology.find_link(event["link"]), event.get("cost", 0))
