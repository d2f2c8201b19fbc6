"""Ordeals in which one failure comes back after routers have planned their paths without it."""
from obstacle import Obstacle
from ordeal import Ordeal

SPELL_S = 9  # time to plan again, and then to judge spreading
CUT_LINKS = 5  # they are cut one by one, so many would use up the spell


class Relapse(Ordeal):
    """The third failure comes about 5 s after the repair."""
    duration = 55

    def _liable(self):
        """The routers that may fail, and whose links may."""
        return self.names

    def _draw_events(self):
        liable = self._liable()
        links = [link for link in self._link_names if set(link[:2]) <= set(liable)]
        cut, (crashed, paused) = self.random.sample(links, CUT_LINKS), self.random.sample(liable, 2)
        events, start = [], 10
        for quiet in (SPELL_S, round(self.random.uniform(4.9, 5.6), 3), 0):
            end = start + SPELL_S
            events += [*({"at": at, "do": kind, "link": link, "one_way": number % 3 == 0}
                         for number, link in enumerate(cut)
                         for at, kind in ((start, "link_cut"), (end, "link_up"))),
                       {"at": start, "do": "crash", "router": crashed}, self._restart(end, crashed),
                       {"at": start, "do": "pause", "router": paused},
                       {"at": end, "do": "resume", "router": paused}]
            start = end + quiet
        return events


class ObstacleRelapse(Relapse, Obstacle):
    """Only the mesh fails, so the source still has its pairs to find."""

    def _liable(self):
        return [name for name in self.names if name not in self._ring]
