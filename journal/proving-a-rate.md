# Proving a rate from the first dip

**The problem.** The [controller that dips](rate-controller.md) beat 0.8.0's on the link suites, but was worse where rates feed other rules. A surge over links with no stated rate lost three times as much, and so did pairs on slow links.
Voice waited longer, and 13% of sound, full links were graded lossy. The other choice was to put 0.8.0's finder back behind `LinkRates`. That would have given up the campaign's 3.5% against 6.6%, and full links under half their rate in 1% of runs against 14%. So each fault was traced first, and none proved inherent in dips.

`bench/capacity/prices.py` was written to show them. Figures here are from the seeds used for tuning: 16 of each of its cases, and from 1,001 on 800 of the campaign, 200 full links, 400 with room and 100 of TCP. [Benchmarks](earlier-benchmarks.md#link-rates) has fresh ones.

## The first price came a second late

A ceiling was proven only when a second dip found it again, and the pricer then began to count. Each of eight ways in turn paid for both.

| Each alone | Surge over eight ways: lost after 2 s | A thin default route: runs that fail, of 16 | False rates on links with room |
| --- | --- | --- | --- |
| 0.8.0 | 1.97% | 3 | 9.4% on other seeds |
| Before | 6.15% | 16 | 2.5% |
| The pricer counts the two readings before the rate (kept) | 2.66% | 16 | |
| A queue and a loss that one dip ends together are proof (kept) | 0.35% | 0 | 1.5 to 1.8% |
| Both, with all else that was kept | 0 | 0 | |
| Those readings, and prices go by an unproven ceiling | 0 to 0.02% | 11 to 12 | Not measured; every guess could flood a price |
| A higher pace refills the queue at the ceiling, within 3% | no change | no change | 4.5% |
| The dip drains a queue at the ceiling, within 3% (kept) | no change | no change | 5.5% |

The simulator's queues are short, so the last two do nothing there. Behind a deep queue nothing overflows, and the last row takes the median time to a rate on full links from 1.38 to 1.01 s.
Its false rates were nearly all on delays that swing by 140 ms twice a second, so it now also needs every round of the dip to be steady.

## False grades

A sure dip is about ten datagrams long, and a policer's empty bucket takes one of them. That read as 4 to 10% of the link's own loss, which the meter charged and the ceiling made up for.
A share that rests on under three datagrams is now not charged, and makes the next dip a long one: 10% of full links graded, and then 3.5%. Forgiving each dip's first loss too gained nothing, and slowed the finding of a true 40%.

The own loss also wore away, since every datagram that was overtaken, however much later, was taken off it. A link that reordered and lost 40% then dipped again and again, down to a third of its traffic. Only those of the dip count now.
Adding a failed dip's symptom to the sample gained nothing more.

## Voice

A sure pace was always 3% above the ceiling, so the underlay nearly always had a queue, or an empty bucket. Cruising just below it between tests took voice's added delay at p90 from 6.7 to 3.3 ms in the median run, and from 40 to 18 in the mean.
It costs 0.6% of a full link's use. At 99.5% of the ceiling that was 0.2%, with 3.7 and 25 ms.

## Full links that collapsed

- **Giving up single datagrams made gaps.** At four times the rate, every datagram sent had a gap before it. Reports could never describe them all, so the sender stayed blind. Giving up 40 ms at a time took the runs under half their rate from 1.5% to none, and the use from 89.5 to 91.8%. Refusing at the tail instead gave 1% and 90.5%.
- **A queue was taken for a longer route** when reports and polls spoilt a slow link's dip. It is a queue if it still delivers at the ceiling. On 1 Mbit/s, 300 ms and 16 workers, 0.55 to 0.62 Mbit/s now arrive in time, where it was 0.35 to 0.65. Reports and polls take 0.22 more.
- **A burst of loss lifted a proven pace,** and what had gathered then flooded the link. Keeping it lost 851 packets against 1,061 in 60 runs of 1 Mbit/s that loses 20% in bursts of 30, but as many runs lost some: only polls go into a burst, and a long one outlasts a packet's life.

Rounds and dips that lengthen with the number of workers gained nothing. Nor did dropping the weight of the last finding, which cost 0.5% more repairs.

## Slow links with a small excess

PIE went on dropping while a queue drained, after prices had moved the excess. It now spares a queue that would shrink anyway: links of 1 and 2 Mbit/s failed 3 and 2 of 16 runs, against 7 and 4. Sparing it past five targets too upset the classes' weights.
A price also stopped at 5 until the first drop. Letting a standing queue take it further gave 6 and 2 of 40, against 10 and 4. With no stated rate, a link of 1 Mbit/s still fails half of its runs: its rate takes a second, and its price 1.1 s more.

## A dropped class on a full link

Strikes were 250 ms apart under strain, because a flood can crowd out all of a class's few polls. What matters is how many went unanswered, so six more sends now make a strike due after 100 ms, as on any link.

## Three faults that this uncovered

| Fault | Cause | After the mend |
| --- | --- | --- |
| A way round that had proved too small was not taken after its mend | Its rate was now proven during the trial, and stayed flooded for 60 s although a probe had passed | 12 of 12 seeds hold |
| A few large flows were reordered too often: at 10 of 16 seeds, and at 5 of 12 on 0.8.0 | The ledger froze a link's other traffic while moves kept coming, though prices moved small flows too. It now believes as much of a report as the moves cannot explain. | 0 of 24 |
| A lossy link came back with its price fallen, at 1 of 24 seeds | Its own return counted as a new way | It keeps its price for a second more |

## What is open

A policer of 50 Mbit/s that is offered four times as much over 600 ms now delivers 88% of its rate, where it was 41%, but that rate is still not proven.
