"""Judges promise 5, and what the manual says of sessions and keys."""
from bisect import bisect_right
from collections import Counter, defaultdict
from operator import attrgetter

from decode import FIRST_SUMMARY, FLOODED, Advert, Opened, Status
from verdicts import RECOVERY_S, Judge

DYING_S = 0.2  # how long after its scheduled end a process may still be sending
FRESH_S = 0.5  # an advertisement this new need not have arrived


class ControlJudge(Judge):
    def judge(self):
        self._restart()
        self._sessions()
        self._statuses()

    def _restart(self):
        """A router holds what it has sent or summarised since it started. The link came up for it when it
        first did either in that session: so only its own host's clock is read."""
        ends, settled = list(self.timeline.process_ends), self.timeline.quiet_windows(RECOVERY_S)
        settled.append((self.timeline.states[-1], self.timeline.duration, None))
        held, at_link_up, listed = defaultdict(dict), {}, defaultdict(dict)
        history = defaultdict(lambda: defaultdict(list))  # (time, version), by router and key
        ended, restarted, sent_by_restarted, last_sent = {}, set(), [], {}
        lives, life_of = Counter(), {}  # a router's processes so far, and the one that has each session
        for advert in self.seen[Advert]:
            while settled and settled[0][1] <= advert.time:
                self._own_advertisements_prevail(*settled.pop(0)[:2], restarted, held, last_sent)
            while ends and ends[0][0]["at"] <= advert.time:
                event, router = ends.pop(0)
                held[router], history[router], ended[router] = {}, defaultdict(list), event["until"]
                lives[router] += 1
                restarted |= {router} if event["do"] in ("restart", "host_up") and event["at"] > 0 else set()
            sender = advert.end[0]
            at_link_up.setdefault((advert.session, advert.end),
                                  (advert.time - self.network.sending_lag_s, history[sender]))
            if advert.in_summary == FIRST_SUMMARY:
                listed[advert.session, advert.end].setdefault(advert.key, advert.version)
            elif advert.in_summary == FLOODED and sender in restarted:
                sent_by_restarted.append(advert)
            life = life_of.setdefault((advert.session, advert.end), lives[sender])
            if sender == advert.key[0]:  # A slower link can show an older copy after a newer one.
                last_sent[advert.key] = max(last_sent.get(advert.key, ()), (life, advert.version))
            if advert.time > ended.get(sender, float("-inf")) + DYING_S \
                    and advert.version > held[sender].get(advert.key, ()):
                held[sender][advert.key] = advert.version
                history[sender][advert.key].append((advert.time, advert.version))
        for window in settled:
            self._own_advertisements_prevail(*window[:2], restarted, held, last_sent)
        for advert in sent_by_restarted:
            link_up, versions = at_link_up.get((advert.session, advert.far), (0, {}))
            floor = max([listed[advert.session, advert.far].get(advert.key, ()),
                         *(version for time, version in versions.get(advert.key, ()) if time < link_up)])
            self.verdicts["restart"].expect(advert.version >= floor, advert, floor)

    def _own_advertisements_prevail(self, state, time, restarted, held, last_sent):
        """Once settled, nobody within reach holds a newer one than the router has sent since it started."""
        for holder, versions in held.items():
            for key, version in versions.items():
                if key[0] in restarted and key[0] != holder and state.connects(holder, key[0]) \
                        and self.timeline.sees(key[0], time - RECOVERY_S, time):
                    _, own = last_sent.get(key, (0, ()))
                    self.verdicts["restart"].expect(version <= own, time, holder, key, version, own)

    def _sessions(self):
        """Neither a reload, nor a key roll, nor a replayed or forged datagram may end a session."""
        for opened in self.seen[Opened]:
            routers, since = {opened.end[0], opened.far[0]}, opened.time - RECOVERY_S
            present = self.timeline.states_between(opened.time, opened.time)
            if any(state.locked_out for state in present) or opened.time < 0:
                self.verdicts["retired_key_opens_nothing"].expect(
                    any(routers.isdisjoint(state.locked_out) for state in present), opened)
            if opened.time > 0:
                restarted = any(router in routers and since < event["until"] and event["at"] < opened.time
                                for event, router in self.timeline.process_ends)
                disturbed = any(opened.end not in state.working - state.impaired or routers & state.muted
                                or state.far_end[opened.end] != opened.far
                                for state in self.timeline.states_between(since, opened.time))
                self.verdicts["sessions_end_only_for_cause"].expect(restarted or disturbed, opened)

    def _statuses(self):
        """Once settled, a link's two ends hold the same advertisements, and sign with the first key."""
        history = defaultdict(list)
        for status in self.seen[Status]:
            history[status.end].append(status)

        def between(end, start, stop):
            first, last = (bisect_right(history[end], time, key=attrgetter("time")) for time in (start, stop))
            return history[end][max(0, first - 1):last]

        for state, time, _ in self.timeline.quiet_windows(RECOVERY_S):
            for end in state.working - state.impaired:
                ends = end, state.far_end[end]
                if all(self.timeline.sees(router, time - RECOVERY_S, time) for router, _ in ends):
                    near, far = (between(each, time - FRESH_S, time) for each in ends)
                    agree = {each.digest for each in near} & {each.digest for each in far}
                    self.verdicts["databases_agree"].expect(agree, time, near[-1:], far[-1:])
                    self.verdicts["signed_with_the_first_key"].expect(
                        near and near[-1].key_id == state.keys[0], time, near[-1:])
