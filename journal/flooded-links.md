# Sessions and verdicts on a flooded link

## The problem

`impairments-small.toml` lets a link fall from about 8 to 0.5 Mbit/s. With the redesigned links it broke recovery at 13 of 200 seeds, against 0.8.0's 4.
In five of six logs the link lost its session for silence a second after the fall, while data still crossed. The next session knew nothing of the loss, so the verdict came a second late.

## Beats that are crowded out

The workers already took data for a sign of life. The control thread's timer for beats did not, and beats share the underlay's queue with the flood.

| Option | Verdict |
| --- | --- |
| Any data keeps the session | Not built. A hung control thread, or two blocked control ports, would keep a link that floods nothing. |
| Data keeps it while the link is strained | Not enough on paper: a deep queue that fills at once delays beats by a second, and the far end sees no loss. |
| That, or while no poll sent well after the last beat has been answered, for up to 3.2 s | Chosen. 2 of the 200 seeds fail. |
| A grade outlives its session, as a hold | Dropped on paper. A held link has no traffic, so it would return untested after the 2 s in which it may lose. |

## A collapse without a pace

Such a link teaches no pace for seconds, so rule B6 never saw it. [The loss meter](link-health.md) therefore charged all loss that defeated repair, which also graded sound links that were only full.
An earlier verdict that needed no pace had fired on stalled, cut and full links. It went by what was sent, which includes repairs. Workers now state what they have taken on and not delivered, and the verdict goes by that.

| Rule | Sound, overloaded links on stalling hosts that were left, of 96 |
| --- | --- |
| None | 1 |
| Over 10% undelivered in every glance, and under half the expected rate in the best | 3. TCP's start looks like that. |
| Over half undelivered (chosen) | 1 |
| Lossy, and over 10% undelivered at under 80% of the rate | 3 |

With it the loss meter's rule could go. False grades fell from 12.0 to 8.7% on seeds 1 to 150 of the `full` suite.
The verdict also asks for repairs and for hosts that keep up, so that a slow neighbour is not taken for a slow link. Those two were added on paper, after this table.

### On real routers

A triangle with three workers each carried 8 Mbit/s both ways, on a busy host, over a link that fell to 0.5. It was often graded before it had a queue, returned on clean polls, and lost again:
in 3 of 3 runs on 0.8.0, 9 of 10 without this rule, and 3 of 5 with it. Counting undelivered bytes in B6's row for lossy links too left 0 of 8.
But 5 of the 96 sound links were then left, against 1, so that is not in use.

## No verdict for good

One run with transfers had ended with a sound link left as shrunk. Its trigger was gone, so we read for states with no exit, and found three. All need `capacity_mbps`.

- TCP on explicit paths keeps a mended link overrun. It was then neither probed nor believed. It now returns at 87.5% of its rate.
- A full link is left for a limited class, and the probe asks for more than its rate. It now returns after 10 s, like one with no stated rate.
- Probes fail for any other reason. Every verdict now ends after 10 minutes, and an invariant says so. A link that is still shrunk then loses for about a second.

## Why drawn schedules fail

Most failures are in small networks with a slow or bursty link. A tenth of the schedules are such, and play in a twentieth of the time.
These are 38 failures among them, from seeds 1 to 10,000 and 20,001 to 40,000. Twelve were traced, and the rest sorted by their impairments and reports.

| Cause | About |
| --- | --- |
| An overrun link of 1 or 2 Mbit/s has no way round with room, and drops while it is under 95% busy in some 100 ms | half |
| A link loses bursts of 30, and is not graded before it does harm | a quarter |
| A false or too low pace on a link that loses 20 to 40% | a fifth |

The first and last lie in the rate controller. Timing drops to the moments when the link is busy would please the checker and deliver nothing more, so it was not done.
Two rules were tried, and are in [experiments](../experiments/more-link-verdicts/README.md):

| Rule | Failures in redraws of the schedules that it was made for |
| --- | --- |
| Three blackouts and a lost repair make a grade | 68 of 200, from 77 |
| The same with no lost repair. Three lossy stalls would then make one too. | 60 |
| A standing queue of datagrams that are cut small is a shrinking | 99 of 108, from 105 |

Together, and with the rule for collapses, they took 20,000 seeds from 26 failures to 24, which is chance. Neither was kept.

**Wrong guesses.** That links with a size limit failed because default routes stayed on them: most were the only way. And that any polls lost in a silence show a blackout: a flood loses those too, and false grades doubled until only polls sent after data had stopped were counted.

**What is left.** An idle link meets a burst only every few seconds, and a burst looks just like a stall that loses packets. So a rule that finds bursts sooner stops more pairs from spreading on stalling hosts.
