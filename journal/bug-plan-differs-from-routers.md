# `plan` answered for other routes than the routers take

**Found by** independent model-run tests of the tools and of the operator's commands.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 12 of 12 pairs could spread on a ring with a link at the largest cost; the routers spread none. | The map's costs were copied. | `routed_cost_from` drains the link both ways, for the plan, the lab's loads and its churn. |
| Neighbours on a ring of 300 needed an upgrade, and none cured them. | The second path has over 255 hops. | A pair that fails with every router upgraded needs another link. |
| A line of 400 was planned if its middle router came first. | Hops were measured from one router. | From all, above 255 routers. |
| It seemed to hang at 4,200 routers. | Its capacity takes 15 minutes of CPU, and it said nothing. | It names each step and round (`Capacity.SaysHowFar…`), as `sim` now does off a terminal too. It is no faster. |
| No pair was stuck, but one was on the routers, after a link was inserted in the map. | Ties go to the lowest port, and generated ports are numbered by history. | `plan` reads `network.numbering` beside the map, or in `configs/` there, and says so. |

**Wrong guess.** Adding the penalty was not enough: the load model's searches stopped at it, and lost the traffic behind a drained bridge.

**Tests.** Five in `tests/e2e/plan/test_plan.py`. **Cost.** One route tree for each router, above 255 routers.

## Large flows

**How it showed.** The capacity was 14% too high on Interoute ([plan-capacity.md](plan-capacity.md)). With 80% upgraded and 100,000 flows, the simulator now measured
+9% with Zipf traffic and 0% with even traffic. One flow over two links was said to gain 1.91, where it can gain nothing.

**Fix.** A scenario's large flows are entries of their own, which move whole, and only if that leaves them better off. One flow then gains 1, and three 1.5
(`test_no_flow_is_divided…`). Rounding the usual step failed: that step assumes that the empty link has a price, and never reached half a flow.
A model-run review found that no large flow then kept to a second path, so a thin one vanished from a plan of 500 flows.
Exempting only flows larger than that path's share still hid it from 16 flows, where routers lost 5% at 80% of the figure. Now every flow has its partner while prices settle.
Then each partner link must hold its mean share plus two standard deviations, and at least its largest flow (`test_a_thin_second_path…`).

| Flows over links of 1,000 and 10 Mbit/s | 1 | 4 | 16 | 100 | 500 | 10,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1 | 1 | 1 | 0.185 | 0.185 | 0.185 |
| Now | 0.010 | 0.035 | 0.059 | 0.100 | 0.134 | 0.185 |
| Least delivered at that figure, of 10 simulations | 100% | 100% | 97.9% | 99.9% | 100% | 99.4% |

That is cautious: one flow meets the thin link only about one time in twenty. `capacity-50` and `capacity-small` keep their figures.

**Not fixed.** Interoute's figure stayed at 2.13, against 1.95, since small flows make room for large ones. Routers probably lose the rest by moving large flows
blindly: with two flows on two links they deliver 98.5 to 98.9% at 97% of the figure (`test_routers_carry_the_planned_traffic…`, expected to fail). No lower figure would be true either. Two flows on two links lost packets in none of 10 simulations at loads of 1.64 and 1.82, but in all at 1.09 and 1.27, up to 4.7%.
The losses come every 10 to 20 s, as they would if a moved flow returned once its old link's price had fallen. That is the balancer's to mend. The 18% on Corvel at 80% is only a bound, and was not measured again.
