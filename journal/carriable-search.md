# Searching for carriable paths

**Problem.** A path is usable only if each run of legacy routers in it is a default route, and the promise needs a
disjoint pair whenever one exists. Suurballe's algorithm knows nothing of that rule.

**Options.**

- *An overlay of all legal stretches, searched like a plain graph.* It needs a tree from every legacy router: 3,360 trees
  of 4,200 nodes in the largest network at 20%, to be repaired at each change. Rejected on that count, unbuilt.
- *A\* backwards from the egress* (chosen). The source's own tree is an exact guide. Going backwards a stretch is met at
  its last router, so one small ball about that router says which way it may grow. Balls are filled only for labels that
  leave the queue.

**Three tiers.** The default route and a quick search that avoids it settle most pairs. If that fails, one augmenting
search shows whether a bridge is to blame, and its cut then answers for every router behind it. Only the rest reach the
complete search, which branches on a shared link or a repeated router.

Branching alone is known to blow up when the real obstacle lies near one end and the clashes it meets first do not
matter. So from the start a failed search names the bans that stopped it, other bans are skipped on the way back, and
restarts take first the clashes that have failed before. The relaxed search also may not turn straight back, or every
upgraded neighbour would seem a place to end a stretch. We did not measure these one by one. Together they left no pair
undecided on twelve topologies ([counts](past-runs.md#how-many-pairs-need-an-upgrade)). Making it quick enough came [later](hard-pairs.md).

**The other six paths.** Each path found makes its edges half as dear again. That weakens the guide, and at 4,200 routers
a whole plan took over a second. Overweighting the guide makes the search head for the source (half upgraded, one
router, on a shared machine; load on Corvel at 80%, two rollouts):

| Weight of the guide | Whole plan | Paths per egress | Corvel's fullest link | p99 added delay |
| --- | --- | --- | --- | --- |
| 1 | 1,115 ms | 7.8 | 0.86 | 3.4 ms |
| 1.1 | 844 ms | 7.7 | 0.87 | 3.3 ms |
| 1.25 | 622 ms | 7.7 | 0.85 | 3.1 ms |
| **1.5** | 348 ms | 7.3 | 0.82 | 2.9 ms |

We expected to pay for the speed in load. We paid only half a path.

**A bug that the model found.** When the complete search returned a pair without the default route in it, the shortest
path could be missing from the plan altogether (seed 278 of the churn test). It is now kept as a third path.

**Cures.** The first version upgraded a router in every obstacle on two fixed paths, and so named two routers for some
pairs on Cogentco without asking whether the first was enough. It now searches again after each upgrade.
