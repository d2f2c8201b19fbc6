# A router's death as one piece of news

## The problem

A core router has 5 to 22 links, and each neighbour flooded its own alarm, and 800 ms later its own withdrawal. Every router was woken for each, and recomputed.
Among 420 real routers a crash took 3.2 s of control CPU. That starved workers, whose links then raised false alarms. Those delay the next alarm (L4) and switch proofs off (L13), so the next crash was found after 260 ms.

## What was built

| | |
| --- | --- |
| **An accusation** (L16) | One neighbour names the router and the version of its advertisement. All its links are then suspect, so the other alarms change nothing, and ride the beats. |
| **Withdrawals gather** (F6) | Each used to wake everybody, since it might be the last. Now it wakes only the route to the dead router, which leads to a neighbour that still lists it. Whoever has them all floods them once. |
| **A stub gives way** | Its control thread takes a slice of 30 ms, which Linux runs after the workers' shorter ones. It takes the short one back while it or its workers are late. |

Wake-ups for each router when Corvel's largest hub crashes, simulated with no traffic. The counts are exact.

| | Alarms, and their timers | Withdrawals | In all |
| --- | --- | --- | --- |
| Withdrawals gather | 26.7 | 6.2 | 34.1 |
| And accusations | 6.7 | 6.1 | 14.0 |
| And the gathered copies spare the sender's neighbours | 6.7 | 4.1 | 12.1 |
| And no quiet copy leaves just before them | 6.7 | 3.6 | 11.5 |
| A cut, for comparison | 2.8 | 0.1 | 3.2 |

420 real routers on 32 cores, with seven crashes 1.25 s apart and then their restarts. Each row is one run, so small differences are noise. CPU is that of control threads in the 1.2 s after a crash, from `perf`.

| | CPU, s | Late with no event, thousands | Sham at p99, ms | False alarms | Lost for, median ms |
| --- | --- | --- | --- | --- | --- |
| 0.10.0 | 3.2 | 143 | 484 | 29 | 236 |
| Withdrawals gather | 2.0 | 87 | 406 | 29 | 127 |
| And accusations | 1.25 | 70 | 383 | 74 | 27 |
| And stubs' long slice: **chosen** | 0.83 | 31 | 235 | 29 | 44 |
| All routers' long slice instead | 0.86 | 25 | 173 | 10 | 48 |
| Stubs at nice 15 instead | 0.86 | 19 | 85 | 14 | 37 |
| Stubs' slice, and L12 waits 3 times a link's usual lateness, not 16 | 0.66 | 49 | 41 | 129 | 35 |

A hub keeps the short slice, since on a core that its own worker fills, each hop of a flood would wait for that worker's slice.

With all of this release's changes, in three runs that alternated with 0.10.0's, 30 crashes took 56 / 203 ms (median / p99) against 160 / 399, and a router's change 0.84 s of CPU against 1.31.
The goals were 30 / 80 and 0.5. Changes of links gained nothing. [The benchmarks](../docs/reference/benchmarks.md#outages) have the table.

## Choices

**The accused ends it, by any new version.** Had the accuser's own link decided, its withdrawal would have ended the accusation before the other alarms had crept across the network. And a router with two cut links would have stayed suspect for 800 ms.
Only the named version counts, and no older one. So it is a function of the database, with no order of sequences and no clock, and a partition that heals brings no stale alarm.

**Only the accuser looks at the feature.** A router of 0.10.0 needs each alarm at once, and could not rebuild a view with an accusation in it (P2). So nobody accuses while one is in the database. Withdrawals gather beside it all the same.

**No accusation of death.** It would fold the withdrawals too, but would make a router unreachable on one neighbour's word, where L3 and L9 let others wait.

**The checker** follows the rule from traces of the accusations. It counts each healthy link that one costs out as a false alarm.

## Wrong guesses

- **That a turned-back inquiry was always there to go by.** Idle, strained and late links open no case, and the first version then accused nobody. A second router's alarm now serves too.
- **That an answered accusation could be dropped at once.** The drop is an advertisement, and at a restart it could hold the returning link back by R6's 50 ms.

## What is left

- **A burst of false alarms grows.** When traffic starts at full rate, some 15 routers can stall and be accused. Three such runs counted 160 to 199 healthy links costed out, against 53 to 88 without accusations. No more packets were lost or late.
- **The first alarm comes after 30 to 50 ms** on a busy host: 20 of silence, three polls, and mostly L4's 18 for the network's size. Trusting turned-back inquiries sooner raised false alarms, which then switched proofs off.
- **In a stable network, pairs wait 300 ms** for a router that may only be stalled (M7), as the fourth promise asks. Three or four of those seven crashes read 290 to 450 ms, most likely for that.
- **The profile is flat.** The kernel has 37% of control's time and allocation 7%. An upgraded router chooses again among its paths on the control thread, and a second after a restart the planners spend 0.65 s on their review.
