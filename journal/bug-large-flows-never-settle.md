# A few large flows never came to rest

**Found by** an independent model-run test of the links, and while tracing an error of `plan`. Three steady flows of 12 Mbit/s over three links of 20 lost 4 to 9% for good, as on 0.7.0.

**Cause.** With a flow each, the links are at 60%, under their aim, so prices fall until a flow comes home and overfills its link. The wait after a fall that had to be undone was halved by each of the many falls that moved nothing.

**Fix** (rule B2). A link remembers the load that one fall let back, if the fall before had let back none and no other link's price had risen. It keeps its price while it lacks room for that, for 2 minutes and then 10.

Mean loss in percent, over 15 seeds in the simulator:

| Flows, links and load | Before, 2 to 30 s | Now | Before, 30 to 120 s | Now |
| --- | --- | --- | --- | --- |
| 2 on 2, 63% | 2.6 | 0.99 | 2.8 | 0 |
| 3 on 3, 60% | 1.2 | 0.13 | 2.0 | 0 |
| 6 on 3, 72% | 0.37 | 0.15 | 0.88 | 0.21 |

**Tests.** `LinkPricer.AFlowThatDidNotFit…` and `test_large_flows_come_to_rest_on_a_link_each`; the case as found is `test_three_large_flows_keep_a_link_each`.

**What went wrong first.** Many small flows behind three prices in series also come back fast, and were taken for one. They answer every fall, which now tells them apart.

**Cost.** If the large flow ends, others may keep to a longer path for those minutes.

**What is left.** The link learns by losing packets for about a second, and again when the wait ends: `test_large_flows_stay_apart_once_they_have_a_link_each`.
The wait only keeps flows apart, and chance must part them first. The seeds above all give the flows the same buckets. Over 16 sets of addresses, 3 on 3 lost 1.0% from 2 to 90 s instead of 4.1%:
14 were at rest within 30 s, and one not within 90 s, losing 12%. On real routers, two of three runs still lost 2.3 and 5.6% from 5 to 30 s: `test_three_large_flows_find_a_link_each_whatever_their_buckets`.
