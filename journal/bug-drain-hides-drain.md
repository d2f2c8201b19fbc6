# Draining a router put its traffic back on its drained link

**Found by** independent model-run tests of routing and of the operator's tools: 200 of 200 packets.

**Cause.** A link was as bad as the worst that was said of it, so all links of a drained router looked alike.

The same penalty left it no clean link, and so no explicit path. A later model-run test of the operator's tools found that its own customers' 15 Mbit/s then took one of three ways of 10, and lost 38%.

**Fix.** A drained router counts its own drain on the links that lead to it. Ways through it cost as much as in the others' view, and its own ways out are as without a drain.
Other routers count as 0.7.0 does. If all counted a drained router's drained link twice, an old and a new router could each prefer the way through the other.

An advertisement has one condition for a link, so among equally lossy links a drained one was not told from the rest either. Its router now advertises it one degree worse.

**Tests.** `test_a_drained_router_keeps_to_the_nearest_owner_and_off_its_drained_link`, `Repricing.ADrainedRouterStillBalancesItsOwnTraffic` and `Triangle.ADrainCountsAmongLinksThatAreCostedOutAlike`.

**Cost.** Another router's `show routes` may name the drained link for a last resort through a drained router, which takes the other.

**The other end's drain** was still hidden if only this end found the link lossy. The status now has a flag for it, and `Detection.ADrainCountsThoughOnlyTheOtherEnd…` shows it.
Reading the drain from the neighbour's advertisement needs no flag, but fails when that says lossy too. A link to a router of 0.7.0 is as before.
