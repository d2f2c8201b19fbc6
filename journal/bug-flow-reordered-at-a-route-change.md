# A flow is reordered when its route changes

**Found by** the wire check. **Open.**

**Cause.** Packets on the new route pass those on a slower old one, or those that wait at a failed link. No router knows how long a route takes, and packets carry no number within their flow.

**Tried.** The ingress held a destination's packets for a time whenever its default route's port or distance changed. Reordered, of 760,291 simulated packets on Compass with 5 cuts, failures
and changes of cost a second:

| Held for | No router upgraded | Half upgraded |
| --- | --- | --- |
| 0 ms | 245 | 333 |
| 20 ms | 227 | 333 |
| 100 ms | 193 | 294 |

That delays every packet at every change to mend a fifth at most, so it was dropped. Putting packets back in order at the egress needs a number in each and state for each flow, and was not built.

**Test.** `test_a_flow_stays_in_order_when_it_moves_to_a_quicker_route`.
