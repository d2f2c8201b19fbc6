"""Puts the hosts' records on one clock, and works out from the witnesses what happened to the hosts."""
from collections import Counter, defaultdict
from itertools import groupby
from operator import attrgetter

from decode import Advert, Alarm, Answer, Heard, Hop, Silence
from outside import FILTERED
from truth import State, Timeline
from witness import BOOTING, MOST_OVERTAKEN, PERIOD_S, SILENCE_S

CALM_S = 1  # losses closer together than this are one spell
ALARM_LAG_S = 0.1  # from a verdict to its advertisement, on a busy machine
DRIFT = 50e-6  # allowed between two hosts' clocks


def clock_offsets(records):
    """What to add to each life's clock, and a bound on the error. A datagram arrives after it is sent, so the
    quickest each way bound the difference. For a life whose record is lost only one way is known."""
    quickest = defaultdict(lambda: float("inf"))
    for record in records:
        for time, witness in record.observations[Heard]:
            way = witness.life, record.life
            quickest[way] = min(quickest[way], time - witness.time)
    offsets, errors = {records[0].life: 0}, {records[0].life: 0}
    both_ways = sorted((there + quickest[b, a], there, a, b) for (a, b), there in quickest.items()
                       if (b, a) in quickest)
    for _ in records:
        for round_trip, there, a, b in both_ways:
            if b in offsets and a not in offsets:
                offsets[a], errors[a] = offsets[b] + there - round_trip / 2, errors[b] + abs(round_trip) / 2
    assert all(record.life in offsets for record in records), "some hosts never heard each other"
    for lost in {a for a, _ in quickest} - set(offsets):
        offsets[lost] = min(offsets[b] + there for (a, b), there in quickest.items() if a == lost)
    return offsets, 2 * max(errors.values()) + DRIFT * records[0].duration * (len(offsets) > 1)


def happening(kind, host, at, until):
    return {"do": kind, "host": host, "at": at, "until": until}


def played_events(plan, place, lives):
    """A host witnesses just before and after each event. Those that it missed take effect as it boots."""
    states = [plan.network.initial_state()]
    for event in plan.events:
        states.append(State.after(states[-1], event))
    played = 0
    for life in lives:
        idle = [witness for witness in life if not witness.busy]
        for before, after in zip(idle, idle[1:]):
            if before.played == BOOTING != after.played:
                yield happening("host_up", place, life[0].time, after.time)
            for event, state in zip(plan.events[played:max(0, after.played)], states[played:]):
                if place in map(plan.network.host.get, state.routers_in(event)):
                    by_lab = plan.network.is_in_lab and event["do"] not in FILTERED
                    yield event | {"at": event["at"] if by_lab else before.time, "until": after.time}
            played = max(played, after.played)
        if life[-1].time < plan.duration:
            yield happening("host_down", place, life[-1].time, life[-1].time + SILENCE_S)


def stalls(place, life):
    for before, after in zip(life, life[1:]):
        if after.serial == before.serial + 1 and after.time - before.time > SILENCE_S:
            yield happening("host_stalled", place, before.time, before.time)
            yield happening("host_woke", place, after.time, after.time)


def gaps_in_capture(sent, arrived):
    """`sent` are the witnesses that the receiver's capture should hold, and `arrived` the serials in it."""
    for lost, run in groupby(enumerate(sent), lambda each: each[1].serial not in arrived):
        if lost:
            numbers = [number for number, _ in run]
            yield sent[max(0, numbers[0] - 1)].time, sent[min(numbers[-1] + 1, len(sent) - 1)].time


def gaps_told(source, witnesses):
    """The same, less exactly, from what the receiver told the others."""
    gaps = []
    for silent, run in groupby(witnesses, lambda witness: witness.silent >> source & 1):
        run = list(run)
        if silent:
            gaps.append((run[0].time - SILENCE_S - 2 * PERIOD_S, run[-1].time + PERIOD_S))
        else:
            lost_at = (each.time - MOST_OVERTAKEN * PERIOD_S for each in run if each.losing >> source & 1)
            gaps += ((time - 5 * PERIOD_S, time) for time in lost_at)
    return sorted(gaps)


def troubles(way, gaps):
    spells = []
    for start, end in gaps:
        if end - start > SILENCE_S:
            yield happening("severed", way, start, start + 2 * PERIOD_S)
            yield happening("joined", way, end - 2 * PERIOD_S, end)
        elif spells and start - spells[-1][1] < CALM_S:
            spells[-1][1] = end
        else:
            spells.append([start, end])
    for start, end in spells:
        yield from (happening("shaky", way, start, start), happening("steady", way, end, end))


def unplanned_stalls(timeline, alarms, silences):
    """A busy machine stalls routers too. That takes both an alarm on a sound link and the capture's own
    word that the neighbour had not answered, so a router cannot excuse itself."""
    raised = defaultdict(list)
    for alarm in alarms:
        raised[alarm.end].append(alarm.time)
    for time, end, seconds in silences:
        if any(time < at < time + seconds + ALARM_LAG_S for at in raised[end]) and all(
                end in state.working - state.impaired
                for state in timeline.states_between(time, time + seconds)):
            yield {"do": "stall", "at": time, "seconds": seconds, "unplanned": True}


class Merged:
    """`seen` holds the observations by type, in order of time. What two hosts saw is in it once."""

    def __init__(self, records):
        self.records, self.network = records, records[0].network
        assert all((record.events, record.network.configs) == (records[0].events, self.network.configs)
                   for record in records), "the records are of different runs"
        self.offsets, self.doubt = clock_offsets(records)
        self.flaws = sum((record.flaws for record in records), Counter())
        self.counts = sum((record.counts for record in records), Counter())
        self.timeline = self._make_timeline()
        self.seen = self._merge_observations()
        unplanned = list(unplanned_stalls(self.timeline, self.seen[Alarm], self.seen[Silence]))
        self.timeline.stalls += unplanned
        self.counts["silences of sound links that raised an alarm"] += len(unplanned)

    def _make_timeline(self):
        plan, witnessed, recorded, events = self.records[0], defaultdict(dict), defaultdict(list), []
        for record in self.records:
            for _, witness in record.observations[Heard]:
                witnessed[witness.life][witness.serial] = witness
        lives = {life: [witness._replace(time=witness.time + self.offsets[life])
                        for _, witness in sorted(witnesses.items())] for life, witnesses in witnessed.items()}
        for place in range(len(self.network.hosts)):
            own = sorted((life for life in lives.values() if life[0].place == place),
                         key=lambda life: life[0].time)
            events += played_events(plan, place, own) if own else [happening("host_down", place, 0, 0)]
        for record in self.records:
            heard, offset = record.observations[Heard], self.offsets[record.life]
            recorded[record.place].append(span := (heard[0][0] + offset, heard[-1][0] + offset))
            events += self._troubles_reaching(record, span, lives)
        for life in lives.values():
            place = life[0].place
            unrecorded = [witness for witness in life if witness.played != BOOTING and not any(
                first <= witness.time <= last for first, last in recorded[place])]
            for source in set(range(len(self.network.hosts))) - {place}:
                events += troubles((source, place), gaps_told(source, unrecorded))
        if len(self.network.hosts) > 1:  # alone on a machine, a stall is no excuse
            events += (event for life in lives.values() for event in stalls(life[0].place, life))
        events = [event | {"at": event["at"] - self.doubt, "until": event["until"] + self.doubt}
                  for event in events]
        return Timeline(self.network, events, plan.duration, recorded, self.doubt)

    def _troubles_reaching(self, record, span, lives):
        arrived = defaultdict(set)
        for time, witness in record.observations[Heard]:
            if time + self.offsets[record.life] - witness.time - self.offsets[witness.life] < SILENCE_S:
                arrived[witness.life].add(witness.serial)
        for life, witnesses in lives.items():
            if witnesses[0].place != record.place:
                due = [witness for witness in witnesses if span[0] < witness.time < span[1] - SILENCE_S]
                yield from troubles((witnesses[0].place, record.place), gaps_in_capture(due, arrived[life]))

    def _merge_observations(self):
        """The sender's sighting counts. The receiver's stands in where that is lost, and shows reordering."""
        seen, hops, host = defaultdict(list), {}, self.network.host
        for record in self.records:
            offset = self.offsets[record.life]
            for kind, rows in record.observations.items():
                for row in rows if kind is not Heard else ():
                    sighting = kind(row[0] + offset, *row[1:])
                    if kind is Hop:
                        self._merge_hop(hops, sighting, host[sighting.end[0]] == record.place)
                    elif kind not in (Advert, Answer) or self._is_best(sighting, record.place):
                        seen[kind].append(sighting)
        seen[Hop] = [hop for hop, _ in hops.values()]
        for sightings in seen.values():
            sightings.sort(key=attrgetter("time"))
        return seen

    def _is_best(self, sighting, place):
        return self.network.host[sighting.end[0]] == place \
            or not self.timeline.sees(sighting.end[0], sighting.time - SILENCE_S, sighting.time)

    @staticmethod
    def _merge_hop(hops, hop, by_sender):
        key = hop.packet, hop.stream, hop.counter, hop.trail
        if key in hops:
            other, other_by_sender = hops[key]
            if other_by_sender == by_sender:  # twice in one datagram
                key = *key, len(hops)
            else:
                overtaken = hop.overtaken or other.overtaken
                hop = (hop if by_sender else other)._replace(overtaken=overtaken)
        hops[key] = hop, by_sender
