# Links pushed load back and forth, though there was room

**Found by** independent model-run tests of a recorded run and of the operator's tools, and by `paths_balance`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At 90 to 96% load, links overflowed in turn. | A link could not tell a pair's floor from neighbours that rose with it, and aimed at 80% where no link could have that. | It hears of other links' rises. Only rises that none has contested grow fast, and load that comes back lifts its aim. |
| A surge lost again after it had spread. | A link that had shed too much lowered its price while the others were still raising theirs. | It waits 1.5 s, and no fall may fill it past 90% or its aim. |
| An `undrain`, or good news anywhere, lost 230 to 470 packets at 47% load. | It ended a price that was still needed. | Only a full link's price ends. A lower one falls by half of what would fill the link. |
| On AS1755, a link stayed at 108% for good. | A transit router's only detour went back through the router that sent it the traffic. | Past a price of 5 it also seeks one by another first link. |

Mean loss in the simulator over 16 seeds, in percent, and how many lost over 0.1% from 2 to 5 s:

| | Before, 2 to 5 s | Now | Before, 5 to 12 s | Now |
| --- | --- | --- | --- | --- |
| Three equal ways at 88% | 0.03 (2) | 0 | 0 | 0 |
| At 93% | 0.26 (4) | 0.03 (2) | 0.02 | 0.01 |
| At 96% | 3.1 (14) | 0.92 (11) | 0.52 | 0.14 |
| Four at 93% | 0.34 (5) | 0 | 0.02 | 0.001 |
| Three unequal ways at 90% | 0.54 (5) | 0.19 (4) | 0 | 0 |
| A pair's quarter is 110% of 1 Mbit/s | 0.24 (10) | 0.12 (8) | 0.10 | 0.05 |
| Of 2 | 0.22 (9) | 0.06 (5) | 0.05 | 0.01 |
| It is 150% of 2 | 0.002 (0) | 0.002 (0) | 0.04 | 0.02 |
| Eight ways with no `capacity_mbps` | 8.6 (16) | 1.8 (16) | 0.02 | 0.004 |

On real routers, three ways at 93% lost 1 of 119,479 packets from 3 to 40 s, against 301. That is one run each.

**How the constants were chosen.** By a random search in a model of parallel ways with Poisson arrivals and the real pricer, shares and queues, over 14 kinds of case from 1 to 100 Mbit/s, and then rounded.
The simulator and AS1755 took no part in it.

**What went wrong first.** Jumping to a floor's price on weaker evidence tripled the model's penalty for loss and unrest. For the link at 108%, a longer search, a larger `max_detour` and a search for other pairs each changed next to nothing.

Without `capacity_mbps`, each link in turn must prove its rate before it has a price. Pricing it meanwhile by what it delivered while a queue stood for 180 ms cut the last row to 1%, and was undone.
On a busy host sound links have such queues too. Hundreds got prices, sharing them out took the CPU, and the main job on real routers lost 6 to 8 million of 19 million packets in four runs of four. The simulator, which does not model CPU, had shown nothing.

**Tests.** `Repricing.NearlyFullWays…`, `Repricing.APriceThatIsStillNeeded…` and `Balancer.TransitFromTheBestDetours…`.

**Cost.** After a surge in a large network the fullest link rests at 94 to 96%, where it was often 88%. Prices below 5 in series also overfill a mended link for longer than when any price ended at good news.
So their first fall now takes two samples, and not four (`Repricing.LowPricesInSeries…`). Loss in the first 2 s, in percent, over 20 or 30 seeds in the simulator:

| At good news, a price below 5 | Ring at 88% | Ring at 95% | `undrain`, at 53% | At 60% |
| --- | --- | --- | --- | --- |
| Does nothing (0.7.0) | 5.6 | 24 | 0 | 0.3 |
| Ends | 0.7 | 2.7 | 4.1 | 5.9 |
| Falls by half of the error, after four samples | 4.0 | 10.7 | 0 | 0.4 |
| **After two** | 1.4 | 7.3 | 0 | 0.3 |
| After two, and ends if that brings nothing back | 1.6 | 6.1 | 2.8 | 4.0 |
| Falls by all of the error, after two | 1.2 | 5.2 | 0.1 | 0.2 |

The last two broke promise 3 after the lighter `undrain`, in 12 of 20 and 2 of 30 seeds. A link cannot tell whether its price is the only one on a path or one of six.

**What is left.** A link of 10 Mbit/s counts its load to within 4% in half a second, and one of 1 Mbit/s to within 13%. So a surge without `capacity_mbps`, 96% load, a surge to 90%, and a slow link's excess of a tenth still lose past 2 s.
