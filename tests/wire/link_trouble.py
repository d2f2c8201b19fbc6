"""An ordeal for the links themselves: stalls, loss, overload, and failures in the middle of a hand-over."""
from itertools import accumulate

from ordeal import Ordeal

QUIET_S, STALLS, STALL_GAP_S = 2.8, 12, 0.45


class LinkTrouble(Ordeal):
    """Stalls and bursts come before any failure, so they may lose nothing. Episodes of faults follow."""

    def _draw_events(self):
        self.bursts = [1 + turn for turn in range(4)]
        episodes = [episode for story in (self._bad_data_paths, self._full_links, self._cuts_together,
                                          self._troubled_fences) for episode in story()]
        starts = list(accumulate((max(event["at"] for event in episode) + QUIET_S for episode in episodes),
                                 initial=2 + STALLS * STALL_GAP_S))
        self.duration = round(starts[-1] + 4)
        return [*(self._stall(1 + turn * STALL_GAP_S, turn / (STALLS - 1), turn) for turn in range(STALLS)),
                *(event | {"at": round(start + event["at"], 3)}
                  for start, episode in zip(starts, episodes) for event in episode)]

    def _links(self, count):
        return self.random.sample(self._link_names, count)

    @staticmethod
    def _all(at, kind, links, **fields):
        return [{"at": at, "do": kind, "link": link, **fields} for link in links]

    def _bad_data_paths(self):
        """Control gets through. The key is rolled and an MTU lowered while datagrams await their repair."""
        blocked, half_blocked, *lossy = self._links(8)
        yield [*self._all(0, "data_block", [blocked]),
               *self._all(0, "data_block", [half_blocked], one_way=True),
               *self._all(0, "data_loss", lossy[:3]), *self._all(0, "burst_loss", lossy[3:]),
               *self._key_roll(0.2, 0.2), *self._all(0.7, "lower_mtu", lossy[::3])]
        yield [*self._all(0, "data_unblock", [blocked, half_blocked]), *self._all(0, "data_clean", lossy[:3]),
               *self._all(0, "burst_clean", lossy[3:])]

    def _full_links(self):
        """Some have a configured capacity, and some an unknown policer. One of each is then cut."""
        links = self._links(8)
        paced, policed = links[:4], links[4:]
        yield [*self._all(0, "link_pace", paced), *self._all(0, "link_police", policed),
               *self._all(1, "link_cut", links[::4]), *self._all(1.4, "link_up", links[::4]),
               *self._all(1.5, "link_unpace", paced), *self._all(1.5, "link_free", policed)]

    def _brief_cuts(self, start, links, **fields):
        return [{"at": start, "do": "link_cut", "links": links, **fields},
                {"at": start + 0.25, "do": "link_up", "links": links}]

    def _cuts_together(self):
        """Four links at once, and both ends of each fence. Every second time only one way is cut."""
        yield [event for turn in range(6)
               for event in self._brief_cuts(0.4 * turn, self._links(4), one_way=turn % 2 == 1)]

    def _troubled_fences(self):
        """The far end restarts, or stops and answers late; then most fences are lost, and then all."""
        events = []
        for turn in range(8):
            start, links = 0.45 * turn, self._links(3)
            events += self._brief_cuts(start, links)
            soon, far_end = start + self.random.uniform(0, 0.04), links[0][1]
            if turn % 2:
                events += [{"at": soon, "do": "pause", "router": far_end},
                           {"at": start + 0.2, "do": "resume", "router": far_end}]
            else:
                events.append(self._restart(soon, far_end))
        for turn, percent in enumerate((60, 60, 100, 100), start=9):
            events += [{"at": 0.45 * turn - 0.05, "do": "fence_loss", "percent": percent},
                       *self._brief_cuts(0.45 * turn, self._links(3))]
        yield [*events, {"at": 0.45 * 13, "do": "fence_loss", "percent": 0}]
