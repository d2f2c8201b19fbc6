# Legacy routers stayed on a link that had shrunk by under a fifth

**Found by** an independent model-run audit of the links. Two [drawn stories](no-loss-beside-room.md) with lasting loss had it too.

**Cause.** The margin of a fifth covered short evidence, policers' buckets and headers all at once.

**Fix** (rule B6). A tenth will do with a learnt rate, nine readings of overrun, and a former rate that is stated or was carried for 3 s. The probe asks for clearly more than the shrunken rate, since it passes on a link that is a tenth too slow.

**Test.** `Room.ALinkThatHasShrunkByAnEighthIsLeft`.

**Cost.** A full link whose `capacity_mbps` is over a tenth too high is left, where it used to be a fifth.

**What is left.** Less than a tenth cannot be told from an underlay's own headers.
