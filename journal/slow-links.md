# Slow links, and why drawn schedules still fail

**The problem.** About 18 of 10,000 drawn schedules broke recovery, [mostly on a link of 1 or 2 Mbit/s](flooded-links.md). We traced the pace, the rounds and the emulated link's use in the 21 that failed among
the small networks with slow or bursty links of seeds 3,000,000 to 3,019,999. All figures are in virtual time.

| Cause | Outcome |
| --- | --- |
| With an MTU of 9,000 a paced link filled jumbo datagrams, of 72 ms each at 1 Mbit/s. Each also passed for a burst after a pause, so no round counted and a false pace stayed. 9 of the 21 had that MTU. | Mended: a paced or strained link sends a millisecond's worth, or 1,500 bytes. |
| On a link that loses 20 to 40%, a dip of ten datagrams is often lucky. Each ceiling was then lower than the last, and the loss kept the pace from rising. | Mended: see the floor and the rise below. |
| A ceiling rests on eight datagrams, and came out 5 to 18% low. | Better. |
| The only way is offered more than it carries. The checker excuses a packet only if the link was 95% busy in the 100 ms in which it came, and one stall or dip spoils that. | Open. |
| The link never carried more, so it looks sound, and legacy routers stay. | A [limit](../docs/reference/limits.md). |

## Options for the controller

Each was run alone, after the mend of jumbo datagrams. *Failing* is the 21 schedules on 8 draws of the hosts, and *chancy* is 11 that fail only now and then, on 40 draws.

| Change | Failing: runs of 168; packets lost | Chancy: runs of 440; packets lost |
| --- | --- | --- |
| None | 93; 104,467 | 62; 79,219 |
| A floor: no ceiling under the slowest supported link, unless a long queue shows it (kept) | 95; 102,157 | 53; 76,083 |
| Half a datagram more in each 100 ms, outside dips (kept) | 91; 103,713 | with the floor 51; 77,241 |
| Loss does not stop the rise while no rate is proven (kept) | 91; 104,406 | |
| A dip makes up for the link's own loss (kept, as it is simpler) | 94; 103,841 | with the floor 53; 75,842 |
| A ceiling that falls with the pace counts as the link's own loss | 91; 104,491 | with the third 61; 79,097 |
| Short dips near a proven rate | 92; 104,755 | |
| A dip does not try to drain a datagram's own time | 95; 104,973 | |
| An earlier rate counts while it is within four datagrams | 94; 105,529 | |
| The four that were kept | 91; 102,078 | with the fifth 40; 77,023 |

[Twice the slack, in dips too](../experiments/eager-slow-links/README.md), gave 82 failing runs. The checker takes a link that drops for full, so that gain was mostly in the verdict.

**What did not move.** Eleven of the 21 fail on every draw, under every option. In seed 3007078 the eager controller kept the link full in 67 of 71 periods, and the run still failed, for packets that came just after a stall of the sender.
Holding drops back until the link has been busy for 100 ms would probably pass, and deliver not one packet more, so it was not built.

## Found while joining those

| Fault | Mend | Effect |
| --- | --- | --- |
| PIE dropped from a queue of three datagrams, with a probability left from an overload | It spares a queue within its target and under 8 datagrams | Two cases of `FullLink.LosesNothingSoonAfterABurst` hold again |
| A learnt rate came out up to 5% high on 1 Mbit/s, more than a high price leaves free | The floor and the priced rate are 60 kbit/s lower | `prices.py`: 22 of 448 runs fail, from 27 |
| A stated rate's pace left 2% for beats, which need 5% or more of 1 Mbit/s. The slight overflow got the link graded, and the gentler [catching up](bug-stalls-take-a-links-room.md) made that worse. | Up to 5% more is left on links under 6 Mbit/s | Of 96 sound, full links on rough hosts, 24 were graded and 4 left, from 38 and 6; at the start it was 21 and 1. A point more gave 17 and 1, but broke two tests of queues with room. |
| The simulator's *crowded ports* told a router that a link carried 80 Gbit/s while it was limited to 1 Mbit/s, so it could be neither priced nor left | No port is crowded at the ends of such a link | Seed 7000914, which had held only by luck, holds. This mends the test and not the router. |

**Wrong guesses.** Four changes were made for that seed before its router's readings were printed, and two of them, to rule B6, were taken out again. Totals that a change left exactly equal should have told us sooner.
And loss after an overload on real routers was put down to a pace, from the length of its runs. The mend's test passed without the mend; the trace then showed refusals by rule L9.

**The count afterwards.** 14 of the gate's 10,000 schedules failed, and 8 of about 3,600 fresh ones broke recovery or the trail rule. That is within chance of the 18 in 10,000 at the start, and includes the simulator's mend.

## What could go

A mechanism stays only if the network measures worse without it.

| Taken out | Effect | |
| --- | --- | --- |
| Voice's head start of 5 ms | Its delay at p90 on full links *fell*, from 25 to 12 ms in the median run. Ahead of the pace it meets an empty bucket or a full queue. | Gone |
| A round's patience for its own class; a least loss for setting a class apart | None beyond chance | Gone |
| The pricer's own growth for calm links, its growing falls, its least rise and its own threshold for an avoided link | `prices.py`, 448 fresh runs: 27 failed against 33, with the new controller | Gone |
| A full link's higher gain and longer fall; the pacer's limit on debt; the end of an untested pace; a draining backlog's 30 ms of grace | Each fails the test of its own case | Kept |

Twelve more constants were the same quantity under several names, and are now one each. That changed no behaviour.
