"""An ordeal of routers that stop, stall and return, some of them the only way to others."""
from itertools import accumulate, pairwise

from ordeal import Ordeal
from truth import COVER

LARGEST_CORE, STUBS = 40, 3
SHARED, MOVING, AT_THE_END = 1, 2, 3
QUIET_S = 2.8


class Restarts(Ordeal):
    """Episodes of trouble, each followed by just enough quiet to judge recovery. Within an episode, times
    count from its start."""
    services = SHARED, MOVING, AT_THE_END

    def _draw_ends(self):
        """A core; and from one gateway in it, a few stubs and a tail of all the other routers."""
        size = min(len(self.names) * 2 // 3, LARGEST_CORE)
        self._core, self._tail = self.names[:size], self.names[size + STUBS:]
        self._gateway, self._stubs = self._core[-1], self.names[size:size + STUBS]
        return [*self._ring_with_chords(self._core), *((self._gateway, stub) for stub in self._stubs),
                *pairwise([self._gateway, *self._tail])]

    def _draw_busy_pair(self):
        upgraded = [name for name in self._core if name in self.upgraded]
        return tuple(self.random.sample(upgraded if len(upgraded) > 1 else self.upgraded, 2))

    def _draw_events(self):
        self._owners = self.random.sample(self._core[:-1], 5)
        owned = [*zip((COVER, SHARED, SHARED, MOVING), self._owners), (AT_THE_END, self._tail[-1])]
        episodes = [episode for story in (
            self._rolling_restart, self._dead_owners, self._unheard_goodbye, self._neighbours_stop_together,
            self._stalls, self._gateway_flaps, self._refusals, self._moves, self._links_flap,
            self._far_future) for episode in story()]
        starts = list(accumulate((max(event["at"] for event in episode) + QUIET_S for episode in episodes),
                                 initial=1))
        self.duration = round(starts[-1] + 4)
        return [*({"at": -1, "do": "own", "service": service, "router": owner} for service, owner in owned),
                *(event | {"at": round(start + event["at"], 3)}
                  for start, episode in zip(starts, episodes) for event in episode)]

    @staticmethod
    def _all(at, kind, routers):
        return [{"at": at, "do": kind, "router": router} for router in routers]

    def _links_of(self, router):
        return [link for link in self._link_names if router in link]

    def _forgetful(self, at, router):
        return self._restart(at, router) | {"disk": "empty", "clock_offset_s": -200_000}

    def _rolling_restart(self):
        routers = self.random.sample([name for name in self._core[:-1] if name not in self._owners], 2)
        yield [event for turn, router in enumerate(routers) for event in
               (*self._all(1.5 * turn, "stop", [router]), self._restart(1.5 * turn + 0.8, router))]

    def _dead_owners(self):
        """The owners pause. The covering prefix and the other owner must take over."""
        owners = self._tail[-1], self._owners[1]
        yield self._all(0, "pause", owners)
        yield self._all(0, "resume", owners)

    def _unheard_goodbye(self):
        """Only one neighbour gets a router's last advertisement, and is out of reach when it returns."""
        router = self.random.choice(self._core[:-1])
        heard = self._links_of(router)[0]
        side = [name for name in heard[:2] if name != router]
        yield [*self._all(0, "stop", [router]), {"at": 0.55, "do": "partition", "routers": [router, *side]},
               {"at": 0.9, "do": "link_cut", "link": heard}, {"at": 0.9, "do": "heal"},
               {"at": 0.9, "do": "partition", "routers": side}, self._forgetful(1, router),
               {"at": 2, "do": "heal"}, {"at": 2, "do": "link_up", "link": heard}]

    def _neighbours_stop_together(self):
        """One of them is killed at the end of its drain."""
        first, *others = routers = [self._gateway, self._core[0], self._tail[0], self._stubs[0]]
        yield [*self._all(0, "stop", routers), self._forgetful(0.6, first)]
        yield [self._restart(0, router) for router in others]

    def _stalls(self):
        """Of about the time in which a link is suspected, while one link of each router is cut one way."""
        routers = self.random.sample(self._core[1:-1:2], 3)
        links = [self.random.choice(self._links_of(router)) for router in routers]
        stalls = [(round(0.1 * turn, 1), routers[turn % 3]) for turn in range(15)]
        yield [*({"at": 0, "do": "link_cut", "link": link, "one_way": True} for link in links),
               *(event for at, router in stalls for event in (
                   *self._all(at, "pause", [router]),
                   *self._all(at + self.random.uniform(0.02, 0.09), "resume", [router])))]
        yield [{"at": 0, "do": "link_up", "link": link} for link in links]

    def _gateway_flaps(self):
        """The routers behind it restart too, so each finds the other cut off."""
        yield [self._restart(round(at + self.random.uniform(0, 0.05), 3), router)
               for at in (0, 0.1, 0.3, 1.2) for router in (self._gateway, self._tail[0], self._stubs[1])]

    def _refusals(self):
        """ICMP errors, for a moment and then to stay. The last link is the only way to a stub."""
        links = [*self.random.sample(self._link_names[:len(self._core)], 2), *self._links_of(self._stubs[2])]
        yield [{"at": at, "do": kind, "link": link, "one_way": kind == "link_refuse"} for link in links
               for at, kind in ((0, "link_refuse"), (0.1, "link_admit"), (0.4, "link_refuse"))]
        yield [{"at": 0, "do": "link_admit", "link": link} for link in links]

    def _moves(self):
        """A prefix moves from a router that is stopped meanwhile, and returns with no memory of it."""
        old, new = self._owners[3:]
        yield [*self._all(0, "crash", [old]), {"at": 0.1, "do": "own", "service": MOVING, "router": new},
               {"at": 0.2, "do": "disown", "service": MOVING, "router": old}, self._forgetful(0.5, old)]

    def _links_flap(self):
        """Cuts about as brief as a false alarm, ten changes a second, also on the only way to a stub.
        Then another link is cut to stay, so what flapped must carry its traffic."""
        *flapping, lasting = self.random.sample(self._link_names[:len(self._core)], 4)
        yield [*({"at": 0.2 * turn + at, "do": kind, "link": link}
                 for link in (*flapping, *self._links_of(self._stubs[0])) for turn in range(8)
                 for at, kind in ((0, "link_cut"), (self.random.uniform(0.05, 0.12), "link_up"))),
               {"at": 1.6, "do": "link_cut", "link": lasting}]

    def _far_future(self):
        """A clock 127 years ahead, and then no memory of it."""
        router = self.random.choice(self._core)
        yield [self._restart(0, router) | {"clock_offset_s": 4_000_000_000}, self._forgetful(1, router)]
