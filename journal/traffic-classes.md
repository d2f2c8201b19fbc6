# Classes have paths of their own, and transit routers know nothing of them

On real routers, a satellite link at the highest cost short of a drain carried 24% of the expedited packets: each path of a pair gets a quarter of the flows, however long it is. No setting helped.

## Where a class lives

| Option | |
| --- | --- |
| A topology for each class, with default routes of its own, as IS-IS's flexible algorithms have | Not built. Every router on the way must agree on the class, and legacy routers and 0.8.0 cannot. |
| Pick among the eight ordinary paths | Not built as the whole answer. They may all be slow or tagged, and a legacy egress has none. It is what a class that spreads does first, so that it goes on following load. |
| Leave `shortest` unstamped | Not built. A router further on would stamp the packet onto a detour when a link fills. |
| Run the ordinary planner on a graph without the tagged links | Not built. Legacy stretches follow the real costs, so they would be judged on the wrong graph. |
| A best path and a spare for each class and egress, from the ordinary search with penalties | Chosen. It needs no new wire format, and the promises hold as for any stamped packet. |

Tags, delay and cost are fields of one 64-bit weight, so one search serves all three. A tree on those weights, repaired at each change, gives the lightest way if all routers were upgraded.
That one number says both which egresses need a search and, afterwards, whether legacy routers are to blame.

`paths_classes topologies/corvel.json --routers 10`, one run each on a busy machine with invariants on; one link in 50 tagged, delays at 0.5 to 1.5 times the cost:

| Upgraded | `shortest`, µs a change | With `avoid` | `fastest` | `fastest` honoured |
| --- | --- | --- | --- | --- |
| 20% | 182 | 472 | 672 | 94.0% |
| 50% | 152 | 312 | 467 | 99.4% |
| 80% | 95 | 258 | 314 | 99.9% |

`avoid` was honoured for 100.0% of the pairs. A class costs several times what the ordinary paths do, since it rechecks every held path at each change and searches for a new spare at once. An index of paths by edge would be the next step.

## Delay

Nothing may be flooded where nobody has asked, yet a source needs the delays of routers that have no class. So a router with a `fastest` class floods one bit that asks.
A setting on every router was the alternative; one forgotten router would have left holes.

Jitter is kept out twice. A link changes its figure only when a whole window of readings lies on one side of it, and flows move only for a clear gain.
A running minimum was rejected without building: it falls at every lucky sample and needs a second rule to rise at all.

The first version had flows jump to the held spare as soon as their path got slower, and again when the search found a third. They now wait for the search, which takes milliseconds.

On running routers, jitter of 0 to 60 ms drawn for each datagram did move the class, in 2 of 12 runs. The logs blamed loss, not delay: such jitter reorders, and the link was graded lossy, in 4 of 6 runs with 0.8.0 at one end and 1 of 6 without.
That fault of the loss grading is open. The test's jitter now keeps order, as a queue's does, so that it tests the delay rules alone.

## Failover

Four routers in namespaces, 500 packets a second in each class, one run on a busy machine. Unclassed traffic has only a part of its flows on the failed way.

| Fault | No class | `shortest` | With `avoid` | `spread` with `avoid` |
| --- | --- | --- | --- | --- |
| The ingress's link is cut: lost; longest delay | 0; 128 ms | 0; 24 ms | 0; 24 ms | 0; 23 ms |
| The next link is cut: lost | 3 | 11 | 11 | 8 |
| The next router is killed: lost | 1 | 8 | 7 | 5 |
