# Finding a link's rate, and telling full from broken

This is the rate finder of 0.7.0 and 0.8.0. [Another controller](rate-controller.md) has replaced it.

0.6.0 took a full link for a broken one: TCP got half of kernel ECMP's throughput, and one burst could switch multipath off for good.
Now a sender that sees a standing queue or a rise in loss slows down for a *trial*. If the symptom ends, the link was full; if it stays,
it is the link's own. Only a rate found twice lets PIE drop. The hard part is that a trial must cost a link that is not full next to nothing.

## First version, on the model

The model (`tests/link/two_ends.*`) is two real link ends in virtual time. Its first run failed 25 of 72 cases. These brought it to about 12,
and were not measured one by one: only a trial may raise the usual loss; loss is summed over rounds; the pacer leads by 0.5 ms, not 1 ms;
a proven pace reacts to the first symptom; congestion's losses do not count towards the grade. A 200 ms stall at 70% load lost 5% until PIE's
burst allowance was refunded while a backlog drains.

## What a wider sweep showed

Four seeds each of: links with room (1 to 40 Mbit/s, tripling at times, 0 to 50% loss, 1 and 20 ms) and full links (1 to 100 Mbit/s, queues of
1 to 200 ms), with and without workers that pause for up to 8 ms. The control was the same sweep with the finder switched off. The finder itself
was losing packets on lossy links: 165 at 10% loss and 1 Mbit/s, 3,269 at 30% and 40 Mbit/s with pauses, where the control lost next to none.

| Change | Why | Effect |
| --- | --- | --- |
| Count first attempts only, also those that a poll shows missing; judge a trial by Wald's sequential test; tolerate twice a loss that persisted; go slower once more before blaming the route (together) | A trial sends mostly repairs, whose arrivals were counted and whose losses were not, so it looked like a cure | The two cases above: 0 lost. Voice behind a 200 ms queue at 100 Mbit/s: 106 ms to 27 |
| Raise the pace only while it is really in use, by the round trip; let a queue stand in for loss | Bursts wait for any pace, so it crept up to where it overflowed | That voice delay: 5 ms |
| Forgive the meter's losses when a trial cures, and leave out its worst period | What is lost before the first trial graded a full link lossy | Shallow queue at 1 Mbit/s: graded in 4 of 8 runs, then in 0 or 1 |
| Ignore 20 stray losses a second where no delay shows | On a slow link a trial takes long, and even three queued datagrams show as delay | p99 at 1% loss and 5 Mbit/s: 67 ms to 3 |
| A second queue at the same rate is proof at once | At 1 Mbit/s the second trial ended after 3.5 s, with no PIE until then | Proof after about 2 s |
| A proven rate falls by 3% a trial, unless it fell by a fifth | Pauses only ever make a rate seem lower | Worst use with pauses: 0.78 to 0.81. Slightly more repairs at 1 Mbit/s |
| A round also ends by its arrivals | Behind a deep queue, 20 ms of a flood take seconds to arrive | A flood of 20 times the rate puts 3 MB into a bottomless queue |
| PIE's allowance pauses while a backlog drains, and is not refunded | Chance made half the intervals of a 5% overload look like draining, so nothing was ever marked | Marks appear; the stall still loses nothing |

Wrong guesses. Learning the link's own loss from a trial that *cured* made one stray loss into a tolerance of 12%, and repairs rose to 18%.
Starting a trial at a proven link's first loss wore its pace down to 46% under 2% random loss; now that needs a visible queue and a pace above the rate (92% or more).
Counting losses behind any delay over 15 ms as congestion was dropped, since a crowded host would hide a lossy link.

## Real routers

In namespaces behind `tbf` or `htb`, on a host with a load of 70 to 400 on 32 cores, which only lowers these figures.

- 16 CUBIC flows on two 50 Mbit/s paths, rate unknown: 89.4 Mbit/s, and 83.9 while ten other runs shared the host; kernel ECMP 95.6. Headers cap us near 90.
  32 flows with `capacity_mbps`: 87.2 and 87.8; with four workers and no capacity, 88.6. No link was costed out.
- A link that is full or has no address fills the send buffer of the socket that it shares, and at stock sizes other links then lost
  packets. A link that finds the shared socket full now moves to its own. Giving each its own from the start would change every link's source port.
- With four workers, three things showed that the model cannot. PIE divided a worker's queue by the whole link's rate, and let it reach 312 ms: it now uses
  the rate at which that queue drains. An idle worker's polls met the others' sudden queue, and it called the link silent in five runs of five: workers now compare
  notes, and one is overdue only once something sent later has been answered. Voice lost the race for the shared pacer: a trickle of it now has a head start.
- With a finder for each worker, each learnt only its own share. Shares moved, proof never came, queues reached 974 ms and voice's p99 was 51 to 57 ms.
  One finder and one pacer for the link gave 9 to 13 ms, against 4 to 6 on the idle link, and replaced the second pacer.
- Voice beside 16 TCP or UDP flows on a full 50 Mbit/s link, FIFO or DSCP-aware, lost nothing in any run. At nice -15 the last seven runs added under 1 ms at the median
  and 1 to 8 ms at p99. At normal priority and a load of 150, where workers pause, earlier runs added 3 to 25 ms at the median.
- After a flood, PIE's probability outlived it and dropped from bursts at half load. It is now forgotten once the queue has been short for 150 ms.

## What remains

- Workers that pause for 8 ms cannot fill a link whose queue holds 1 to 3 ms: the model carries 17% of 100 Mbit/s and half of 10. With deep queues it carries 77% or more.
- A report describes 100 gaps. At 50% loss, 40 to 120 Mbit/s and a 40 ms round trip, repair falls behind and about a third is lost, with the finder or without.
  At 50% and a few Mbit/s, one long trial can still lose some tens of packets.
- At 1 to 3 Mbit/s behind a queue of three datagrams, some seeds still grade a full link lossy for a moment, or repair 5%.
- Once in 19 real runs at 50% loss, the pace stayed low for 2 s and the queue overflowed. The model has not reproduced it. One guess: with more gaps than a report
  describes, each report counted its highest datagram as in time and nothing as missing, which looks like a cure. That count is mended, but is not proved to be the cause.
