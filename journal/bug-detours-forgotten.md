# A source forgot its prices and detours

**Found by** independent model-run tests of routing and of a recorded run. One stall of 40 ms cost a balanced network 3,500 packets. Two cost changes, or a reload of `[paths]`, left one losing 3 to 9% for good.

| Cause | Fix |
| --- | --- |
| An egress's paths were discarded when none that worked had a price, or a search found no route. | They lie dormant for as long as any has a price. |
| A newly planned path got its price only at the next search of all, which might never come. | Every change of plan is checked against the prices. |
| A default route that moved onto a priced link waited 2 s. | Each change starts a search, at most every 200 ms. |
| A new link or mode dropped all detours. | They are carried over. |
| A reload emptied the plan. | The plan stays until it is made again. |
| A search by a router that was cut off found nothing far, and so weighed every detour as endless. | Only a search that reaches as many routers as the last sets that weight. |

The last showed only once the first was mended, as 200 ms of loss after each stall.

**Tests.** `Repricing.DetoursOutlast*`, `Balancer.APathThatIsPlannedOver…` and `Balancer.DetoursOutlastAFailure…`.

**Cost.** While any link has a price, an upgraded router searches after each change, and no longer once in 2 s. That was not timed.

**What is left.** What gathers in a stall must drain through a link that prices keep nearly full: after 100 ms, 1.4% was lost from 0.5 to 1.9 s, against 10.5%.
