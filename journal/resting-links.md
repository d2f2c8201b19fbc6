# One tick for an idle router

## The problem

420 idle routers used 2.2 to 2.5 cores. Each woke 105 times a second, and only 10 of those were its beats. The rest were polls: on each link and every 100 ms, a timer, the poll's arrival,
and two answers. A wake-up costs about 55 µs, nearly all of it cold caches, so only their number can fall. But a link that fails while idle must still be found soon, also when only its data port is blocked.

## The options

Only the last was built. The others' costs are counted from wake-ups and sends, as a share of 0.8.0's.

| Option | Cost | Finding a failure |
| --- | --- | --- |
| Poll once a second | 0.35 to 0.5, measured in a prototype | Ten times as slow |
| Poll all links at the worker's tick | 0.7, since each poll still wakes the far end | The same |
| Let ordinary beats stand for polls | 0.25 | A blocked data port is missed |
| Workers exchange datagrams that wake nobody, every 50 ms | 0.5 | The same, also for one direction |
| The same every 100 ms, with all routers in step and a second wake-up to look | 0.4 | The same, but only with synchronised clocks |
| **Send the beat itself to the data port** | See below | The same at worst for a cut; up to 100 ms later for one direction |

## What is built

Rule F14. The data port's steering program gives pulses to a socket of the control thread's, which nobody waits on. A missing pulse decides nothing: it only wakes the workers, which poll as before.
So a late pulse costs one poll and no alarm.

The two ends beat at different moments, and each misses the other's pulse at its own next beat. Whenever a cut comes, the first pulse that it swallows is missed within 100 ms. With only one direction cut, the wait
for that pulse and the wait for the reader's beat add up. A packet that enters such a link meanwhile finds the failure as on any busy link.

## What is left

- A worker with a TUN device still wakes ten times a second. The device stamps no packet, so only a missed round shows that its packets are old.
- A cut is found later on average, by arithmetic after 67 ms against 50, though no later at worst.
- The simulator's routers send no pulses. The rule is tested on two control planes in virtual time, and on real routers.
