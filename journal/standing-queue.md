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

## Voice

Voice has its own socket on a link, but shares the device's queue and waits for rounds. So while there is voice, an edge sends every 0.4 ms, and reads up to 128 frames ahead so that voice can pass them.

| Seven runs | Gbit/s | Voice, median / p99, ms |
| --- | --- | --- |
| Short rounds alone | 6.0 | 3.0 / 7.6 |
| With reading ahead | 5.5 | 1.6 / 2.7 |
| Both, begun only by the first packet of voice | 5.6 | 1.6 / 5.8 |

The last is what the router does. Its p99, of 1,500 echoes, was 3 to 10 ms, and 3 to 18 in a series that also held frames. We take that for a call's first packets, which meet the longer queue.
A queue of the device's own for voice would need an eBPF steering program, and so more privileges.
