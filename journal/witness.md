# Proving a failure instead of waiting for it

## The problem

Among 420 simulated routers a silent cut disturbed its worst pair for 33 ms at the median. The silence timer took 23 ms, and rule L4 added 18 for the network's size.
Both exist because silence has an innocent cause: a neighbour that is late. The fibre itself needs about 5 ms.

## What was built

A quiet link's neighbour is asked by a way round (L11). A late neighbour cannot answer, so an answer that comes only that way blames the link.
An inquiry that meets a quiet last link is turned back, which blames the router (L12). Proofs that prove false are distrusted (L13).

Simulated Corvel at 10 changes a second on the watched pairs' paths, in runs of 10 s with a seed each. Times are of packets lost or 10 ms late, median / p99, in ms.
The new figures include [rarer patience](patience.md); the two were not measured apart.

| | Cuts | 0.8.0 | Now | Packets lost for each |
| --- | --- | --- | --- | --- |
| 20% upgraded | 139 | 32 / 47 | 5 / 18 | 2.5, now 1.0 |
| 50% | 186 | 33 / 64 | 5 / 21 | 3.7, now 1.2 |
| 80% | 112 and 146 | 40 / 63 | 4 / 29 | 4.0, now 1.4 |
| 50%, `fast_reroute` | 104 | 32 / 55 | 2 / 12 | 0.03, now 0 |
| Cogentco's rings | 59 | 34 / 133 | 26 / 100 | 35, now 29 |
| Crashes | 45 and 64 | 45 / 107 | 16 / 85 | 34, now 22 |
| Pauses | 39 and 64 | 56 / 101 | 17 / 89 | 31, now 19 |

Where two counts stand, three runs of 0.8.0 met the time limit. Those runs came before the wrong guess below was mended, and were too short to judge recovery.
Afterwards, at 50% and on 18 fresh seeds that all held every promise, 226 cuts took 2 / 21 ms and lost 0.9 packets each; on 0.8.0, 33 / 62 and 3.1.

Among 24 real routers, with FRR and 10 ms BFD on other cores of the same machine, over 21 cuts in three alternating runs:

| | Median / worst, ms | Packets lost for each |
| --- | --- | --- |
| 0.8.0 | 121 / 137 | 12.8 |
| Now | 13 / 30 | 8.0 |
| FRR | 30 / 35 | 115 |

The goal, a quarter of FRR's median and half its worst, is missed. All but the first cut of a run came 3 s after a repair, when no pair waits.

## Choices

**What counts as proof.** A prototype sent the fence as its question, and took missing datagrams for the answer. But a router that stalls and overflows misses datagrams too, and
a needless fence makes the link send again all that it has in flight. So the inquiry changes nothing, and the proof is of another kind: the neighbour says that it has just sent something over the link, and nothing comes.
That costs one more trip round before the packets in flight are taken back, which [an offered fence](witness-on-real-hosts.md) now mostly saves. The prototype's median was 2 to 3 ms, where ours is 2 to 5.

**One direction.** If only the way out is cut, the signs arrive and the asker proves nothing. The neighbour has then missed a poll, so it asks in turn. One form of proof serves all three kinds of cut.

**A wrong guess.** At first a neighbour counted as deaf if it had read nothing for 1 ms. When a busy link fell to 1 Mbit/s, its far end then proved a cut in 3 runs of 10: a datagram came only every 12 ms, and the full queue dropped the signs.
Now deafness means a missed poll, and without it the silence must outlast that gap.

**Storms.** Only customers' packets and orders to check arm a link, so a cold start makes no inquiry, and one inquiry does not cause the next.
A budget of inquiries was dropped on paper: a late host would use it up, and then miss the real cut. Each needless case instead delays the next by 2 ms.

**Stalled links cannot be told from cuts** in less time than they stall for. So the first stall raises an alarm that the timers might have spared, and the network then goes by the timers.
Distrust by link alone would cost one such alarm for every link. Distrust by the network alone would let one bad link slow all. So a link's first refutation counts for all, and its later ones only for itself.
Twelve routers that stall twice a second raised 610 alarms in 20 runs, and 611 on 0.8.0.

**The first to lose a router still waits for its timer.** A host is late to all its neighbours at once, so their agreement rules out only the link and the asker. It replaces the delay for size, and the later neighbours' timers.
Among twelve routers, where there was no such delay, the median stayed at 26 ms and the worst of 15 fell from 74 to 29.

## What is left

- A link that is full or has lately lost is left to the timers.
- On 420 real routers this first version gained nothing: see [the next entry](witness-on-real-hosts.md).
- On a ring, the way round is the ring, and packets that have passed the last junction are lost to the trail rule.
