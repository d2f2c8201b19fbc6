# A trial did not slow a slow link down

**Found by** sweeps of the two-ends model over full links of 1 to 10 Mbit/s, 2 to 300 ms and 1 to 16 workers, and over more seeds of `TrueRate.*/BothWays…`, which had passed by the luck of one.

**How it showed.** Some carried a quarter of their rate and were graded lossy. Links that were full both ways failed on 27 of 60 and 10 of 40 seeds.

| Cause | Fix |
| --- | --- |
| Reports and polls, up to 30% of a slow link, went beside a learnt pace. | The rate and the pace count them, and the headers. |
| A round's bytes were those acknowledged during it, and workers are answered at different times: errors of 40%. | Each datagram notes how much the link had sent before it. A round goes by that, the more the less it lost. |
| After a flood the trial sent only repairs for seconds, and those tell nothing. | Behind a pace, first attempts take turns with more than 16 repairs. |
| A queue of 100 ms was tolerated as a route's own delay, though it had overflowed. | One that overflowed is not. |
| A late sender's catching up passed for a lower rate, and bursts raised a confirmed pace until it smoothed nothing. | Far below the rate only 25 ms count as a queue. Above it, only a wait of 5 ms raises the pace. |
| A confirmed rate fell by only 3% a trial. | It falls at once to the higher of two findings. |
| All workers polled at the same moment, and overflowed a queue of 10 ms. | They take turns. |
| A poll showed data as missing that had left behind it at the same time. | Only earlier data counts. |

Of 160 full links, those that carried under 70% in time were 23 before the first fix, 21 with the first and third, and 9 with the second too. The others were not measured singly.

**Failed attempts,** on 80 or 160 of those links. Retesting at twice the rate: 20 failed against 12. Draining a queue within 0.8 s, with retests that begin faster: 14 against 9.
Going by the bytes sent even for the proof that a link has grown: 13 of 40 failed both ways, against 7.

**What it broke.** Reports do not slow down, so beside a busy, lossy way back they crowded light traffic out of a trial: 17 of 100 runs lost packets. With no queue in sight their rate is now spared,
and only data counts towards the least rate for a trial. None of the 100 loses any. Counting only a report's first 128 bytes instead made 49 of 60 links fail that were full both ways.

In a storm of repairs the bytes sent gave a link of 1 Mbit/s ten times its rate, so they are now bounded by those acknowledged.

**Tests.** `TrueRate.*`, now on five seeds, and `FullLink.*`. **Cost.** Each burst takes the workers' lock once more, and each report twice. Its CPU time was not measured.
