# The checker blamed default routes that it had failed to find

**Found by** drawn schedule 90422, and once on 420 real routers: "sent a downgraded packet by no default route", each time just after the destination had crashed or restarted.

**Who was wrong.** The checker. Promise 2 allows a downgraded packet any hop that begins a default route at some mixture of the costs that its router has lately held, with one cost for each link.
One such mixture proves a hop right, whatever the router did to find it. Both can be checked by hand from the topologies:

| Hop | Mixture | Route by that hop | Best by any other port |
| --- | --- | --- | --- |
| Seed 90422: r3 to r10 by port 8, for r7 | r3's link to r7 down, as r3 had just advertised. r6's second link to r2 at 191, since its fall to 2 was 5 ms old and had not had its turn (O2). All else as r3 had stored it. | r10, r8, r5, r2: 79 + 14 + 39 + 28 = 160 to r2, which has r7's only other link | 179, straight to r2 |
| Corvel: p59-c1 to p21-c1 by port 13, for p52-c1 | Of p52-c1's links, all clean until its crash 0.9 s before, only that from p17-c1. The link from p49-c2 to p16-c1 up, as until 0.3 s before. | p21-c1, p21-c2, p49-c1, p49-c2, p16-c1, p17-c1: 133 | 135, by p59-c2 |

In the first, the mixture is simply the installed view, so the hop was the router's present default route. The checker's own ranges for r3, which we printed, held every cost in it.
For the second we have the journeys but not the traces, so the ranges come from the scenario. The old search blames the same hop at them.

**Cause.** The search grows a route from the hop. It walks the links whose cost is certain, and collects the uncertain ones to try at their lowest. It skipped any link to a router that the walk had reached.
That is right for a certain link, which can only tie. But the walk's distances take uncertain links at their highest, so such a link can lead to the same router for less. In seed 90422 the walk reached r5 by r18 for 163,
and then ignored the link from r8, which had been cut 2.6 s before and gives 132. At 163 the route loses to 179.

**Why only at restarts.** The search runs only if the hop is the default route at neither the lowest nor the highest costs. While every link of the destination is uncertain, there is no route at the highest. The fault also needs a second uncertain link on the way.

**Fix.** An uncertain link to a router that was reached is skipped only if it is no shorter. Skipping a tie hides nothing: the walk goes on from there at the same cost, with fewer links made cheap for its rivals.
The rule itself, its 2 s and its ranges are as they were. The search still says yes only when it holds a whole route that is the shortest at one mixture.

**Tests.** `Mixtures.*` has the smallest case, every hop of the real journeys, and drawn networks on which the search must agree both ways with trying every mixture. The old search fails all three.
The new one agreed on 300,000 drawn networks. The old comparison missed the fault on its one network with costs of 1 to 3; the new one's 3,000 show it once.

**Search.** With the fix, 10,000 schedules with `--restarts` (seeds from 66,200,000) broke promises 1, 2 and 5 nowhere, and none was left unjudged. They compare 4.3 times as many advertisements for promise 5 as ordinary ones. 18 broke recovery.
Of 30,000 ordinary ones (from 66,100,000), one broke promise 2, by [a second fault of the checker](bug-checker-counts-one-drain-for-two.md), and 32 broke recovery. With both fixes, the gate's 10,000 broke only recovery, in 10, and so did 5,000 more with `--restarts`, in 8.

One of the 32, seed 66114523, also used a failed link, and is not mended. A router took the whole 1.6 s that a stop may take (R7), and left while its neighbour was stalled. The neighbour missed the goodbye,
and with no other way sent on the link until the session timed out, 2.5 s after the order to stop.

**Wrong guess.** That the four quick restarts, with old and empty disks, had muddled the order of r7's advertisements in the checker.

## A search that gave up

A run of `peak-80.toml` on a slow host began with 355 false alarms, and was not judged: the search for one hop's mixture gave up after 2,000 tries. Given more, it found one at the 6,200th.
Depth first, a wrong turn near the source costs a whole subtree. The search now tries routes with no less promising link first, then with one, three and so on, and settles that run within the 2,000.
Hops that no mixture allows gain nothing, since all must be tried. Of the hops of 1,500 drawn sources on Corvel with 30 to 80% of its links in doubt, 27 stayed unsettled before and 29 after. The limit is now 50,000.
