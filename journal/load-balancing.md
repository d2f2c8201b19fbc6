# Shares that follow load

## The problem

Shares were fixed, and only traffic between two upgraded routers had any. With half of Corvel upgraded the fullest link was relieved by a sixth, and
on the Rocketfuel maps by 0 to 2%, where a linear model allows about twice the traffic.

## The link is the controller

The plan was TeXCP: flood each link's load, and let every source measure its own traffic and move its part of the excess. It was not built. On Corvel
in the lab a source sends an egress about two packets a second, so its measurements would be noise. Hundreds of controllers also share one signal.

Instead the link integrates its own excess into a *price*, and a source is a fixed function of paths and prices: weight times exp(-price), as in
iterative scaling. That has one controller for each full link, and it sees exactly the load that it controls.

- A step of log(load / aim) cannot overshoot on one link, however many sources there are.
- A price at rest sends nothing. So reports follow changes in load, not the number of flows or the time.
- A restarted source has the right shares after one search. When prices go, flows return to their planned buckets.
- Sources count nothing. The counters of bytes by egress, made for TeXCP, were removed.

With one aim for all links, prices across a cut that is fuller than the aim would run to their limit and lose their differences. So the aim rises with
the price, from 80% to nearly 100%. That also makes the price say how full a link is, which the pair's floor needs.

Promise 4 judges 64 flows unless a link was full, so a quarter must stay on each of two disjoint paths. Switching to a cheaper pair would move a quarter
of many pairs' flows at one price. But any mixture of pairs spreads as surely as one, so the floors are divided among pairs by the same function.

## How it was measured

`paths_balance` runs the routers' own search, pricing and balancing in ticks of 100 ms, on divisible traffic with the lab's noise. A price arrives one tick
late. The *suite* is AS1755 and AS3967 with their demands and three rollouts each, started cold at about 85% of the most that they carry, and watched for 20 s. It is
harsher than Corvel, since some links have a fifth of the others' rate. Single cases are chaotic, so only large differences mean anything.

## What went wrong first

| Symptom | Cause | Cure |
| --- | --- | --- |
| `capacity-80` swung for ever: 47% of traffic moved each second | Links in series all raised their prices, found themselves empty, and all cut them by 1.5 | First gain 1, not 2; falls begin at 0.1. Settled in 1.3 s. |
| Small links went from empty to 3.6 times full and back | A detour had weight only as far as it was cheaper than the usual path. That difference is small, so 0.1 of price changed it many times over. | Every path keeps exp(-price), times how much price it avoids |
| A link at 66% jumped to 154% after a small *fall* elsewhere | Any move of 0.4 started a search for all egresses, and each new path took a large share at once | Search only for an egress whose best paths have become dearer |
| A calm network lurched after 7 s | One noisy sample met a gain that had grown to 32 | The gain doubles only while packets are dropped |
| 3.9 s to recover where a pair's quarter overfilled a small link | The floor gave way at a price of 11.5, a dozen steps up | At 5, with larger steps while dropping: under 2 s |
| With no capacity configured, all flows rushed back to a full link | The rate finder forgets a rate for a moment when it changes, and the price went with it | The price then falls as for an idle link |
| With `max_paths = 4`, four of six cases never rested | Two about equal paths took turns in the last place | A newcomer must be over three times as good: all rest within 3 s |
| With reports 300 ms late, none rested, and 13% moved each second | Rises piled up before the first was answered | A link that overshoots waits longer: no loss after 4 to 10 s, but 2.7% still moved each second |

## The trade-offs

All at commit `2daa250`, before the last three cures above; the variants are in `experiments/load-balancing`. *Lost* is in milliseconds' worth of all traffic, and *moved*
is the share of traffic each second in the second half.

| Damping, on the suite | Slowest to 99.9%, s | Lost | Reports | Moved |
| --- | --- | --- | --- | --- |
| As built then | 9.0 | 84 | 130 | 0.26% |
| **As built now** | 2.6 | 79 | 104 | 0.09% |
| No dead band | 11.8 | 83 | 652 | 3.5% |
| A fixed gain of 4 | never | 866 | 657 | 33% |
| A fixed gain of 1 | 5.4 | 81 | 117 | 0.14% |
| Falls as large as rises | 6.5 | 82 | 103 | 0.08% |
| Weight only above a threshold | 15.3 | 97 | 137 | 0.29% |
| A search at every change of price | 18.5 | 96 | 149 | 0.58% |
| Feedback along paths, with no delay | 6.8 | 68 | 122 | 0.09% |

A fixed gain of 1 does as well here, and is simpler. It is not used because a load of 1.15 would take some 20 steps to reach the price at which a floor gives way.
Gentle falls no longer show a gain on this suite, and were kept because too low a price is what loses packets.

**Feedback along paths** is as good as flooding in the model, where it is free and instant. It lost on cost. It needs a field in every packet, work in every
legacy router's forwarding, and a way back to a stamping router that the egress does not know. Its traffic grows with the pairs. A source would also learn of a full link only by sending to it.

| Most load carried, where default routes carry 1 | AS1755, 50% | 80% | AS3967, 50% | 80% |
| --- | --- | --- | --- | --- |
| Planned shares only | 1.02 | 1.00 | 1.00 | 1.17 |
| Stamping in transit alone, for upgraded egresses | 1.04 | 1.00 | 1.06 | 1.29 |
| Following load alone, between upgraded ends | 1.32 | 1.85 | 1.20 | 1.92 |
| **Both** | 1.88 | 1.88 | 1.96 | 1.92 |
| Feedback along paths | 1.88 | 1.85 | 1.96 | 1.92 |
| 2 paths | 1.64 | 1.64 | 1.67 | 1.71 |
| 3 | 1.74 | 1.67 | 1.74 | 1.71 |
| 4 | 1.85 | 1.85 | 1.85 | 1.81 |
| 12 | 1.88 | 1.88 | 1.92 | 1.92 |
| `max_detour` 0.25 | 1.40 | 1.43 | 1.92 | 1.85 |
| 0.5 | 1.49 | 1.52 | 1.88 | 1.92 |
| 2 | 1.88 | 1.88 | 1.96 | 1.92 |

So eight paths and a `max_detour` of 1 stay. These figures are generous: a load counts once a single tick delivers 99.9%.

## With packets

The simulator ran the scenarios at 60,000 packets a second for 13 to 25 s, once for each load. **Its `load` is lenient:** a link with a queue puts more packets in each
datagram, so an all-legacy network carries more than 1. The last column is the fair gain. On Corvel no higher load was tried.

| | Passed at | Failed at | Reordered, at the highest | Over all-legacy |
| --- | --- | --- | --- | --- |
| Corvel, all legacy | 1.05, 1.1 | 1.15 | 0 | |
| `capacity-20` | 1.34, 1.48 | | 0 | 1.35 |
| `capacity-50` | 2.1, 2.35 | | 0.0009% | 2.1 |
| `capacity-80` | 2.5, 3.3, 4 | | 0.0045% | 3.6 |
| AS1755, all legacy | 1.15 | 1.2 | 0 | |
| `capacity-as1755` | 1.65, 1.8, 1.9 | 2 | 0.0037% | 1.65 |

AS1755 at 1.1 under five changes a second also passed. In the model, with no room at all (AS1755 at 2.5), 0.16% of traffic still moved each second.

Real routers shared their host with other work throughout.

| Run | Result |
| --- | --- |
| `capacity-as1755`, host half idle | Passed: 100.00% delivered, 0.0025% reordered |
| The same, host saturated; and at 1.65 | 90% and 14% delivered |
| `capacity-50` at a fifth of its rate | 99.96% delivered, but recovery broken, with the host out of CPU |
| `capacity-50`, three times | 2% delivered, with the host out of CPU. All legacy at a load of 0.5 delivered 65%. |
| 48 TCP flows over 120 and 20 Mbit/s, host half idle | 119 to 121 Mbit/s, or 85 to 86%, whichever is the default route and with a legacy far end too |
| The same, host saturated | 64 to 82%, when the larger way alone gave 91 to 98 Mbit/s |

So the three Corvel scenarios are not yet shown on real routers.

## What it costs

A report is an advertisement of 26 bytes, and 4 more for each further link. With its datagram it is about 130 bytes on each link. On Corvel a cold jump to `capacity-50`'s load took
50 to 70 reports and one to `capacity-80`'s 230 to 260, most within two seconds; then 0.4 to 2 a second. In a real run of `capacity-50` at a fifth of its rate, whose
links were scaled to a few Mbit/s, the busiest port sent 1.7 kB a second of control traffic of all kinds. 4,200 routers were not run. Ten times Corvel's worst burst would be 1.3 Mbit/s on each link, and its steady
rate 20 kbit/s.

The mean cost of the traffic's paths rose over that of default routes by 0.6%, 2% and 5% at the loads of `capacity-20`, `-50` and `-80`, and by 19% on AS1755.
With no price there are no reports, no searches and no extra state.

## What is left

- With no capacities configured each link must overflow to be learnt, and the next detour's links after it. AS1755 at 1.43 then needed 5 s after the last shrink, and lost 0.15%.
- Near the limit of a large rollout the prices take long to rest. `capacity-80` at 3.5 delivered 99.9% after 2.8 s, but moved 3% of its traffic each second for the next ten.
- A router shares out every egress that meets a price, whether or not it sends it anything, and on the control thread. At 4,200 routers that should be limited to the egresses with traffic.
- A new link or a changed mode drops all detours until the next search.
