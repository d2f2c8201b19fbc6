"""Draws a network and trouble for it. `Mixed` is in the form of the lab's topology and scenario files."""
import random

BUSY_PAIRS = 24


class Ordeal:
    """`links` get their port numbers in order. `watchers` are the routers that send probes. At each time in
    `bursts`, the clients send a fifth of a second's packets at once."""
    duration, watchers, services, bursts = 40, (), (), ()

    def __init__(self, seed, routers, upgraded_share):
        self.random = random.Random(seed)
        self.names = [f"r{number}" for number in range(1, routers + 1)]
        self.upgraded = self.random.sample(self.names, round(upgraded_share * routers))
        ends = self._draw_ends()
        self.links = [{"a": a, "b": b, "cost": self.random.randint(1, 6),
                       "cost_ba": self.random.randint(1, 6), "delay_ms": (number % 8) * 1.5}
                      for number, (a, b) in enumerate(ends)]
        self._link_names = [[*pair, sum(set(earlier) == set(pair) for earlier in ends[:number])]
                            for number, pair in enumerate(ends)]
        self.wiring, used = [], dict.fromkeys(self.names, 0)
        for pair in ends:
            used |= {name: used[name] + 1 for name in pair}
            self.wiring.append([(self.id(name), used[name]) for name in pair])
        self.events = sorted(self._draw_events(), key=lambda event: event["at"])
        self.busy_pairs = [self._draw_busy_pair() for _ in range(BUSY_PAIRS)]

    def id(self, name):
        return self.names.index(name) + 1

    def _draw_ends(self):
        return self._ring_with_chords(self.names)

    def _ring_with_chords(self, names):
        """Two of its links are doubled."""
        ring = list(zip(names, names[1:] + names[:1]))
        return ring + [tuple(self.random.sample(names, 2)) for _ in range(len(ring) * 2 // 3)] + ring[:2]

    def _draw_busy_pair(self):
        source = self.random.choice(self.watchers or self.upgraded)
        return source, self.random.choice([name for name in self.upgraded if name != source])

    def _restart(self, at, router):
        return {"at": at, "do": "restart", "router": router,
                "disk": self.random.choice(("kept", "empty", "old")),
                "clock_offset_s": self.random.choice((-86400, -3600, 0, 86400))}

    def _stall(self, at, severity, turn):
        """Of 20 to 200 ms. In turn: the process stops; its datagrams are lost; both."""
        return {"at": at, "do": "stall", "router": self.random.choice(self.names),
                "seconds": 0.02 + 0.18 * severity, "stops": turn % 3 != 1, "loses": turn % 3 != 0}

    def add_stalls(self, per_second):
        stalls = [self._stall(turn / per_second, self.random.random(), turn)
                  for turn in range(1, int(per_second * (self.duration - 1)))]
        self.events = sorted(self.events + stalls, key=lambda event: event["at"])

    def _churn(self, start, end, of_each_kind):
        """Changes of five kinds, each undone within 2.5 s."""
        events = []
        links = iter(self.random.sample(self._link_names, 3 * of_each_kind))
        routers = iter(self.random.sample(self.names, 2 * of_each_kind))
        for kind in ("link_cut", "one_way", "cost", "crash", "pause") * of_each_kind:
            at = round(self.random.uniform(start, end), 3)
            until = round(at + self.random.uniform(0.1, 2.5), 3)
            if kind == "crash":
                restart = self._restart(until, next(routers))
                events += [{"at": at, "do": kind, "router": restart["router"]},
                           restart | {"mode": self.random.choice(("legacy", "multipath"))}]
            elif kind == "pause":
                router = next(routers)
                events += [{"at": at, "do": kind, "router": router},
                           {"at": until, "do": "resume", "router": router}]
            elif kind == "cost":
                link = next(links)
                events += [{"at": when, "do": kind, "link": link, "cost": cost}
                           for when, cost in ((at, 40), (until, 3))]
            else:
                link = next(links)
                events += [{"at": at, "do": "link_cut", "link": link, "one_way": kind == "one_way"},
                           {"at": until, "do": "link_up", "link": link}]
        return events

    @staticmethod
    def _key_roll(start, gap):
        return [{"at": start + gap * step, "do": "keys", "ids": ids}
                for step, ids in enumerate(([1, 2], [2, 1], [2]))]

    @staticmethod
    def _muting(routers, start, end):
        return [{"at": at, "do": kind, "router": router}
                for router in routers for at, kind in ((start, "mute"), (end, "unmute"))]


class Mixed(Ordeal):
    """Planned changes, seven failures and repairs a second, lasting faults, and a partition."""

    def _draw_events(self):
        return self._planned() + self._churn(11.5, 18, 6) + self._lasting()

    def _planned(self):
        link, router = self.random.choice(self._link_names), self.random.choice(self.names)
        return [{"at": 6.5, "do": "cost", "link": link, "cost": 50},
                {"at": 7.2, "do": "cost", "link": link, "cost": 1},
                *self._key_roll(7.9, 0.3),
                {"at": 9.0, "do": "stop", "router": router},
                {"at": 10.2, "do": "restart", "router": router}]

    def _lasting(self):
        """Faults that stand through a quiet window; then a partition, with a restart behind it."""
        cut, half_cut = self.random.sample(self._link_names, 2)
        first = self.random.randrange(len(self.names) // 2)
        side = self.names[first:first + len(self.names) // 3]
        crashed, paused, flapping = self.random.sample([name for name in self.names if name not in side], 3)
        return [{"at": 20.7, "do": "link_cut", "link": cut},
                {"at": 20.8, "do": "link_cut", "link": half_cut, "one_way": True},
                {"at": 20.9, "do": "crash", "router": crashed},
                {"at": 21.0, "do": "pause", "router": paused},
                {"at": 27.5, "do": "partition", "routers": side},
                self._restart(28.0, side[0]) | {"disk": "empty", "clock_offset_s": -200_000},
                {"at": 31.5, "do": "heal"},
                {"at": 31.6, "do": "resume", "router": paused},
                self._restart(31.7, crashed),
                *(self._restart(at, flapping) for at in (31.8, 31.95, 32.3, 33.3)),
                *({"at": 33.4, "do": "link_up", "link": link} for link in (cut, half_cut))]


class Stale(Ordeal):
    """The busiest sources hear no flooding while the network changes, so their path IDs are out of date."""

    def _draw_ends(self):
        """A ring of sites with two routers each. Twins have like ports, so a path ID can lead through the
        wrong twin and still reach its egress, where only the hash tells."""
        sites = [self.names[first:first + 2] for first in range(0, len(self.names), 2)]
        return [(a, b) for site, following in zip(sites, sites[1:] + sites[:1])
                for a in site for b in following]

    def _draw_events(self):
        self.watchers = self.upgraded[:3]
        self._others = [name for name in self.names if name not in self.watchers]
        self._crossed = self._most_crossed()
        events, rewired = self._planned(), {}
        for start in (7, 10.6, 14.2, 17.8, 21.4):
            first_wiring = {end: far for link in self.wiring for end, far in (link, link[::-1])}
            undone, rewired = {end: first_wiring[end] for end in rewired}, self._swap_ports(first_wiring)
            events += [*self._muting(self.watchers, start, start + 3), *self._unheard_changes(start + 0.3),
                       {"at": start + 0.2, "do": "rewire", "wiring": undone | rewired}]
        return events + self._lasting()

    def _most_crossed(self):
        """Upgraded routers near the watchers, but not beside one: a muted router cannot bring a link up."""
        def site(name):
            return self.names.index(name) // 2

        def sites_away(name):
            sites = site(self.names[-1]) + 1
            apart = [(site(name) - site(watcher)) % sites for watcher in self.watchers]
            return min(min(each, sites - each) for each in apart)

        return sorted(self.upgraded[3:], key=lambda name: (sites_away(name) < 2, sites_away(name)))[:6]

    def _planned(self):
        link, (drained, misconfigured, self._grown) = self._link_names[0], self.random.sample(self._others, 3)
        return [{"at": 1.0, "do": "drain", "link": link}, {"at": 1.8, "do": "undrain", "link": link},
                {"at": 2.6, "do": "drain", "router": drained},
                {"at": 3.4, "do": "undrain", "router": drained},
                {"at": 4.2, "do": "bad_file", "router": misconfigured},
                {"at": 4.5, "do": "add_prefixes", "router": self._grown}, *self._key_roll(5, 0.6)]

    def _swap_ports(self, first_wiring):
        """At some upgraded routers, two cables change places: to twins, or to opposite sides."""
        wiring = dict(first_wiring)
        for name in self.random.sample(self._crossed, min(4, len(self._crossed))):
            ports = self.random.choice(((1, 2), (3, 4), (1, 2), (3, 4), (1, 3), (2, 4), (1, 4), (2, 3)))
            one, other = ((self.id(name), port) for port in ports)
            if one in wiring and other in wiring:
                far_one, far_other = wiring[one], wiring[other]
                wiring |= {one: far_other, far_other: one, other: far_one, far_one: other}
        return {end: far for end, far in wiring.items() if far != first_wiring[end]}

    def _unheard_changes(self, at):
        links = self.random.sample(self._link_names, len(self.names) // 2)
        return [*({"at": at + 0.1, "do": "cost", "link": link, "cost": self.random.randint(1, 20)}
                  for link in links[3:]),
                *({"at": when, "do": kind, "link": link}
                  for link in links[:3] for when, kind in ((at, "link_cut"), (at + 2.8, "link_up")))]

    def _lasting(self):
        """A lossy, a narrow and a drained link and a router with a retired key stand through a quiet window.
        That router comes back with no disk, and without the prefixes that it had added."""
        apart = [link for link in self._link_names if self._grown not in link]
        lossy, narrow, drained = self.random.sample(apart, 3)
        return [{"at": 24.7, "do": "drain", "link": drained}, {"at": 25.2, "do": "link_loss", "link": lossy},
                {"at": 25.2, "do": "link_narrow", "link": narrow},
                {"at": 25.3, "do": "restart", "router": self._grown, "retired_key": True},
                {"at": 32.3, "do": "undrain", "link": drained},
                {"at": 32.8, "do": "link_clean", "link": lossy},
                {"at": 32.8, "do": "link_wide", "link": narrow},
                self._restart(32.9, self._grown) | {"disk": "empty", "clock_offset_s": -86400}]


class Waves(Ordeal):
    """Churn for the first 5 s of every 20, and quiet for the rest, to leave room for faults from outside."""
    WAVE_S, FIRST_S = 20, 10

    def __init__(self, seed, routers, upgraded_share, waves):
        self.duration = self.FIRST_S + waves * self.WAVE_S
        super().__init__(seed, routers, upgraded_share)

    def _draw_events(self):
        events = self._key_roll(7, 1)
        for start in range(self.FIRST_S, self.duration, self.WAVE_S):
            muted = self.random.sample(self.upgraded, len(self.upgraded) // 3)
            events += self._muting(muted, start, start + 3) + self._churn(start + 0.2, start + 2.4, 3)
        return events
