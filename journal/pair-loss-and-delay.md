# Loss and delay between edge routers

**The problem.** On a full link, ICMP showed no loss at 0.3 ms while a customer lost 42% at 17 ms, and `plantain ping` showed 11.5%. Queues spare light flows, so only customers' own packets tell the truth.

## What a packet can carry

A record has its ingress, as the first entry of its trail, and its class, in its DSCP. It has no sequence number or time from end to end: links' counters start anew at each hop.
All eight flags were taken, but 32 had a meaning only on reports, and 0.10.0 passes it on. That one bit is the colour of alternate marking (RFC 9341). Nothing grew.

| Option | Why not |
| --- | --- |
| A count sent within the stream (RFC 6374) | Several paths and repair carry packets past it. |
| A trailer with a sequence number or time | 0.10.0 in transit drops a full-size packet that has one. |
| Colours by the time of day, as in the RFC | Loss would be wrong wherever a clock is. |

So the ingress alone changes a pair's colour, waits 1.5 s, asks for the egress's count, and changes it again only once it has the answer. Cause and effect replace clocks.
Counts are never reset, so a lost note or a partition only makes a block longer. These options were weighed on paper, and not built.

## Delay with the same bit

| Option | Why not |
| --- | --- |
| The mean of all packets' times (the RFC's "mean delay") | A loss early in a block of 4 s moves it by far more than the delay. |
| The first packets of a block | They find a burst's queue empty, and the first to arrive took the fastest path. |
| Packets chosen by a hash at both ends | A hash for every packet |
| A probe behind a customer's packet | It is a light flow again. |

Once a colour has been counted it lies idle. So the ingress gives it to one packet every 250 ms, and both ends note those packets' hashes and times. A frame is cut if its first segment is chosen.

Half the round trip is wrong where the ways differ, and the time of day where clocks do. Each exchange bounds the clocks' difference. The time of day is used if it lies within the bounds, and their middle if not.

## Restarts

An egress's answer says when it started. What it may have delivered in its last life is unknown, and not lost.
A restarted ingress is harder, since its packets look like its last life's. A note ahead of its first packet would race with it, and cost a note for every pair.
The egress instead keeps its counts of the moment when that router last went out of reach, and the ingress takes them as zero if the times prove that this was its restart.

`lost` could have been null for ever after one restart, or a bound that passes for a count. It is null while the unknown part is over 1%.

## Notes

They first were to go as links' reports do, in the expedited class. But a link is costed out if its underlay shuts out a class in use (rule L5), so measuring could have taken a sound link from customers who send no voice.
They take the default class, and skip its queue's judgement, or the fullest link would hide its own loss.

With 3,000 edges, a question and an answer for every pair every 4 s would be 4.5 million notes a second, whatever the traffic. Hence the allowance, and catching up when an operator asks.
The simulator runs no meter, so its runs are as before.

## Against a customer's record

Five real routers with 1 to 4 workers and a full link went through ten random crashes, restarts and pauses, under 6 seeds. `sent` less `lost` equalled the receiver's count each time.
But `sent` fell short by up to 12%. We had taken a socket's overflow for the only loss before reading, and a paused ingress also discards what has waited too long. Both now count as `unread`, and make `lost` null.

After a clean restart of the ingress under traffic nothing was unknown. After a crash and an instant start, which the egress never saw, 3,400 to 4,100 packets were.

A sender whose packets were all alike got no delay under loss, since their hashes could not be matched. They are now matched by time, if the question's own way took under 200 ms.

## Cost

On a 32-core AMD EPYC, three runs of each in turn, with 16 free questions a round: medians, and ranges.

| | Without | With |
| --- | --- | --- |
| `forward-core`, IMIX, ingress, ns a packet | 229 (225-236) | 233 (231-235) |
| The same, egress | 325 (307-332) | 320 (315-325) |
| 64 bytes, ingress | 140 (137-142) | 144 (141-156) |
| The same, egress | 255 (252-264) | 258 (239-271) |
| Real ingress, Mpps a core | 1.77 (1.55-1.82) | 1.46 (1.21-1.59) |
| Real transit, which gained one comparison | 1.57 (1.26-2.03) | 1.71 (1.26-1.97) |
| Corvel's 420 routers at 0.1 Mpps, cores | 13.4 (13.0-13.5) | 13.9 (13.1-14.1) |

In memory the ingress pays 3 to 5 ns, of a real router's 550. Yet the real ingress read 17% lower, and in nine more runs of each 10% lower: 1.45 (1.15-1.75) against 1.61 (1.28-1.87). One run of each failed the benchmark's own check while the host was starved.
The ranges overlap, but both series lean the same way, so we feared that a real ingress missed the aim of 2%.
Corvel's thin traffic is the notes' worst case, and after that run the free questions were halved to 8.

### Two routers on one core

The host's speed varies twofold within a minute, and the machine has no counters of cycles, so runs in turn cannot show 2%. `bench/forward/side_by_side.py` runs both builds at once, with the routers under test on the same core. The other build is the same source with the counting taken out.

| IMIX, on an Intel Xeon | Runs | More CPU time a packet | Range |
| --- | --- | --- | --- |
| Ingress | 16 | 0.7% | -2.1 to 3.7 |
| Transit, where the builds do the same | 5 | 0.5% | -0.8 to 2.1 |
| Egress | 30 | 2.6% | -1.9 to 8.2 |
| Egress, one build against itself | 8 | -0.7% | -4.3 to 1.7 |

The standard errors are 0.4 to 0.7. Meanwhile the ingress's own rate ranged from 1.2 to 2.9 Mpps, so the 10% was noise.
Over a packet's two edges that is about 1.6%, but **an egress alone misses the aim of 2%**. Counting in a loop of its own, and finding the class by one lookup, were not tried.
`perf` puts the egress's cost lower: the function that counts went from 3.2 to 4.6% of the worker's samples, by about 45 instructions.
Six series, sFlow's among them, ended early on the benchmark's own check, probably when stalls made links suspect. With patient timers none did.

## An independent model-run check

| Tried | Result |
| --- | --- |
| Eight TCP streams between TUN devices, a third in large frames, over a 0.10.0 router and a new one, through four cuts and a crash | `sent` and `lost` equalled Linux's count of segments less a capture's: 395,276 and 1,472 with one worker, 394,467 and 645 with three. Two later runs were exact too. |
| 40 egresses with five packets a second each, behind a 0.10.0 hub | `show pairs` took up to 2 s, and was at most 9.1 s behind. |
| The egress upgraded, rolled back and upgraded under traffic | `sent` was exact, and `lost` null. It stays null until the old release's share is under 1%. |
| The map, served from a 0.10.0 router | **It showed no paths,** since its question about pairs failed. Mended, with a test. |
