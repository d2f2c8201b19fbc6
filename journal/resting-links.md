# One tick for an idle router

## The problem

420 idle routers used 2.2 to 2.5 cores. Each woke 105 times a second, and only 10 of those were its beats. The rest were polls: on each link and every 100 ms, a timer, the poll's arrival,
and two answers. A wake-up costs about 55 µs, nearly all of it cold caches, so only their number can fall. But a link that fails while idle must be found as soon as before, also in one direction, or when only its data port is blocked.

## The options

The last two were built. The others' costs are counted from wake-ups and sends, as a share of 0.8.0's.

| Option | Cost | Finding a failure |
| --- | --- | --- |
| Poll once a second | 0.35 to 0.5, measured in a prototype | Ten times as slow |
| Poll all links at the worker's tick | 0.7, since each poll still wakes the far end | The same |
| Let ordinary beats stand for polls | 0.25 | A blocked data port is missed |
| Datagrams that wake nobody, sent and read every 50 ms | 0.5 | The same |
| Send the beat to the data port, and read it at the next beat | Not measured | Up to 100 ms later for one direction |
| **The same, but look for each when it is due, and beat in step** | See below | The same |

## What is built

Rule F14. The data port's steering program gives pulses to a socket of the control thread's, which nobody waits on. The kernel stamps each, so the router knows when the next is due, and wakes 5 ms after that unless
it has seen it by then. By itself that is a wake-up for each neighbour. But idle routers beat by the wall clock, those with fewest links last, so an edge router wakes once and a hub twice. Wrong clocks cost only wake-ups.

A missing pulse decides nothing. It wakes the workers, and counts as their first unanswered poll, which makes up for the 5 ms. `Pulses.ShowAFailureOfEitherDirectionAsSoonAsPolls` compares the two at every phase.

Routers with traffic do not beat in step. On a shared host all their control threads would then hold up the workers at once.

## Figures

420 routers on a 32-thread EPYC: the lab's `idle_cores`, which is taken in the first second after they converge, and includes answering the lab's own request.

| | Runs | Cores |
| --- | --- | --- |
| 0.8.0 | 9 | 2.17 to 2.48 |
| Pulses, when a new link counted as busy for 3 s, so that none rested yet | 9 | 2.14 to 2.86 |
| Pulses | 13 | 0.96 to 1.31 |
| A look that skips the rest of the turn, and a lab that does not time pulses on links under 3 ms | 12 | 0.75 to 1.05 |

The last row's two changes were not measured apart, and the second is the lab's gain, not the router's. An idle router now wakes 20 to 25 times a second. Its profile is flat: sends 15%, waits 11%, reads 10%.
Joined with the rest of 0.9.0 it took 0.97 to 1.23, and we have not found why that is more. A program that only ticks and sends takes 0.26 cores.

## What is left

- A worker with a TUN device still wakes ten times a second. The device stamps no packet, so only a missed round shows that its packets are old.
- An idle link's round trip is measured only every 3 s, and a worker that hangs while its control thread runs is found as late, unless traffic comes.
