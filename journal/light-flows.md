# Sparing light flows beside TCP

**The problem.** 34 of 1,000 drawn schedules with transfers broke recovery. Printing each drop showed that nearly all lost packets were of light flows, dropped by the queue of a link that TCP had filled.
PIE spared such flows only while they had under half of the *packets*, it dropped under half, and at most 4 to 16 drops were owed. A queue of 500 ms spared none. TCP's start breaks each of these.

**The decision** (rule L7). Light flows are spared while they are offered under three quarters of the bytes that the queue sends. That is one token bucket, which needs no rate and so holds for any number of workers.

| Build | Of 1,000 schedules, failed |
| --- | --- |
| 0.10.0 | 34 |
| Trials of links alone | 40, two for a link that stayed out |
| With the bucket | 21 |

**What failed.**

- A bucket that starts full spared the first packets of an overload of light flows alone. Four tests of slow links then lost packets after a burst or a mend. It starts empty.
- Sparing in any flood slowed the search for a mended link's rate, by 228 packets in one test. Sparing none once PIE drops half also hits TCP's start, which sends twice what fits. The limit is three quarters.

**Floods.** PIE drops every heavy packet while the queue is over five targets, as it is after each overshoot of TCP. That counted as a flood, and light flows were dropped too: 35 of 1,000 schedules failed.
They are now spared then as well, and only no drop is owed for them. 26 failed. Owing drops in a flood brings the 228 packets back.
Refusing heavy flows behind an unproven pace, once the queue would take 500 ms, mended only 2 more of the 35, and was not kept.

A lone transfer's start can still get its class named as refused (C6). That ended only after a drop from a queue that had stood for 1.5 s, and meanwhile the price could move the transfer: in 4 of 8 seeds.
A rise of 0.5 that leaves the queue standing now ends it too, and 1 of 8 fails.
