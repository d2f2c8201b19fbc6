"""Turns the probes' fates into an outage and a disruption per event, as the lab's `outage_ms` does.

Its disruption is cruder than the lab's: it spans every late packet until the next event.
"""
import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from model import Event, Mask, Pairs, State

IN_FLIGHT_S = 0.03  # an event can catch a packet that was sent this long before it
LATE_BY_MS = 10
RUN_GAP_S = 0.1
USUAL_S = 0.3  # a flow's usual delays are taken over so long before an event, and before the next
HORIZON_S = 8.0  # a later loss is blamed on no event; OSPF's slowest timer here is 5 s


@dataclass(frozen=True)
class Outage:
    event: Event
    span_ms: float  # the worst pair's first loss to its last, plus one interval
    lost_ms: float  # the worst pair's losses times the interval, which forgives gaps between losses


@dataclass(frozen=True)
class Losses:
    outages: list[Outage]  # without the events that touched no pair
    counted: NDArray[np.bool_]  # by round and pair: lost although the pair was connected
    unexplained: int


def touched_by(event: Event, pairs: Pairs, before: State, after: State) -> Mask:
    on_its_way = before.routes_over(event, pairs) | after.routes_over(event, pairs)
    return on_its_way & before.connects(pairs) & after.connects(pairs)


def attribute(lost: NDArray[np.bool_], interval: float, pairs: Pairs, events: list[Event],
              initial: State) -> Losses:
    """Gives each loss to the latest event that touched the pair's old or new shortest paths."""
    def rounds(event: Event, seconds: float) -> slice:
        return slice(max(0, int((event.at - IN_FLIGHT_S) / interval)), int((event.at + seconds) / interval))

    states = list(accumulate(events, State.after, initial=initial))
    counted = lost.copy()
    for event, following, state in zip(events, [*events[1:], None], states[1:]):
        # Neither a disconnected pair nor one that is just being connected again has an outage.
        length = following.at - event.at + HORIZON_S if following else len(lost) * interval
        counted[rounds(event, length), ~state.connects(pairs)] = False
    unclaimed, outages = counted.copy(), []
    for event, before, after in reversed(list(zip(events, states, states[1:]))):
        if (touched := touched_by(event, pairs, before, after)).any():
            window = rounds(event, HORIZON_S)
            losses = [found for column in unclaimed[window, touched].T if len(found := column.nonzero()[0])]
            outages.append(Outage(event, max((x[-1] - x[0] + 1 for x in losses), default=0) * interval * 1e3,
                                  max(map(len, losses), default=0) * interval * 1e3))
            unclaimed[window, touched] = False
    return Losses(outages[::-1], counted, int(unclaimed.sum()))


def _aftermaths(rounds: int, interval: float, pairs: Pairs, events: list[Event],
                initial: State) -> Iterator[tuple[Event, slice, Mask]]:
    """Each event that touched a pair, the rounds until the next, and the pairs that stay connected.

    All of those count, since Plantain's flows take more than the shortest paths. So events must come singly.
    """
    states = list(accumulate(events, State.after, initial=initial))
    starts = [int((event.at - IN_FLIGHT_S) / interval) for event in events] + [rounds]
    for event, start, stop, before, after in zip(events, starts, starts[1:], states, states[1:]):
        if touched_by(event, pairs, before, after).any():
            yield event, slice(start, stop), before.connects(pairs) & after.connects(pairs)


def _runs_ms(harmed: NDArray[np.bool_], interval: float) -> float:
    gaps = np.diff(harmed.nonzero()[0], prepend=-np.inf)
    return float(np.where(gaps * interval < RUN_GAP_S, gaps, 1).sum() * interval * 1e3)


def disruptions_ms(delays_ms: NDArray[np.float64], flows: int, interval: float, pairs: Pairs,
                   events: list[Event], initial: State) -> Iterator[tuple[Event, float]]:
    """The worst pair's time of lost or late probes."""
    usual_rounds = math.ceil(USUAL_S / interval / flows) * flows

    def usual(end: int, rounds: slice) -> NDArray[np.float64]:
        first = max(0, end - usual_rounds)
        sample = np.nan_to_num(delays_ms[first:first + usual_rounds])
        by_flow = np.median(sample.reshape(-1, flows, len(pairs)), axis=0)
        return np.asarray(by_flow[(np.arange(rounds.start, rounds.stop) - first) % flows])

    for event, rounds, connected in _aftermaths(len(delays_ms), interval, pairs, events, initial):
        slower = np.maximum(usual(rounds.start, rounds), usual(rounds.stop, rounds))
        harmed = ~(delays_ms[rounds] <= slower + LATE_BY_MS)
        yield event, max(_runs_ms(column, interval) for column in harmed.T[connected])


def lost_counts(lost: NDArray[np.bool_], interval: float, pairs: Pairs, events: list[Event],
                initial: State) -> Iterator[tuple[Event, float]]:
    for event, rounds, connected in _aftermaths(len(lost), interval, pairs, events, initial):
        yield event, int(lost[rounds, connected].sum())


def pauses_ms(delays_ms: NDArray[np.float64], interval: float, pairs: Pairs, events: list[Event],
              initial: State) -> Iterator[tuple[Event, float]]:
    """The longest wait between two records of one stream, with a stream for each pair."""
    if np.isnan(delays_ms).any():
        raise RuntimeError("a stream lost records: it stalled for seconds, or the probe fell behind")
    waits = np.diff(delays_ms, axis=0, prepend=delays_ms[:1]) + interval * 1e3
    for event, rounds, connected in _aftermaths(len(delays_ms), interval, pairs, events, initial):
        yield event, float(waits[rounds, connected].max())


def recovery_ms(losses: Losses, interval: float, last_change: float) -> float:
    """From the last change to the end of the last 1,000 consecutive probes that had more than one loss."""
    lost = np.flatnonzero(losses.counted)
    close = lost[1:][np.diff(lost) < 1000]
    end = (close[-1] + 1) / losses.counted.shape[1] * interval if len(close) else 0
    return float(max(0, end - last_change) * 1e3)
