"""Shows that each check can fail: a true record is given one flaw, of the kind that the check is for.

A doctor takes a copy of the patient and changes it. Names before a colon are those of checks.
"""
import copy
import gc
from collections import Counter, defaultdict
from functools import cache

from decode import IP_PACKET, Advert, Answer, Delivered, Hop, Opened, Refusal, Sent, Status
from merge import Merged
from record import decode_life, read_record
from report import claims, judge
from truth import Timeline
from verdicts import SPREADING_S


def packets_sent_on_twice(hops):
    copies = Counter((hop.packet, len(hop.trail)) for hop in hops)
    return {packet for (packet, _), count in copies.items() if count > 1}


class Patient:
    """To be quick it keeps one flow in 32, one probe in 7, every packet of the last second, and those that
    were handed over."""

    def __init__(self, records):
        merged = Merged(records)
        self.timeline, (self.counters, self.tallies) = merged.timeline, claims(records)
        kept = {sent.packet for sent in merged.seen[Sent]
                if sent.flow % 32 == 0 or sent.time > self.timeline.duration - 1}
        kept |= packets_sent_on_twice(merged.seen[Hop])
        probes = {answer.packet for answer in merged.seen[Answer][::7]}
        self.seen = defaultdict(list, {kind: [
            seen for seen in sightings
            if "packet" not in kind._fields or seen.packet in kept or seen.packet in probes]
            for kind, sightings in merged.seen.items()})

    @classmethod
    def of_one_host(cls, folder):
        return cls._without_collector(lambda: [decode_life(folder)])

    @classmethod
    @cache
    def of_hosts(cls, folder):
        return cls._without_collector(lambda: list(map(read_record, sorted(folder.rglob("*.record")))))

    @classmethod
    def _without_collector(cls, read):
        gc.disable()
        try:
            return cls(read())
        finally:
            gc.enable()

    def judged(self):
        return judge(self.timeline, self.seen, self.counters, self.tallies)[0]

    def violations(self, check, doctor):
        patient = copy.copy(self)
        patient.seen = copy.copy(self.seen)
        doctor(patient)
        return patient.judged()[check].violations


def altering(kind, when=lambda seen: True, **fields):
    """Each field's function gives its new value, in the sightings that `when` picks."""
    def doctor(patient):
        patient.seen[kind] = [seen._replace(**{name: new(seen) for name, new in fields.items()})
                              if when(seen) else seen for seen in patient.seen[kind]]
    return doctor


def losing_one_in_a_hundred(patient):
    patient.seen[Delivered] = [seen for seen in patient.seen[Delivered] if seen.packet % 100]


def repeating_one(kind):
    def doctor(patient):
        patient.seen[kind] = patient.seen[kind] + patient.seen[kind][-1:]
    return doctor


def with_events(change):
    def doctor(patient):
        old = patient.timeline
        patient.timeline = Timeline(old.network, [*filter(None, map(change, old.events)), *old.stalls],
                                    old.duration, old.recorded, old.doubt)
    return doctor


def without(*kinds):
    return with_events(lambda event: event["do"] not in kinds and event)


def one_path_for_each_pair(patient):
    first_hops = [hop for hop in patient.seen[Hop] if len(hop.trail) == 3 and hop.kind == IP_PACKET]
    sole = {(hop.end[0], hop.egress): hop.end for hop in first_hops}
    elsewhere = {hop.packet for hop in first_hops if hop.end != sole[hop.end[0], hop.egress]}
    patient.seen[Sent] = [sent._replace(flow=sent.packet) for sent in patient.seen[Sent]]
    for kind in (Sent, Hop, Delivered):
        patient.seen[kind] = [seen for seen in patient.seen[kind] if seen.packet not in elsewhere]


def another_path_of_the_pair(patient):
    ids = {}
    altering(Hop, lambda hop: hop.path_id and hop.kind == IP_PACKET,
             path_id=lambda hop: ids.setdefault((hop.trail[:2], hop.egress), hop.path_id))(patient)


def with_another_last_port(hop):
    at = 3 * (hop.stamped_at + hop.path_id[0]) - 1
    return hop.trail[:at] + bytes([hop.trail[at] + 1]) + hop.trail[at + 1:]


def one_flow_for_each_pair_and_no_news(patient):
    """News excuses a move, and a link's late return or a false alarm can bring some into every window."""
    patient.seen[Advert] = []
    altering(Sent, flow=lambda sent: (sent.router, sent.destination))(patient)


def a_session_in_quiet(patient):
    time = patient.timeline.quiet_windows(SPREADING_S)[-1][1]
    patient.seen[Opened] = [opened._replace(time=time) for opened in patient.seen[Opened][-1:]]


def a_session_while_locked_out(patient):
    state, time, _ = next(window for window in patient.timeline.quiet_windows(1) if window[0].locked_out)
    end = min(state.locked_out), 1
    patient.seen[Opened] = [Opened(time, end, state.far_end[end])]


def an_old_one_behind_a_false_summary(patient):
    altering(Advert, lambda seen: seen.in_summary and seen.key[0] != seen.end[0],
             version=lambda seen: (0, 0))(patient)
    restart = [event for event in patient.timeline.events if event["do"] == "restart"][-1]
    router = patient.timeline.network.ids[restart["router"]]
    last = [seen for seen in patient.seen[Advert] if seen.end[0] == router][-1]
    known = next(seen.key for seen in patient.seen[Advert] if seen.end[0] == last.far[0]
                 and not seen.in_summary and seen.key[0] not in (router, last.far[0]))
    patient.seen[Advert].append(last._replace(key=known, version=(1, 0), in_summary=False))


def blaming_clear_stretches(patient):
    states = patient.timeline.states
    altering(Hop, lambda hop: hop.path_id and hop.kind == IP_PACKET and not hop.mark
             and not any(hop.end[0] in state.upgraded for state in states), mark=lambda hop: 6)(patient)


def costs_told_wrongly(event):
    return event | {"cost": 21 - event["cost"]} if event["do"] == "cost" else event


def refusing_what_was_accepted(only_at_egress):
    def doctor(patient):
        hops = [hop for hop in patient.seen[Hop] if (hop.receiver == hop.egress) == only_at_egress]
        patient.seen[Refusal] = [Refusal(hop.time, hop.stream, hop.counter, hop.counter, True)
                                 for hop in hops[-50:]]
    return doctor


def accepting_a_repair_twice(patient):
    last = next(hop for hop in reversed(patient.seen[Hop]) if len(hop.trail) > 3)
    again = last._replace(counter=last.last_counter + 1, last_counter=last.last_counter + 1)
    patient.seen[Hop] = [*patient.seen[Hop], again]


# For a record of the links ordeal, which has hand-overs enough.
HAND_OVER_DOCTORS = {
    "handed_over_only_with_proof: none": altering(Refusal, last=lambda seen: 0),
    "handed_over_only_with_proof: lost on its way": altering(Refusal, has_arrived=lambda seen: False),
    "handed_over_only_with_proof: too late": altering(Refusal, time=lambda seen: seen.time + 0.5),
    "handed_over_only_with_proof: another lane's": altering(
        Refusal, stream=lambda seen: (*seen.stream[:2], seen.stream[2] ^ 1)),
    "handed_over_only_with_proof: another session's": altering(
        Refusal, stream=lambda seen: (0, *seen.stream[1:])),
    "handed_over_only_with_proof: a repair accepted twice": accepting_a_repair_twice,
    "no_revisit: with no proof": altering(Refusal, last=lambda seen: 0),
    "refused_is_never_accepted: sent on": refusing_what_was_accepted(False),
    "refused_is_never_accepted: delivered": refusing_what_was_accepted(True),
    "failed_links_unused: data blocked": without("data_unblock"),
    "planned_changes_lose_nothing: in stalls": losing_one_in_a_hundred,
}
UNMOVED = without("disown")  # for a record of the restarts ordeal
DOCTORS = {
    "no_revisit": altering(Hop, lambda hop: hop.packet % 500 == 0, receiver=lambda hop: hop.trail[0]),
    "exact_path: another path": another_path_of_the_pair,
    "exact_path: no mark": altering(Hop, mark=lambda hop: 0),
    "exact_path: mark cleared": altering(Hop, lambda hop: hop.receiver == hop.egress, mark=lambda hop: 0),
    "exact_path: not readdressed": altering(Hop, lambda hop: hop.mark, to=lambda hop: hop.end),
    "exact_path: stamp moved": altering(Hop, lambda hop: hop.path_id and len(hop.trail) > 6,
                                        stamped_at=lambda hop: hop.stamped_at + 1),
    "exact_path: let go uncompleted": altering(Hop, is_completed=lambda hop: False),
    "exact_path: completed by another port": altering(Hop, lambda hop: hop.is_completed,
                                                      trail=with_another_last_port),
    "exact_path: completed too soon": altering(Hop, lambda hop: hop.path_id and not hop.mark,
                                               is_completed=lambda hop: True, to=lambda hop: (hop.egress, 0)),
    "recovery": losing_one_in_a_hundred,
    "recovery: late": altering(Delivered, time=lambda seen: seen.time + 1),
    "failed_links_unused": without("link_up"),
    "spreading": one_path_for_each_pair,
    "restart": altering(Advert, lambda seen: seen.end[0] == seen.key[0] and not seen.in_summary,
                        version=lambda seen: (1, 0)),
    "restart: another's": altering(Advert, lambda seen: not seen.in_summary,
                                   key=lambda seen: (seen.far[0], 0), version=lambda seen: (1, 0)),
    "restart: behind a summary that hides it": an_old_one_behind_a_false_summary,
    "databases_agree": altering(Status, lambda status: status.end[0] == 1, digest=lambda status: b""),
    "mark_gives_the_reason": altering(Hop, lambda hop: hop.mark == 1, mark=lambda hop: 2),
    "mark_gives_the_reason: a clear stretch": blaming_clear_stretches,
    "egress_marks_what_strayed": altering(Answer, lambda answer: answer.mark == 4, mark=lambda answer: 0),
    "downgraded_take_the_default_route": with_events(costs_told_wrongly),
    "downgrades_are_counted": lambda patient: vars(patient).update(
        counters=dict.fromkeys(patient.counters, {"downgrades": {}})),
    "no_downgrade_when_stable": altering(Hop, lambda hop: hop.path_id, mark=lambda hop: 1),
    "default_route_is_cheapest": with_events(costs_told_wrongly),
    "drained_links_unused": without("undrain"),
    "planned_changes_lose_nothing": losing_one_in_a_hundred,
    "packets_unaltered": altering(Delivered, lambda seen: seen.packet % 500 == 0, packet=lambda seen: 1),
    "delivered_once_to_the_owner": repeating_one(Delivered),
    "delivered_once_to_the_owner: elsewhere": altering(Delivered, router=lambda seen: 1),
    "ttl_lowered_by_one": altering(Delivered, ttl=lambda seen: seen.ttl - 1),
    "foreign_sources_refused": altering(Sent, source=lambda sent: sent.destination),
    "trail_is_true": altering(Hop, lambda hop: len(hop.trail) > 6,
                              trail=lambda hop: hop.trail[:3] + hop.trail[6:]),
    "flow_keeps_its_path": one_flow_for_each_pair_and_no_news,
    "forgetting_moves_no_flow": one_flow_for_each_pair_and_no_news,
    "flow_stays_in_order": altering(Delivered, lambda seen: seen.packet % 9 == 0,
                                    time=lambda seen: seen.time + 0.01),
    "sessions_end_only_for_cause": a_session_in_quiet,
    "retired_key_opens_nothing": a_session_while_locked_out,
    "signed_with_the_first_key": altering(Status, key_id=lambda status: 1),
    "clients_agree_with_the_capture": lambda patient: vars(patient).update(
        tallies=[(claimed, captured | {"received": 0}) for claimed, captured in patient.tallies]),
}
