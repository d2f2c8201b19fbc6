"""Judges promise 2: a stamped packet keeps to its path, or is marked and takes the default route."""
from collections import Counter
from functools import cache

from decode import IP_PACKET, Answer
from path_ids import has_hash_of, is_open, read_ports, read_trail
from verdicts import IN_FLIGHT_S, SPREADING_S, Judge

MARKS = (None, "off_path", "port_down", "revisit", "wrong_hash", "malformed_id", "stretch_blocked")
OFF_PATH, PORT_DOWN, REVISIT, WRONG_HASH, MALFORMED_ID, STRETCH_BLOCKED = range(1, 7)
RECENT_COSTS_S = 2


def ports_of(path):
    return tuple(port for _, port in path)


def since_stamping(hop):
    return read_trail(hop.trail)[hop.stamped_at:]


def egress_mark(hop):
    """The mark that the egress must give an unmarked packet that came by this hop."""
    path, ports = since_stamping(hop), read_ports(hop.path_id)
    if ports and is_open(hop.path_id):
        return 0 if hop.is_completed else STRETCH_BLOCKED
    if ports != ports_of(path):
        return OFF_PATH if ports else MALFORMED_ID
    return 0 if has_hash_of(hop.path_id, path, hop.egress) else WRONG_HASH


def keeps_what_was_written(before, hop):
    """Only a packet with neither ID nor mark may be stamped."""
    if not before.path_id:
        return not hop.path_id or not before.mark and hop.stamped_at >= len(read_trail(before.trail))
    return (hop.path_id, hop.stamped_at) == (before.path_id, before.stamped_at) \
        and before.mark in (0, hop.mark) and hop.is_completed >= before.is_completed


class PathJudge(Judge):
    def judge(self, journeys, counters):
        self._wirings = list({id(state.far_end): state.far_end for state in self.timeline.states}.values())
        self._downgrades = Counter()
        for journey in journeys.values():
            if any(hop.path_id for hop in journey.sightings):
                self._exact_path(journey)
            if any(hop.path_id for hop in journey.hops):
                self._downgrade(journey)
        # An answer that is handed over leaves twice.
        for answer in {answer.packet: answer for answer in self.seen[Answer]}.values():
            self._answer(answer, journeys.get(answer.packet))
        self._counters(counters)

    @cache
    def _spells_a_path(self, ingress, path_id, egress):
        """Whether the ID's ports give its hash, when each is followed through a wiring that it has had."""
        paths = {((), ingress)}
        for port in read_ports(path_id) or ():
            paths = {((*path, (router, port)), wiring[router, port][0]) for path, router in paths
                     for wiring in self._wirings if (router, port) in wiring}
        return any((last == egress or is_open(path_id)) and has_hash_of(path_id, path, egress)
                   for path, last in paths)

    def _surely_upgraded(self, router, time):
        return all(router in state.upgraded for state in self.timeline.states_between(time, time))

    def _calm_state(self, time):
        if not self.timeline.follows_a_stall(time):
            return self.timeline.quiet_state(time, SPREADING_S, IN_FLIGHT_S)

    def _exact_path(self, journey):
        """A refused hop is judged too, but the next need not keep what was written for it."""
        first = journey.sightings[0]
        egress = journey.sent.destination if journey.sent else first.egress
        held, before = True, None
        for hop in journey.sightings:
            held = held and hop.egress == egress and (not hop.path_id or self._keeps_to_its_id(hop)) \
                and (not before or keeps_what_was_written(before, hop))
            before = hop if hop in journey.hops else before
        self.verdicts["exact_path"].expect(held, journey)
        self.counts["stamped"] += first.kind == IP_PACKET
        self.counts["stamped in transit"] += any(hop.stamped_at for hop in journey.hops)
        self.counts["completed"] += any(hop.is_completed for hop in journey.hops)

    def _keeps_to_its_id(self, hop):
        path, ports = since_stamping(hop), read_ports(hop.path_id) or ()
        if hop.kind == IP_PACKET and not (
                path and ports and self._spells_a_path(path[0][0], hop.path_id, hop.egress)):
            return False
        if hop.is_completed:
            whole = path[:len(ports)]
            return is_open(hop.path_id) and ports_of(whole) == ports and hop.to == (hop.egress, 0) \
                and has_hash_of(hop.path_id, whole, hop.egress)
        if hop.mark:
            return hop.to == (hop.egress, 0)
        strayed = ports_of(path) != ports[:len(path)]
        return hop.to[1] != 0 and not (strayed and self._surely_upgraded(hop.end[0], hop.time))

    def _downgrade(self, journey):
        marked, last = [hop for hop in journey.hops if hop.mark], journey.hops[-1]
        kind = "packets" if last.kind == IP_PACKET else "probes"
        if marked and len(journey.hops) == len(journey.path):
            self.verdicts["mark_gives_the_reason"].expect(self._reason_fits(marked[0], journey), journey)
            self.counts[f"{kind} marked {MARKS[marked[0].mark]}"] += 1
            self._downgrades[marked[0].end[0], marked[0].mark] += 1
        elif not marked and last.path_id and journey.deliveries and last.receiver == last.egress \
                and (mark := egress_mark(last)):
            self.counts[f"{kind} left for the egress to mark {MARKS[mark]}"] += 1
            self._downgrades[last.egress, mark] += 1
        for hop in marked:
            state = self._calm_state(hop.time)
            if state and state.connects(hop.end[0], hop.egress):
                route = state.default_route(hop.end[0], hop.egress)
                # Rule P2 avoids the trail: at the next hop, and further on while it has recent costs to try.
                ahead = route if self.timeline.follows_a_stall(hop.time, RECENT_COSTS_S) else route[:1]
                if dict(read_trail(hop.trail)).keys().isdisjoint(state.far_end[end][0] for end in ahead):
                    self.verdicts["downgraded_take_the_default_route"].expect(
                        state.may_take(route[0], hop.end), journey)

    def _was_blocked(self, hop, journey, state):
        """The way that the packet was to take from here has a link that is not clean, or meets its trail."""
        router, ports = hop.end[0], read_ports(hop.path_id) or ()
        if router in state.upgraded:
            for port in ports[len(since_stamping(hop)) - 1:]:
                if (router, port) not in state.clean:
                    return True
                router = state.far_end[router, port][0]
            return False
        link = journey.hops[journey.hops.index(hop) - 1].to
        if link not in state.clean or not state.connects_cleanly(router, link[0]):
            return True
        way = [end[0] for end in state.default_route(router, link[0])] + [link[0], state.far_end[link][0]]
        return not dict(read_trail(hop.trail)[:-1]).keys().isdisjoint(way)

    def _reason_fits(self, hop, journey):
        before, ports = since_stamping(hop)[:-1], read_ports(hop.path_id)
        state = self._calm_state(hop.time)
        if hop.mark == STRETCH_BLOCKED:
            return not state or self._was_blocked(hop, journey, state)
        if not ports:
            return hop.mark == MALFORMED_ID
        if ports_of(before) != ports[:len(before)] or len(before) == len(ports):
            return hop.mark == OFF_PATH
        end = hop.end[0], ports[len(before)]
        if is_open(hop.path_id) and len(before) + 1 == len(ports) \
                and not has_hash_of(hop.path_id, (*before, end), hop.egress):
            return hop.mark == WRONG_HASH
        if hop.mark == REVISIT:
            visited = dict(read_trail(hop.trail)[:-1])
            return any(wiring[end][0] in visited for wiring in self._wirings if end in wiring)
        return hop.mark == PORT_DOWN and not (state and end in state.clean)

    def _answer(self, answer, journey):
        """The egress's own mark shows only here."""
        last = journey.hops[-1] if journey and journey.hops else None
        if last and last.path_id and last.egress == answer.end[0]:
            expected = last.mark or egress_mark(last)
            self.verdicts["egress_marks_what_strayed"].expect(
                (answer.mark, answer.trail) == (expected, last.trail), answer, journey)
            if answer.mark and not last.mark:
                self.counts[f"probes marked by the egress {MARKS[answer.mark]}"] += 1
                self._downgrades[answer.end[0], answer.mark] += 1

    def _counters(self, counters):
        """A downgrade is visible to the operator. Routers also count packets that they mark and then drop."""
        restarted = {router for event, router in self.timeline.process_ends if event["at"] > 0}
        for (router, mark), count in self._downgrades.items():
            if str(router) in counters and router not in restarted:
                counted = counters[str(router)]["downgrades"].get(MARKS[mark], 0)
                self.verdicts["downgrades_are_counted"].expect(counted >= count, router, mark, counted, count)
