# The checker rebuilds each router's view from what it stored

**Problem.** Traces did not say what a router had heard or advertised, so the checker guessed from the scenario. Three faults followed, each with a doctored run or a schedule:

| Fault | Cause |
| --- | --- |
| A downgraded packet's detour passed if a later link's cost had changed. | A link could be cheap for the hop and dear for its rival. |
| A lapse of spreading passed after an alarm anywhere. | No link was tied to the pair. |
| Seed 7007103 broke spreading, though its pairs were uncarriable. | The checker took a link that drops only large datagrams as costed out. Routers rightly kept it, so their default routes differed. |

A router that raises a cost by itself would also have been blamed, since costs came from the scenario alone.

## What to trace

| Option | |
| --- | --- |
| Every table's costs, as differences | Not built. A cold start writes every edge at every router: about 2 GB at 4,200 routers, by estimate. And it takes the router's word for its own pricing. |
| A table's view only when it forwards a downgraded packet | Not built. The first such packet writes the whole graph, on the forwarding thread. |
| The origin writes each version's links once; others already write which versions they store | Chosen. The checker prices them by T1 and T2 itself, on the router's own clock. |

Stores alone do not date a table: a router that is paused forwards on its old one when it wakes. My first design had the router state how old its oldest cost was, which trusts it.
Instead it notes the end of a turn every 250 ms. A hop may rest on whatever was held from 2 s before the last such turn. Versions that it skipped count too, because of R10.

Above 1,000 routers, stores are traced only near restarts. There, and in runs of 0.8.0, the old guess stays, widened by the advertised costs.

## One cost for each link

A route is shortest in some mixture only if it is so with its own links cheap and all others dear. The same holds for each of its beginnings, so the search grows it link by link.
It runs only if the hop is the default route at neither the lowest nor the highest costs. `Mixtures.*` compares it with trying every mixture. After 2,000 mixtures it passes the hop.

## Spreading

- An excuse needs a new status on a link that the pair's packets took, or on the default route of one of their legacy stretches.
- Taking every link's usability from advertisements would let a router excuse itself by costing out a sound link. So a healthy link counts whatever is said of it. Only an impaired one follows its ends, both as a path and under default routes.
- Where advertisements changed within the window, the pair must be carriable at their best and at their worst.
- A cost that a router changes by itself is a change of topology, and excuses one second.

## Trials

The new rules failed none of 1,050 drawn schedules, the three peak scenarios in the simulator with their traffic thinned 20 times, or `scenarios/faults/` on real routers.
With the planted bug `reroute-though-off` they blamed stamped packets in 2 of 60 schedules. The simulator's own watch, which also judges unstamped ones, found it in 17.

**Left as it was.** Routers trace only the packets that ask for it, so a loop shows only in those, or in a packet that arrives twice. Only the simulator judges the routes of unstamped packets.
