# Measuring what a link's leaving does

**The problem.** Whether a faulty link was costed out rested on predictions of where its traffic would go, and on remembered figures. Of 21 drawn stories that ended in lasting loss on 0.10.0, that decision caused 15. Three rounds of added rules had not ended them.

A story *lasts* if it loses over 0.1% from 5 to 10 s after its last step, and is *late* if it does from 2 to 5 s. `bench/stories` plays them. Logs were read, and causes assigned, by a model.

**The decision** (rule B7). A link leaves, compares what its heirs now lose with what it spared, and measures afresh while loss goes on. The map says only whose loss a choice can affect.
That replaces `ways_round`, `need_watch`, `overrun_watch`, the forwarder's sampling by port, and wire items 11 and 13.

## Results

The later changes below were tuned on the hard stories of these seeds. [A later build](bug-trials-with-nothing-to-gain.md#on-untouched-seeds) was measured on others.

| Runs | 0.10.0 | Trials | Build |
| --- | --- | --- | --- |
| 3,000 stories that last, twice | 20; 21 | 8; 12 | The first |
| 2,000 others; the worst loss | | 6; 44% | With light flows spared |
| 1,000 wide stories that last; the worst loss | 9; 44% | 4; 8% | The same |
| 300 with TCP that last | 4 | 5 | The first |
| 3,000 drawn schedules that fail | about 3, by its gate | 6, of which 0.10.0 fails at least 2 | Nearly the last |
| 1,000 with transfers | 34 | 21 | The same. Merged with the release's other changes, 27 of about the first 780 failed. |
| 230 draws of the saved schedules | 85 | 87 | The last but one |

On 115 hard stories with four draws each, 31 runs lasted halfway through the changes, with a mean loss of 0.10%. At the end 42 did, with 0.43%. Which change cost that is not known.

That build was worse than 0.10.0 in four ways on real routers: see [their mends](bug-trials-with-nothing-to-gain.md).

## What 0.10.0's judges bought

One was switched off at a time, on 600 stories.

| Switched off | Late | Lasting |
| --- | --- | --- |
| Nothing | 11 | 2 |
| Leaving a shrunken link; prices; need of a lossy link | 61; 63; 39 | 54; 56; 36 |
| All grades | 10 | 8 |
| Foreseeing a full way round | 17 | 7 |
| Each of seventeen others | 9 to 13 | 1 to 5 |

## What each new rule buys

In the first whole build, on 226 stories that some build had found hard:

| Switched off | Late | Lasting |
| --- | --- | --- |
| Nothing | 76 | 19 |
| Loss on the same route | 81 | 35 |
| Prices first | 117 | 27 |
| Passing on | 81 | 23 |
| Fresh trials without news; the unaware other end; the memory of a grade | 77; 77; 75 | 20 each |

Without fresh trials the mean lasting loss was 1.4%, against 0.5%.

## What that build got wrong

| Seen in | Fault | Change |
| --- | --- | --- |
| Drawn schedules with transfers, seeds 535 and 557 | A healthy link stayed out for 30 s after a slight grade, or left for TCP's loss long after one. | It returns 1 s after the grade, four times later at each relapse. TCP's loss is blamed only on a grade that came with it. |
| Seed 90489 | A link waited 2.4 s for prices, though its way round was drained. | Only a clean way counts as steered. |
| Seed 91299 | A link of 1 Mbit/s is overloaded both ways by explicit paths, and is left 0.3 s late. | None |
| TCP on real routers | Its start on a way of 30 Mbit/s lost more than the link of 0.8 had, so the trial was undone: 9 Mbit/s arrived. | Traffic that fills twice the room it needed counts as having held that back. |
| The unit test of floods | A swinging load was flooded 378 times a minute, against 60. | An allowance, except near a trial. With no exception, hard stories lasted twice as often. |
| A heir ten times the size of the link | Two figures that were each 5% off hid the link's traffic. | Losses are renewed at 2.5%. |
| Story 200202 | With two links out, traffic stayed on the losing one. | The loss of an heir that is out always counts. |
| Story 400590 | A link left just as prices had relieved it. | It waits while its traffic falls or fits. On 624 stories the mean lasting loss fell from 0.158% to 0.082%, and the late ones rose from 54 to 61. |
| A link that loses all data, on a busy host | Any loss of an heir ended its last resort, and explicit paths came back for a minute. | Its heirs must lose a larger share than it would. |
| Seed 566 with transfers | A sound link of 4 Mbit/s failed every probe, since one jumbo poll overflowed its queue of 10 ms. | Polls are no larger than data would be. |
| A neighbour that is a fifth short of CPU | Its probe asked for less than the traffic, and passed. | It asks for 1.5 times what the neighbour took. |

## What failed

- **No cause named:** any link that loses tries leaving. Of 3,000 stories 105 lasted.
- **Eight rules with their own detection of shrinking.** They were 1,273 lines smaller, but only tied with 0.10.0.
- **Blame by time alone.** Beside unrelated bursts 8 of 400 lasted, and with the map 3.
- **Passing on where prices can act,** which undid their work, and **letting all full links try,** which sent voice down a way that was too long.
- **No large fall of a price beside a full way round** (`experiments/cautious-falls`). It mended the stories that suggested it. On 115 hard stories with four draws of timing each, 42 runs lasted with it and the next, against 31.
- **Counting a loss across lulls of 0.7 s:** 36 of those runs, against 35.
- **Waiting for prices wherever the link's own router is upgraded:** the mean did not improve, and the worst lost 51%.
- **Repeating every last resort after 2 s.** It cost the other direction 0.5% beside an overload with no way round.

One draw of each story misled twice: counts of 7 to 13 among 624 differed by chance alone. Compare several draws, or thousands of stories.
