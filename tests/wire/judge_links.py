"""Judges repair and hand-over: a packet is sent on twice only if a fence has refused the first copy."""
from collections import defaultdict
from functools import cached_property
from itertools import groupby, pairwise

from decode import Refusal, Repair
from verdicts import RECOVERY_S, Judge


class LinkJudge(Judge):
    @cached_property
    def _refusals(self):
        by_stream = defaultdict(list)
        for refusal in self.seen[Refusal]:
            by_stream[refusal.stream].append(refusal)
        return by_stream

    @cached_property
    def _repaired(self):
        return {(repair.stream, repair.counter) for repair in self.seen[Repair]}

    def _refusals_of(self, hop):
        """One piece is enough, since the record can then never be whole."""
        return [refusal for refusal in self._refusals.get(hop.stream, ())
                if refusal.first <= hop.last_counter and hop.counter <= refusal.last]

    def _knew_of_refusal(self, earlier, later):
        """Where the sender's record is lost, so may be the report's last link."""
        is_seen = self.timeline.sees(later.end[0], max(0, later.time - RECOVERY_S), later.time)
        return any((refusal.has_arrived or not is_seen) and refusal.time <= later.time + self.timeline.doubt
                   for refusal in self._refusals_of(earlier))

    def was_repaired(self, hop):
        return any((hop.stream, counter) in self._repaired
                   for counter in range(hop.counter, hop.last_counter + 1))

    def set_refused_hops_aside(self, journey):
        """They are no visits. Every other hop counts as accepted."""
        refused = {hop for hop in journey.sightings if self._refusals_of(hop)}
        for _, copies in groupby(journey.sightings, lambda hop: len(hop.trail)):
            for earlier, later in pairwise(copies):
                self.verdicts["handed_over_only_with_proof"].expect(self._knew_of_refusal(earlier, later),
                                                                    journey)
                self.counts["handed over"] += 1
        journey.hops = [hop for hop in journey.sightings if hop not in refused]
        for hop in refused:
            self._stays_refused(hop, journey)

    def _stays_refused(self, refused, journey):
        """Nothing comes of it at the far end, unless the same link was given the packet anew."""
        sent_anew = any(hop.trail == refused.trail for hop in journey.hops)
        went_on = any(hop.trail[:-3] == refused.trail for hop in journey.sightings)
        delivered = any(seen.router == refused.receiver for seen in journey.deliveries) \
            and not any(hop.receiver == refused.receiver for hop in journey.hops)
        self.verdicts["refused_is_never_accepted"].expect(sent_anew or not (went_on or delivered), journey)

    def judge_repairs(self):
        self.counts["repairs"] = len(self.seen[Repair])
        for repair in self.seen[Repair]:
            if state := self.timeline.quiet_state(repair.time, RECOVERY_S, 0):
                self.verdicts["failed_links_unused"].expect(repair.end in state.working, repair)
