# Legacy routers stayed on a link that had shrunk by under a fifth

**Found by** an independent model-run audit of the links. Two [drawn stories](no-loss-beside-room.md) with lasting loss had it too.

**Cause.** The margin of a fifth covered short evidence, policers' buckets and headers all at once.

**Fix** (rule B6). A tenth will do with a learnt rate, nine readings of overrun, and a former rate that is stated or was carried for 3 s. The probe asks for clearly more than the shrunken rate, since it passes on a link that is a tenth too slow.

**That covered only the plain case,** as an independent model-run test on real routers found. With no `capacity_mbps`, a fall by a sixth still lost 16 to 19% for good:

| When | Cause | Fix |
| --- | --- | --- |
| After any earlier dip | One passed probe turned the rule off, lest a bucket make the link flap. | It stays on. The holds damp such a link. |
| After a partial mend, or behind a policer | The probe left out headers, and was too short to empty a bucket at so small an excess. | It asks for the whole former rate, and for four times as long. |
| After a restart | The neighbour's reminder did not count for this rule. | It does. |
| At 85%, in three runs of five | A rate with headers was compared with one without. | Up to 4% is added. |

**Tests.** `Room.ALinkThatHasShrunkByAnEighthIsLeft`, `Room.ALinkThatHasShrunkByASixth…` and `WatchedLink.APolicerThatTakesASixth…`.

**Cost.** A full link whose `capacity_mbps` is over a tenth too high is left, where it used to be a fifth. A link that has shrunk by under a third returns about a second later. An overloaded link whose policer has a bucket of over 0.3 s can be left more than once.

**What is left.** Less than a tenth cannot be told from an underlay's own headers.
