# The checker kept quiet about three things that it had not judged

**Found by** an independent model-run reading of the checker.

| What it did | Cause | Now |
| --- | --- | --- |
| Passed a downgraded packet's hop after 2,000 mixtures of costs | The search answered "yes" when it gave up | The run is not judged, and the report shows the journey |
| Missed a sound link that was taken for shrunk | Only changes of status were counted, and that verdict changes a cost | It counts in `false_cost_outs` |
| Excused a pair from leaving a risk group, and counted it nowhere | Only pairs with no two links were counted | `sharing_risk` counts it |

**Tests.** `DowngradedRoute.IsNotJudgedIfTheSearchGivesUp`, `Outage.ASoundLinkThatItsRouterMakesDearerIsAFalseAlarmToo` and `Spreading.CatchesTwoPathsInOneTrench…`.
The search then gave up on one drawn schedule in 600 with transfers, a long ladder just after its start. It now tries the most promising link first, and counts no way that passes the source again (`Mixtures.AFewTriesSettle…`).

`test_an_idle_router_makes_no_martians` read the kernel's log with nothing to show that a martian would appear there. It now sends one.

**Left.** A second path passes with one flow of 64. Its planned share is a quarter, but a standing queue may rightly lower that, and traces do not show queues. `Balancer.APairKeepsAQuarterUntilItsLinkIsFull…` holds the router to it.
A run whose generators lagged is not judged for lost packets, even if the routers took the CPU; it never passes.
