"""An ordeal for one source whose disjoint pairs are hard to find: a ring of mostly legacy routers stands
between it and a mesh. A seed draws the network that `paths_obstacles` draws, so that can pick hard ones."""
from ordeal import Ordeal

MASK = (1 << 64) - 1


def scramble(value):
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


class SplitMix:
    def __init__(self, seed):
        self._state = scramble(scramble(seed))

    def _next(self):
        self._state = self._state + 0x9E3779B97F4A7C15 & MASK
        return scramble(self._state)

    def below(self, bound):
        return self._next() % bound

    def choice(self, items):
        return items[self.below(len(items))]

    def chance(self, share):
        return (self._next() >> 11) / (1 << 53) < share


class Obstacle(Ordeal):
    """The source is the last router. It plans from a cold start, after a crash, and after churn."""
    duration = 36

    def __init__(self, seed, routers, upgraded_share):
        self._draw, self._joined = SplitMix(seed), []
        super().__init__(seed, routers, upgraded_share)
        for link, (_, _, cost) in zip(self.links, self._joined):
            link |= {"cost": cost, "cost_ba": cost}
        self.busy_pairs = [(self.names[-1], name) for name in self.upgraded[:-1]]

    def _draw_ends(self):
        size = len(self.names) - 5 - self._draw.below(10)
        mesh, self._ring = self.names[:size], self.names[size:]
        self._add_mesh(mesh)
        self._add_ring(mesh)
        share = self._draw.choice((0.05, 0.2, 0.2, 0.5, 0.8))
        self.upgraded = [name for name in self.names[:-1]
                         if self._draw.chance(min(share, 0.2) if name in self._ring else share)]
        self.upgraded.append(self.names[-1])
        return [(a, b) for a, b, _ in self._joined]

    def _join(self, a, b, most_cost=None):
        cost = 1 + self._draw.below(most_cost or (200 if self._draw.chance(0.3) else 10))
        if a != b:
            self._joined.append((a, b, cost))

    def _add_mesh(self, mesh):
        chords = 1 + self._draw.below(2)
        for name, following in zip(mesh, mesh[1:] + mesh[:1]):
            self._join(name, following, 20)
            for _ in range(chords):
                self._join(name, self._draw.choice(mesh), 20)

    def _add_ring(self, mesh):
        ring, others = self._ring, self._ring[:-1]
        for pair in zip(ring, ring[1:] + ring[:1]):
            self._join(*pair)
        for _ in range(self._draw.below(4)):
            self._join(self._draw.choice(others), self._draw.choice(others))
        for _ in range(2 + self._draw.below(2)):
            self._join(self._draw.choice(others), self._draw.choice(mesh))

    def _draw_events(self):
        source, paused = self.names[-1], self.random.choice(self._ring[:-1])
        return [{"at": 10.3, "do": "crash", "router": source}, self._restart(10.8, source),
                {"at": 21.0, "do": "pause", "router": paused}, {"at": 22.0, "do": "resume", "router": paused},
                *self._churn(22.1, 23, 3)]
