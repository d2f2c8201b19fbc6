# Any ends

**Problem.** A packet was stamped only if both its ingress and its egress were upgraded. That is a quarter of the traffic with half
the routers upgraded, and 3% with a fifth. A model of Corvel put the ceiling at 1.3 to 1.4 times the all-legacy traffic that way, and at 1.9 or more
if any upgraded router on the way may stamp and the egress may be legacy, as in BANANAS.

**Decision.** Rules M1, M5 and M6. Which traffic is steered, and what that gains, is the balancer's business. This is about the data path and its judges.

## The format

- **Where it was stamped goes in the record's header, not in the ID.** In the ID it would have to be patched for each packet, and a path would have
  many IDs. It takes the top 6 bits of the ID's length, which needed only 10. A byte more for every packet would have lifted the limit of 63 hops
  before the stamp, which no backbone comes near. A packet beyond it simply stays on its default route.
- **An open ID always includes the port of its last upgraded router.** The alternative was to end before that router when its port is the default one.
  That is two cases for a few bits, and the router's default route may change under the packet.
- **The hash is of the trail as the checking router receives it,** with that router's id as the seed. So a closed and an open ID are checked by the same
  line, in place. Hashing the last hop too would have meant copying the trail, and proves nothing: the router is about to take that hop itself.
- **Completed is a flag, not a mark.** It only tells later upgraded routers to stop following the ID. The trace checker never reads it: it holds the
  packet to every port of the ID, so a router that set it too soon is caught like any other.
- **A legacy router needed no change.** Until it is completed or marked a packet is addressed to a link, and a legacy router delivers only what is addressed to
  itself. If the last upgraded router was rolled back, it finds that link's owner in the trail and marks the packet, by rule P2.

## Who may stamp

**A later router may stamp what the first left alone.** To forbid it would take a bit that says "seen", and would buy nothing: the ID is still written
once, and the trail still forbids a loop. To allow it lets a router near a full link steer when the first has no way round, or has not heard yet.
This was not measured apart.

It has one trap. If all routers cut the same hash into buckets, the flows that one leaves alone fall into a few buckets at the next, whose shares then mean
nothing. So each mixes in its own id. A flow whose path meets the trail draws again, which keeps the other paths' proportions; "the next path" would have
heaped all such flows on one.

**Stamping whenever one can is worse than stamping for a reason.** The first version stamped every packet for an upgraded egress at its first upgraded router.
A stamped packet has more that can fail under it, and gains nothing in an idle network. Simulator, Corvel, half upgraded, a tenth of the traffic, one run each:

| | `outage`: stamped / downgraded / lost, of 2.94 million | `peak-50`: the same, of 1.89 million |
| --- | --- | --- |
| In transit only when a link is nearly full (chosen) | 749,132 / 148 / 5 | 502,665 / 129 / 56 |
| In transit always (a few commits earlier) | 1,438,355 / 226 / 10 | 911,126 / 186 / 63 |
| Chosen, and also when the fallback finds no working port | 749,146 / 147 / 6 | 502,675 / 129 / 56 |
| Chosen, and also in place of the fallback | 749,146 / 147 / 6 | 502,675 / 129 / 56 |

**Stamping a blocked packet saves none,** so it is only in `experiments/stamping-when-blocked`. It fired for 14 and 10 packets. A router
has paths at rest only to upgraded egresses, and it seems that where one of those is clear, the fallback already finds a way.

## Taking back

A packet that a failed link hands back carries what this router wrote. If the completed flag stayed, the packet would take a default route in place of its
last port, unmarked: a broken promise. If a stamp written here stayed, the packet would be downgraded though no other router had seen the ID. So both come off,
and the packet may be stamped anew. A packet can therefore have several stamps in the traces, of which one left the router; the checker finds each ID by its visit.
The layout of a visit did not change, since "stamped on leaving but not on arrival" was already what an ingress wrote, and saved runs open as before.

## Cost

`forward-core --stamped-by 0`, nanoseconds a packet at the four upgraded transit routers, each the median of 9 runs on a very busy machine:

| | 64 bytes | IMIX |
| --- | --- | --- |
| No stamping in transit, and no counting | 38, 43, 44, 47 | 106, 109, 110, 111 |
| A call to find that there is nothing to stamp | 43, 49, 51, 52 | 109, 114, 116, 117 |
| That test inline (chosen) | 40, 44, 46, 48 | 105, 111, 113, 112 |

What remains is the count of bytes for the egress and one look at the path table. Stamping in transit costs about 30 ns more than passing a stamped packet on.

## Could the checks fail?

Once routers stamped in transit only under load, the random campaign stopped covering any of this, and still passed: its links are never full.
Really filling them would have lost packets and blurred the other promises. So in half the schedules some ports *count* other traffic, 85 to 91% of a rate
so high that the simulated packets add nothing. The campaign's test now fails if no packet is stamped in transit, or none for a legacy egress.

| Planted bug | Schedules that caught it |
| --- | --- |
| The last port is skipped | 13 of 100 |
| A packet is stamped twice | 18 of 100 |
| A packet that is taken back stays completed | 3 of 100 |
| The last upgraded router completes without checking | 0 of 600 |

The last needs a packet that strays among legacy routers and yet reaches the right router after the right number of hops. It is left to a unit test,
and to the capture check, whose probes follow random walks with open IDs and right and wrong hashes.
