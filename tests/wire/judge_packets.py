"""Judges what became of each packet: promises 1, 3 and 4, and the manual's smaller ones."""
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import combinations

from decode import IP_PACKET, Advert, Delivered, Graded, Hop, Sent
from judge_links import LinkJudge
from path_ids import read_ports, read_trail
from verdicts import IN_FLIGHT_S, RECOVERY_S, SPREADING_S, TOO_LATE_S, Judge

FLOWS_TO_SPREAD = 64
BEFORE_FORGETTING_S = 4  # by then the paths are final, and dropping a spare must move no flow
LONGEST_HOLD_S = 3  # of a link that has flapped (rule L4)
LONGEST_WAIT_S = 15  # of a packet, in a paused router
# A router that is told to stop may forward for 1.6 s more (rule R7). Those behind it are then awaited for 1 s
# (R15, T10), and get half a second more here: less than the 2 s that a change has.
AWAITED_AFTER_STOP_S = 1.6 + 1 + 0.5
PLANNED = ("cost", "keys", "drain", "undrain", "bad_file", "add_prefixes", "own", "stop", "restart")


def mended_but_graded(timeline, grades, time):
    """The ends that have lately had both a grade in the capture and a failure in the plan."""
    since = time - LONGEST_HOLD_S
    return {end for end in {grade.end for grade in grades if since < grade.time < time}
            if any(end not in state.working for state in timeline.states_between(since, time))}


def awaited_owners(timeline, state, sent):
    """Those that only a recent stop has cut off. Their prefix does not yet yield to a shorter one."""
    def owners_in(state):
        return {owner for owner in state.egresses(sent.router, -sent.destination)
                if (-sent.destination, owner) in state.services}

    stopping = {router for event, router in timeline.process_ends
                if event["do"] == "stop" and 0 < sent.time - event["until"] < AWAITED_AFTER_STOP_S}
    if not stopping & state.stopped or owners_in(state):
        return set()
    return owners_in(replace(state, stopped=state.stopped - stopping))


def had_just_lost_a_link(timeline, router, start, end):
    """By the plan: for some of that time, and since at most 2 s before it."""
    lately = timeline.states_between(start - RECOVERY_S, end)
    worked = {each: state.far_end[each][0] for state in lately for each in state.working if each[0] == router}
    return any(not worked.keys() <= state.working for state in timeline.states_between(start, end)) or any(
        neighbor in worked.values() and start - RECOVERY_S < event["until"] and event["at"] < end
        for event, neighbor in timeline.process_ends)


def was_taken_back_unsent(timeline, earlier, later):
    """A quiet link keeps its packets back, so one that is handed over may show no first copy (rule L8). The
    router in which it was passed must have added more to its `waited` than to the other's."""
    came, lead = earlier.sent.time, 0
    for hop, other in zip(earlier.hops, later.hops):
        if other.time < hop.time:
            return hop.waited - other.waited > lead \
                and had_just_lost_a_link(timeline, hop.end[0], came, hop.time)
        came, lead = hop.time, hop.waited - other.waited
    return False


@dataclass(repr=False)
class Journey:
    """`sent` is None for a probe, and where the ingress's record is lost. Sightings are in the order of their
    trails' lengths, which needs no clock. `hops` are those that no fence refused."""
    sent: Sent = None
    sightings: list = field(default_factory=list)
    hops: list = field(default_factory=list)
    deliveries: list = field(default_factory=list)

    @cached_property
    def path(self):
        return read_trail(self.hops[-1].trail) if self.hops else ()

    @cached_property
    def links(self):
        """The path, with a bundle's member wherever the packet was seen."""
        seen = {hop.end[0]: hop.end for hop in self.hops}
        return tuple(seen.get(end[0], end) for end in self.path)

    @cached_property
    def last_seen(self):
        """On a link, and not yet too late. On a stalling host that can be long after it was sent."""
        in_time = (hop.time for hop in self.sightings if hop.time < self.sent.time + TOO_LATE_S)
        return max(in_time, default=self.sent.time)

    @property
    def arrived(self):
        return any(first.router == self.sent.destination and first.time < self.sent.time + TOO_LATE_S
                   for first in self.deliveries[:1])

    def __repr__(self):
        hops = " ".join(f"{hop.end[0]}:{hop.end[1]}>{hop.receiver}@{hop.time:.3f}"
                        + f"!{hop.mark}" * bool(hop.mark) + "(refused)" * (hop not in self.hops)
                        for hop in self.sightings)
        sent = self.sent and f"{self.sent.router} to {self.sent.destination} at {self.sent.time:.3f}"
        return f"{sent or 'unknown'} by [{hops}], {len(self.deliveries)} delivered"


class PacketJudge(Judge):
    def judge(self):
        """Returns every journey, by packet."""
        self.links = LinkJudge(self.timeline, self.seen, self.verdicts, self.counts)
        self.links.judge_repairs()
        journeys = self._follow_packets()
        self.genuine = [journey for journey in journeys.values() if self._admissible(journey)]
        self.counts.update(sent=len(self.genuine), delivered=sum(journey.arrived for journey in self.genuine))
        for journey in journeys.values():
            self._delivery(journey)
            if journey.hops:
                self._no_revisit(journey)
            self._links_used(journey)
        self._recovery()
        stable = [(state, journey) for journey in self.genuine if journey.hops
                  and (state := self._judged_state(journey, SPREADING_S))]
        self._stable_routes([each for each in stable if not self.timeline.follows_a_stall(each[1].sent.time)])
        self._steady_flows(stable)
        self._forgetting(stable)
        self._spreading(stable)
        self._order()
        self._planned_changes()
        return journeys

    def _follow_packets(self):
        journeys = defaultdict(Journey, {sent.packet: Journey(sent) for sent in self.seen[Sent]})
        assert len(journeys) == len(self.seen[Sent]), "the clients sent the same packet twice"
        for hop in self.seen[Hop]:
            journeys[hop.packet].sightings.append(hop)
            if hop.kind == IP_PACKET:
                self._was_sent(journeys[hop.packet], hop, read_trail(hop.trail)[0][0])
        for delivered in self.seen[Delivered]:
            journeys[delivered.packet].deliveries.append(delivered)
            self._was_sent(journeys[delivered.packet], delivered, delivered.source)
        for journey in journeys.values():
            journey.sightings.sort(key=lambda hop: len(hop.trail))
            self.links.set_refused_hops_aside(journey)
            if journey.sent and journey.sent.destination < 0:
                journey.sent = journey.sent._replace(destination=self._owner_of_service(journey))
        return journeys

    def _owner_of_service(self, journey):
        """The egress that the ingress chose, if it was free to, and otherwise one that it should have."""
        sent, service = journey.sent, -journey.sent.destination
        state = self._quiet_state(journey, RECOVERY_S)
        due = state and state.egresses(sent.router, service)
        self.counts["due at a shared or moving prefix"] += bool(due)
        graded = mended_but_graded(self.timeline, self.seen[Graded], sent.time) if due else ()
        for ends in (some for count in range(len(graded)) for some in combinations(graded, count + 1)):
            due = due | replace(state, lossy=state.lossy.union(ends)).egresses(sent.router, service)
        if due and self.timeline.follows_a_stall(sent.time, planned=True):  # another owner may seem nearer
            due = due | {owner for owned, owner in state.services if owned == service}
        allowed = due or self.timeline.possible_egresses(service)
        chosen = [*(hop.egress for hop in journey.sightings),
                  *(seen.router for seen in journey.deliveries)]
        if not chosen and due and (awaited := awaited_owners(self.timeline, state, sent)):
            return min(awaited)
        return chosen[0] if chosen and chosen[0] in allowed else min(allowed)

    def _was_sent(self, journey, seen, ingress):
        if not journey.sent and ingress in self.network.host \
                and not self.timeline.sees(ingress, max(0, seen.time - LONGEST_WAIT_S), seen.time):
            self.counts["sightings from hosts whose record is lost"] += 1
        else:
            self.verdicts["packets_unaltered"].expect(journey.sent, seen)

    def _admissible(self, journey):
        if journey.sent and journey.sent.source != journey.sent.router:
            refused = not journey.sightings and not journey.deliveries
            self.verdicts["foreign_sources_refused"].expect(refused, journey)
        return journey.sent and journey.sent.source == journey.sent.router

    def _no_revisit(self, journey):
        """By where it was seen, and again by its trail, which also covers hosts whose record is lost."""
        hops, path = journey.hops, journey.path
        ingress = journey.sent.router if journey.sent else path[0][0]
        visits = ([ingress, *(hop.receiver for hop in hops)], [*(end[0] for end in path), hops[-1].receiver])
        self.verdicts["no_revisit"].expect(all(len(set(each)) == len(each) for each in visits), journey)
        start = journey.sent.time if journey.sent else hops[0].time - LONGEST_WAIT_S
        end = hops[-1].time + IN_FLIGHT_S
        whole = visits[0] == visits[1] and all(map(self._is_named_by, hops, path))
        if whole or all(router in self.network.host and self.timeline.sees(router, max(0, start), end)
                        for router, _ in path):
            self.verdicts["trail_is_true"].expect(whole, journey)

    def _is_named_by(self, hop, named):
        """Inside a legacy stretch, the trail names a bundle as the path ID does."""
        if hop.end == named:
            return True
        states = self.timeline.states_between(hop.time - RECOVERY_S, hop.time + IN_FLIGHT_S)
        return hop.to[1] != 0 and hop.to[0] != named[0] \
            and any(named[0] not in state.upgraded for state in states) \
            and any(state.far_end.get(named, (None,))[0] == hop.receiver for state in states) \
            and not {state.costs[named] for state in states}.isdisjoint(
                state.costs[hop.end] for state in states)

    def _delivery(self, journey):
        if journey.deliveries:
            sent, first = journey.sent, journey.deliveries[0]
            self.verdicts["delivered_once_to_the_owner"].expect(
                len(journey.deliveries) == 1 and (not sent or first.router == sent.destination), journey)
            if sent:
                self.verdicts["ttl_lowered_by_one"].expect(first.ttl == sent.ttl - 1, journey)

    def _links_used(self, journey):
        for hop in journey.sightings:
            if state := self.timeline.quiet_state(hop.time, RECOVERY_S, 0):
                self.verdicts["failed_links_unused"].expect(hop.end in state.working, hop.end, journey)
                if hop.kind == IP_PACKET and state.drained \
                        and state.connects_cleanly(hop.end[0], hop.egress) and hop.end not in state.impaired:
                    self.verdicts["drained_links_unused"].expect(hop.end in state.clean, hop.end, journey)

    def _quiet_state(self, journey, settling):
        """The state, unless the next event may have caught the packet on its way."""
        under_way = max(0, journey.last_seen - journey.sent.time)
        return self.timeline.quiet_state(journey.sent.time, settling, under_way + IN_FLIGHT_S)

    def _judged_state(self, journey, settling):
        """The quiet state in which this packet had to arrive, if we would have seen it do so."""
        sent, state = journey.sent, self._quiet_state(journey, settling)
        if state and state.connects(sent.router, sent.destination) \
                and self.timeline.sees(sent.destination, sent.time, sent.time + TOO_LATE_S):
            return state

    def _recovery(self):
        offered, lost, verdict = Counter(), defaultdict(list), self.verdicts["recovery"]
        for journey in self.genuine:
            if state := self._judged_state(journey, RECOVERY_S):
                offered[state, journey.sent.destination] += 1
                lost[state, journey.sent.destination] += [journey] * (not journey.arrived)
        for key, count in offered.items():
            verdict.expect(len(lost[key]) * 1000 <= count, f"lost {len(lost[key])} of {count}", lost[key][:3])
        self.counts.update({"due": offered.total(), "due but lost": sum(map(len, lost.values()))})

    def _stable_routes(self, stable):
        for state, journey in stable:
            sent, last = journey.sent, journey.hops[-1]
            self.verdicts["no_downgrade_when_stable"].expect(not last.mark, journey)
            unsteered = journey.path[:last.stamped_at] if last.path_id else journey.path
            route = state.default_route(sent.router, sent.destination)
            if unsteered:
                whole = route[:len(unsteered)] if last.path_id else route
                self.verdicts["default_route_is_cheapest"].expect(state.follows(whole, unsteered),
                                                                  journey, route)
            if last.is_completed and (rest := journey.path[last.stamped_at + len(read_ports(last.path_id)):]):
                route = state.default_route(rest[0][0], sent.destination)
                self.verdicts["default_route_is_cheapest"].expect(state.follows(route, rest), journey, route)

    @cached_property
    def _news(self):
        first_seen = {(advert.key, advert.version): advert.time for advert in reversed(self.seen[Advert])}
        return sorted(first_seen.values())

    def _expect_one_path(self, check, earlier, later):
        """News rightly moves flows, even if it is a false alarm."""
        verdict = self.verdicts[check]  # listed even if news leaves it nothing to check
        if earlier and bisect_left(self._news, earlier.sent.time - RECOVERY_S) \
                == bisect_left(self._news, later.sent.time + IN_FLIGHT_S):
            verdict.expect((earlier.path, earlier.links) == (later.path, later.links), earlier, later)

    def _steady_flows(self, stable):
        last_of_flow = {}
        self.counts["advertisements made when stable"] = sum(
            bool(self.timeline.quiet_state(time, SPREADING_S, 0)) for time in self._news)
        for state, journey in stable:
            key = state, journey.sent.flow
            self._expect_one_path("flow_keeps_its_path", last_of_flow.get(key), journey)
            last_of_flow[key] = journey

    def _forgetting(self, stable):
        """Compares a flow's first stamped packet in the second before the network is stable with its last."""
        first, last = {}, {(state, journey.sent.flow): journey for state, journey in stable}
        for journey in self.genuine:
            if journey.hops and journey.hops[0].path_id \
                    and (state := self._judged_state(journey, BEFORE_FORGETTING_S)) \
                    and not self._judged_state(journey, SPREADING_S):
                first.setdefault((state, journey.sent.flow), journey)
        for key in first.keys() & last.keys():
            self._expect_one_path("forgetting_moves_no_flow", first[key], last[key])

    def _spreading(self, stable):
        flows, paths = defaultdict(set), defaultdict(set)
        for state, journey in stable:
            pair = journey.sent.router, journey.sent.destination
            if journey.arrived and state.upgraded.issuperset(pair):
                flows[state, *pair].add(journey.sent.flow)
                paths[state, *pair].add(journey.path)
        for (state, *pair), taken in paths.items():
            if len(flows[state, *pair]) < FLOWS_TO_SPREAD or not state.has_disjoint_paths(*pair):
                continue
            links = [set(map(state.link, path)) for path in taken]
            spread = any(one.isdisjoint(other) for one, other in combinations(links, 2))
            if spread or state.has_carriable_pair(*pair):
                self.verdicts["spreading"].expect(spread, pair, taken)
            else:
                self.counts["uncarriable"] += 1

    def _order(self):
        """A flow's packets on one path stay in order. One that a link reordered or lost may fall behind later
        ones, but may not pass an earlier one."""
        last_on_path = {}
        for journey in self.genuine:
            if journey.deliveries and len(journey.hops) == len(journey.path) and all(
                    self.timeline.sees(hop.receiver, hop.time, hop.time + TOO_LATE_S)
                    for hop in journey.hops):
                # One that was downgraded may have waited for another path, so it too may only fall behind.
                key = journey.sent.flow, journey.links, journey.hops[-1].mark if journey.hops else 0
                for earlier in filter(None, map(last_on_path.get, {key, (*key[:2], 0)})):
                    in_order = earlier.deliveries[0].time <= journey.deliveries[0].time \
                        or self.network.is_in_lab and was_taken_back_unsent(self.timeline, earlier, journey)
                    self.verdicts["flow_stays_in_order"].expect(in_order, earlier, journey)
                if any(hop.overtaken for hop in journey.hops):
                    self.counts["reordered by the underlay"] += 1
                elif any(map(self.links.was_repaired, journey.hops)) or journey.hops != journey.sightings:
                    self.counts["repaired or handed over on the way"] += 1
                else:
                    last_on_path[key] = journey

    def _planned_changes(self):
        """Until the first failure, only packets from or to a router that is shut down may be lost."""
        events = [event for event in self.timeline.events if event["at"] > 0]
        end = min(event["at"] for event in events if event["do"] not in PLANNED) - IN_FLIGHT_S
        excused = {self.network.ids[event["router"]] for event in events if event["do"] == "stop"}
        for journey in self.genuine:
            sent = journey.sent
            if 0 < sent.time and journey.last_seen < end \
                    and excused.isdisjoint((sent.router, sent.destination)) \
                    and self.timeline.sees(sent.destination, sent.time, sent.time + TOO_LATE_S):
                self.verdicts["planned_changes_lose_nothing"].expect(journey.arrived, journey)
