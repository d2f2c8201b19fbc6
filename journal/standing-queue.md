# The queue of a router that TCP keeps busy

## The problem

Sixteen streams through a router that was short of CPU gave every packet a round trip of 66 ms. The queue stood in the receiver's socket, whose overflows the link repairs, so TCP never heard of it.
The socket cannot simply be short, since it is what lets a stalled host lose nothing.

## The design

Rule P7 flags a few packets as congested, with the flag that 0.8.0's egress already turns into a mark or a drop.

- **Only TCP and ECN-capable packets** are flagged. Dropping other UDP would lose what a longer queue delivers, and most of its senders would not slow down. So QUIC without ECN still builds a queue, up to rule L9's limits.
- **The share is the square of the wait,** with no state. CoDel was given up on paper: sixteen streams at a round trip of a millisecond need about 300 signals a second, which its schedule reaches after six seconds.
- **A stall is excused** for eight times its length. On a host that stalls all the time the rule therefore does little: one whose virtual CPUs were starved kept 16 to 126 ms.
- **A TUN device stamps nothing,** and once the egress was quick the queue moved there. The time since it was last empty stands in for the wait.

## Options

Medians of 14 runs on Zen 3, with sixteen streams.

| | Gbit/s | Round trip, median / p99, ms |
| --- | --- | --- |
| 0.8.0 | 5.0 | 66 / 108 |
| No signals | 6.9 | 47 / 63 |
| 6 ms allowed, and a 64th of the device's busy time | 6.3 | 10 / 34 |
| 3 ms, and a 64th | 6.1 | 10 / 30 |
| **3 ms, and a sixteenth** | 6.4 | 9 / 16 |
| That, and sending every 0.4 ms | 5.5 | 3.8 / 8.7 |

An earlier series allowed 0.3 ms, with a share 39 times as large and rounds of 0.2 ms. It reached a median of 2.5 ms at 4.7 Gbit/s, below that day's 5.4 of 0.8.0. So the aim of 2 ms for all traffic costs more than the whole gain in rate.
Short rounds were our own wrong guess: they seemed free, but the ingress got its acknowledgements in five times as many batches.

## A shorter queue

The round trip was still 10 ms. The share that holds 32 streams at their windows is fixed by TCP, so the wait at which it is reached is ours to choose: 1 ms is now allowed, and the scale is 100 ms where it was 400. The largest share stays 1 in 64.
TCP inside a plain tunnel is signalled too, if the inner packet's length fits exactly.

Three runs each on a crowded Zen 5, with [frames](frames.md):

| | Gbit/s | Round trip, median ms |
| --- | --- | --- |
| 0.10.0 | 7.3 (5.1-7.7) | 10.9 (10.8-22.8) |
| 3 ms and a scale of 400 | 7.9 (7.7-8.2) | 8.8 (6.4-9.5) |
| **1 ms and 100** | 8.8 (7.5-9.6) | 4.9 (4.1-7.5) |
| That, and only 2 ms excused as a burst for 500 ms after a queue has stood | 8.6 (6.7-8.8) | 5.1 (4.2-5.2) |
| That with 0.5 ms allowed and 1 ms excused | 8.4 (7.5-8.8) | 4.3 (4.3-5.9) |
| That with a quarter of the device's busy time | 8.1 (7.5-8.4) | 4.0 (3.8-4.3) |
| 1 ms and 2 ms excused, with rounds of 1 MB | 8.4 (7.4-8.6) | 4.4 (3.2-4.5) |

We had guessed that the 20 ms excused for a burst set the floor. Shortening them gained little there, and needs more state, so they stay.

On a quiet Zen 3, in Gbit/s and then median ms, over nine runs with no fibre and five with 20 ms:

| | 32 streams | Over fibre | Four streams over fibre |
| --- | --- | --- | --- |
| 0.10.0 | 5.4 (4.4-7.9), 11.0 | 4.4 (2.7-6.6), 30.3 | 5.5 (4.4-7.0), 25.3 |
| Frames, 3 ms and 400 | 6.8 (4.9-8.0), 10.0 | 6.0 (4.9-7.1), 26.7 | 6.6 (5.7-7.9), 23.2 |
| **Frames, 1 ms and 100** | 6.7 (3.6-8.3), 6.6 | 6.1 (4.0-6.4), 24.9 | 5.5 (5.2-6.8), 22.2 |
| That with 0.5 ms allowed and 2 ms excused | 6.6 (4.1-9.0), 5.3 | | |

So four long streams pay for the shorter queue with all that frames had gained them. The last row would halve the round trip, but has not been tried over fibre.

## Shorter rounds

The constants had not halved the round trip, since they were not its floor. The device's queue counts as standing only until it is next empty, and a round of 2 MiB empties it. So TCP keeps about two rounds waiting, whatever it is told.
On a quiet Zen 3, medians of 10 to 18 runs, in two series:

| | Gbit/s, median and mean | Round trip, ms |
| --- | --- | --- |
| 0.10.0 | 6.6, 6.6 | 9.4 |
| Rounds of 2 MiB | 7.0, 7.2 | 6.4 |
| That with 0.5 ms allowed and 2 ms excused | 7.1, 7.0 | 5.8 |
| Rounds of 1 MiB | 6.6, 7.0 | 4.7 |
| Both | 6.9, 6.9 | 4.6 |
| Rounds of 512 KiB | 6.2, 6.3 | 3.5 |
| 0.10.0, in the second series | 6.5, 6.5 | 10.4 |
| Rounds of 2 MiB | 7.5, 7.1 | 6.6 |
| **Rounds of 1 MiB if they read the device** | 6.9, 7.0 | 5.1 |

A hub keeps its longer rounds: at 512 KiB it carried about 5% less. Shorter rounds cost TCP, since 32 streams then have windows of hardly more than a frame.

| Second series | 0.10.0 | Now |
| --- | --- | --- |
| With segmentation off | 4.0 (3.3-4.9), 9.2 ms | 4.2 (3.5-5.0), 4.8 ms |
| Over 20 ms of fibre | 5.2 (3.1-6.4), 27.8 ms | 4.7 (2.7-6.9), 23.9 ms |
| Four streams over it | 5.8 (3.9-6.8), 24.2 ms | 5.8 (4.2-7.1), 21.9 ms |

So the queue is halved in each. Over fibre the means are 5.0 and 4.8, and with rounds of 2 MiB the first series had 4.9 for both. A loss of a few percent there is neither shown nor excluded.

## Voice

Voice has its own socket on a link, but shares the device's queue and waits for rounds. So while there is voice, an edge sends every 0.4 ms, and reads up to 128 frames ahead so that voice can pass them.

| Seven runs | Gbit/s | Voice, median / p99, ms |
| --- | --- | --- |
| Short rounds alone | 6.0 | 3.0 / 7.6 |
| With reading ahead | 5.5 | 1.6 / 2.7 |
| Both, begun only by the first packet of voice | 5.6 | 1.6 / 5.8 |

The last is what the router does. Its p99, of 1,500 echoes, was 3 to 10 ms, and 3 to 18 in a series that also held frames. We take that for a call's first packets, which meet the longer queue.
A queue of the device's own for voice would need an eBPF steering program, and so more privileges.
