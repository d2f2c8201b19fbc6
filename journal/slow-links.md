# Slow links, and why drawn schedules still fail

**The problem.** About 18 of 10,000 drawn schedules broke recovery, [mostly on a link of 1 or 2 Mbit/s](flooded-links.md). We traced the pace, the rounds and the emulated link's use in the 21 that failed among
the small networks with slow or bursty links of seeds 3,000,000 to 3,019,999. All figures are in virtual time.

| Cause | Outcome |
| --- | --- |
| With an MTU of 9,000 a paced link filled jumbo datagrams, of 72 ms each at 1 Mbit/s. Each also passed for a burst after a pause, so no round counted and a false pace stayed. 9 of the 21 had that MTU. | Mended: a paced or strained link sends a millisecond's worth, or 1,500 bytes. |
| On a link that loses 20 to 40%, a dip of ten datagrams is often lucky. Each ceiling was then lower than the last, and the loss kept the pace from rising. | Mended: see the floor and the rise below. |
| A ceiling rests on eight datagrams, and came out 5 to 18% low. | Better. |
| The only way is offered more than it carries. The checker excuses a packet only if the link was 95% busy in the 100 ms in which it came, and one stall or dip spoils that. | Open. |
| The link never carried more, so it looks sound, and legacy routers stay. | A [limit](../docs/limits.md). |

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

## What could go

A mechanism stays only if the network measures worse without it.

| Taken out | Effect | |
| --- | --- | --- |
| Voice's head start of 5 ms | Its delay at p90 on full links *fell*, from 25 to 12 ms in the median run. Ahead of the pace it meets an empty bucket or a full queue. | Gone |
| A round's patience for its own class; a least loss for setting a class apart | None beyond chance | Gone |
| The pricer's own gain, fall and growth for full and calm links, its growing falls, and its least rise: seven constants | `prices.py`, 448 fresh runs: 27 failed against 33, with the new controller | Gone |
| The pacer's limit on debt; the end of an untested pace; a draining backlog's 30 ms of grace | Each fails the test of its own case | Kept |

Twelve more constants were the same quantity under several names, and are now one each. That changed no behaviour.
