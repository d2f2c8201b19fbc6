"""What the judges share."""
from collections import Counter, defaultdict
from dataclasses import dataclass, field

RECOVERY_S, SPREADING_S, TOO_LATE_S = 2, 5, 1
IN_FLIGHT_S = 0.15  # a packet sent this soon before an event may meet it


@dataclass
class Verdict:
    checked: int = 0
    violations: int = 0
    examples: list = field(default_factory=list)

    def expect(self, held, *evidence):
        self.checked += 1
        if not held:
            self.violations += 1
            self.examples += [repr(evidence)] * (len(self.examples) < 3)


class Judge:
    """Each kind of judge adds to the same verdicts and counts."""

    def __init__(self, timeline, seen, verdicts=None, counts=None):
        self.network, self.timeline, self.seen = timeline.network, timeline, seen
        self.verdicts = defaultdict(Verdict) if verdicts is None else verdicts
        self.counts = Counter() if counts is None else counts
