"""Judges promise 2: a stamped packet keeps to its path, or is marked and takes the default route."""
from collections import Counter
from functools import cache

from decode import IP_PACKET, Answer
from path_ids import path_hash, read_ports, read_trail
from verdicts import IN_FLIGHT_S, SPREADING_S, Judge

MARKS = (None, "off_path", "port_down", "revisit", "wrong_hash", "malformed_id", "stretch_blocked")
OFF_PATH, PORT_DOWN, REVISIT, WRONG_HASH, MALFORMED_ID = range(1, 6)


def ports_of(path):
    return tuple(port for _, port in path)


def egress_mark(hop):
    """The mark that the egress must give an unmarked packet that came by this hop."""
    path, ports = read_trail(hop.trail), read_ports(hop.path_id)
    if ports != ports_of(path):
        return OFF_PATH if ports else MALFORMED_ID
    return WRONG_HASH if path_hash(path, hop.egress) != hop.path_id[-4:] else 0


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
        return any(last == egress and path_hash(path, egress) == path_id[-4:] for path, last in paths)

    def _surely_upgraded(self, router, time):
        return all(router in state.upgraded for state in self.timeline.states_between(time, time))

    def _calm_state(self, time):
        if not self.timeline.follows_a_stall(time):
            return self.timeline.quiet_state(time, SPREADING_S, IN_FLIGHT_S)

    def _exact_path(self, journey):
        first = journey.sightings[0]
        egress = journey.sent.destination if journey.sent else first.egress
        ports, mark = first.path_id and read_ports(first.path_id) or (), 0
        ingress = read_trail(first.trail)[0][0]
        held = first.kind != IP_PACKET or ports and self._spells_a_path(ingress, first.path_id, egress)
        for hop in journey.sightings:
            taken = ports_of(read_trail(hop.trail))
            strayed = taken != ports[:len(taken)]
            hidden = strayed and not hop.mark and self._surely_upgraded(hop.end[0], hop.time)
            rewritten = mark and hop.mark != mark or (hop.path_id, hop.egress) != (first.path_id, egress)
            held = held and not hidden and not rewritten and (not hop.mark or hop.to == (egress, 0))
            mark = hop.mark
        self.verdicts["exact_path"].expect(held, journey, ports)
        self.counts["stamped"] += first.kind == IP_PACKET

    def _downgrade(self, journey):
        marked, last = [hop for hop in journey.hops if hop.mark], journey.hops[-1]
        kind = "packets" if last.kind == IP_PACKET else "probes"
        if marked and len(journey.hops) == len(journey.path):
            self.verdicts["mark_gives_the_reason"].expect(self._reason_fits(marked[0]), journey)
            self.counts[f"{kind} marked {MARKS[marked[0].mark]}"] += 1
            self._downgrades[marked[0].end[0], marked[0].mark] += 1
        elif not marked and journey.deliveries and last.receiver == last.egress \
                and (mark := egress_mark(last)):
            self.counts[f"{kind} left for the egress to mark {MARKS[mark]}"] += 1
            self._downgrades[last.egress, mark] += 1
        for hop in marked:
            state = self._calm_state(hop.time)
            if state and state.connects(hop.end[0], hop.egress):
                default = state.default_route(hop.end[0], hop.egress)[0]
                if state.far_end[default][0] not in dict(read_trail(hop.trail)):  # else rule P2 applies
                    self.verdicts["downgraded_take_the_default_route"].expect(hop.end == default, journey)

    def _reason_fits(self, hop):
        before, ports = read_trail(hop.trail)[:-1], read_ports(hop.path_id)
        state = self._calm_state(hop.time)
        if MARKS[hop.mark] == "stretch_blocked":
            return not (state and hop.end[0] in state.upgraded and state.clean >= state.far_end.keys())
        if not ports:
            return hop.mark == MALFORMED_ID
        if ports_of(before) != ports[:len(before)] or len(before) == len(ports):
            return hop.mark == OFF_PATH
        end = hop.end[0], ports[len(before)]
        if hop.mark == REVISIT:
            return any(wiring[end][0] in dict(before) for wiring in self._wirings if end in wiring)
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
