# A link that a slow policer shrank kept its traffic

**Found by** an independent model-run test on real routers. A link with no `capacity_mbps` carried 1.3 Mbit/s until a policer of 1 began. It then lost 40% for 11 s, or for good, beside an idle way.

**Cause.** Without a learnt rate, only a fall to under half counted as shrinking, and behind such a policer no rate was learnt. What repair and a standing queue gave up counted as no loss.

**Fix** (rule B6). A link has shrunk if it keeps failing to deliver a tenth of its traffic, while it repairs and delivers under 80% of what it did.

**What went wrong first.** Counting only what was sent and not delivered missed the runs in which packets expired in the queue: 21 of 30 still lost after 2 s. Now none does.

**Test.** `Room.ALinkThatASlowPolicerShrinksIsLeft`.

**Cost.** A link whose loss is beyond repair may show as `shrunk` before it is graded.
