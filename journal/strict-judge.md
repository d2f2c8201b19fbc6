# A judge as strict as the promises

## The problem

0.6.0's checker passed runs that were broken on purpose. All but the last of these are 12 simulated routers with a timer set badly.

| case | 0.6.0 said | now |
| --- | --- | --- |
| Routers wait 9 s before they use a repaired link; 30 s run | PASSED, "spreading in 12082 ms" | 8 of 30 pairs break spreading |
| The same, ending at 11 s | broken, but "spreading in 0.0 ms" | broken, time unknown: 7 pairs never spread |
| A link drops all data for 4 s, nothing traced; 8.9% lost | PASSED | 12 destinations break recovery |
| A change every 1.9 s; 17% lost | PASSED | not judged |
| Two routers: a restart, and one stray loss 3.7 s later | an outage of 3,659 ms | 17 ms |

A second delivery never touched the verdict, and a router's death made any run "not judged".

## Decisions

**Excuses.** Any change excused every packet that was still under way, and any lossy link every untraced loss. Now a change excuses a
packet only if it touched the links that the packet took, or an old or new default route from a router that had it to its destination or
a router of its stamped path. The links alone would not do: a repair elsewhere moves a legacy router's route, and the trail rule drops
the packet. Nothing says what an untraced packet met, so in the last 250 ms of a window those are left out *whether or not they arrived*.
That is no excuse, only a shorter window.

**A pair that only lossy links join** must come within 0.1% of its best path. Taken literally, a perfect router without repair fails
about half the time: 600 packets at 10% loss vary by 1.2%. Excusing each loss on the best path needs no statistics, but misses a packet that
is split over two datagrams and lost twice as often, and cannot judge untraced ones. So the total is compared, and a shortfall counts
if Chernoff's bound gives it under one chance in a million, or at once if over 0.1% were lost elsewhere than on a lossy link.
The price is that with 12,000 packets at 10%, 11% passes and 12% fails. A link with a size limit is taken to promise nothing.

**"The first 3 s"** is read as 2 s to 5 s into the window. From 2 s to 3 s most destinations would have under 1,000 packets, and no loss allowed.

**Late.** Packed runs keep no ordinary arrival times, so delay runs from sending to the last router's record. That also works on old runs.
A path's own median cannot be its usual delay if only held packets ever took it. So it is the links' delay, plus the path's median excess once
it has carried a second of the pair's traffic, and the pair's median before that. A path left within 250 ms is a detour, not a new path.
The first version blamed the latest event before *delivery*, and gave `resume` 48 ms and `pause` 0. It now looks at the start of the packet's longest wait.

Disruption shows a busy host mercilessly. On one at a load of 200, `small.toml` read 1,429 ms for a `link_up` that lost nothing; simulated, it reads 0.

**Stalls** are events, so that they have an outage, but are kept out of the list of changes from which windows, excuses and false alarms follow.

**Reordering** compares the times at a packet's first and last routers. Due times would count the generator's own mixing of two streams of one flow.

**Default routes** cannot be judged from the scenario, since a route is right if it is shortest in the router's own view. The simulator
follows each router's installed tables. A planted fallback to port 1 failed 7 of 60 schedules, and the real router none of 1,500.

## What it finds in 0.6.0's links

The 14 fault scenarios pass on real routers (one seed), as do the 200 schedules of the tests. Of 3,000 schedules 17 fail, all by the rule for
lossy pairs: seeds 304, 464, 694, 981, 1049, 1064, 1494, 1584, 1668, 1717, 2310, 2362, 2390, 2480, 2651, 2660 and 2672. In 981 the router takes a
link that drops large datagrams and delivers 0 of 27, beside one that loses 1%. In 464 it loses 63% over links that lose 40%, as a packet in two datagrams would.

Both scenarios below have 420 routers, half upgraded, for 40 s, and ran on `2a40e82`, whose links are still 0.6.0's. The 32-core machine was shared,
at a load of 75 to 440. Both lab runs of each were **not judged**, because the generators fell behind, so only the simulator's column is the router's alone.

| Five stalls a second of 20 to 200 ms, losing 30%; no change | simulator, `--thin 10` | lab | lab again |
| --- | --- | --- | --- |
| Packets lost | 1,533 of 1.52 million | 19,383 of 15.2 million | 25,360 of 14.8 million |
| Destinations that break recovery, of 420 | 193 | 259 | 319 |
| Outage of a stall, p50 and max, ms | 30, 150 | 58, 193 | 21, 396 |
| Disruption, p50 and max, ms | 80, 170 | 1,210, 4,634 | 589, 4,162 |
| Healthy link ends costed out | 155 | 171 | 120 |

| 1.75 times what default routes carry | simulator, `--thin 10` | lab | lab again |
| --- | --- | --- | --- |
| Delivered from 10 s on | 97.37% | 13.9% | 13.2% |
| Fullest link | 100% | 63% | 43% |
| Destinations that break recovery, of 420 | 420 | 420 | 420 |
| Pairs that break spreading | 46 of 52 | 0 of 1 | 0 of 1 |
| Healthy link ends costed out | 150 | 1,226 | 1,325 |

In the second scenario the lab skipped over half its packets, and no link filled a second, so those columns measure an overloaded machine.
Whether an idle one can run it is not known.
