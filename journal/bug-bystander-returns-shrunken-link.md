# A full link elsewhere brought a shrunken link back

**Found by** an independent model-run test of routing. A spur was overloaded for 1.5 s just after a link had been found shrunk. That link returned for 30 s, and lost 63% beside a free way round.

**Cause.** Routers further back may leave a link by other ways than its own router would, so any link that filled within 4 s was taken for its way round.

**Fix** (rule B7). Such a link counts only if a default route can have moved to it. Ten searches from the two links' ends tell that, once for each link that fills.
An exact answer would take a tree for each router. On 1,000 drawn graphs no link that gained a route was missed. Of those that gained none, under 5% were blamed where costs seldom tie, and a fifth over all, since every tie counts.

A way round that had room after those 4 s, and fills later, still brings the link back. But it may now leave again as soon as that way is free.

**Tests.** `WaysRound.*`, `WatchedLink.AWayRoundThatHadRoom…` and `test_a_full_link_elsewhere_brings_no_shrunken_link_back`. The first case lost none of 7,441 packets on real routers.

**What went wrong first.** A link was excused if it lay on any shortest path to the shrunken one. With ties, that missed links that did gain routes.

**Since 0.9.0** this is [done another way](leaving-a-link.md).
