# The new waits for a restart were too short, or had no cause

**Found by** an independent model-run try of the fixes for awaited and stopped owners, on real routers.

| What happened | Cause | Fix |
| --- | --- | --- |
| An owner that synced for 11 s lost 96 to 255 packets to a default route. 0.9.0 lost none so. | The new bound of 10 s. We had written that down as a cost, but it is a wrong exit. | 120 s on a word that ends with its cause. 10 s only on the router's own word, if it is of an older release. |
| A failed router with drained prefixes was awaited for 1 s more, to 3.4 s. 0.9.0 did not. | A drain of prefixes was taken for the start of a stop. | That guess is gone. The neighbour that gets the goodbye lists the router as restarting. |
| A clean restart leaked behind a long link, or at an ingress that restarted too. So did 0.9.0. | After a goodbye, neighbours never listed the router as restarting. | They do for 500 ms, and again while its next session comes up. |

Each case then held, in one run.

**Tests.** In `BesideACover`: `AnOwnerIsAwaitedForAsLongAsItSyncs`, `AFailedOwnerIsNotAwaitedBecauseItsPrefixesWereDrained`, `AStoppedOwnerIsAwaitedWhileItReturnsOverALongLink` and `ARouterThatHasJustStartedAwaitsAStoppedOwnerToo`.

**Cost.** When an owner stops for good, a shorter prefix's owner takes over about 1 s later than in 0.9.0, and those packets are dropped. Each neighbour floods once more.
