# Repair or only detect, and in order or at once

A link knows what it lost. It could just cost itself out and leave the rest to TCP; it could repair and deliver at once, which reorders;
or it could repair and hold what came later, which makes every flow wait. All three were built (`experiments/repair-order/`).

Two lab routers, one 100 Mbit/s link whose rate they were not told, the same random loss both ways. First one CUBIC flow for 8 s; then
1,000 pings beside 20 Mbit/s of UDP. Each cell has both of two runs. Nine ran at a time on a host with a load of 70 to 150 on 32 cores,
so a few milliseconds of each tail are the host's. About 88 Mbit/s is the most that the link carries.

| One way | Loss | TCP, Mbit/s: detect | at once | in order | Pings lost: detect | Ping p99, ms: detect | at once | in order |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 ms | 0.1% | 77, 77 | 87, 86 | 86, 86 | 0.2%, 0.2% | 5, 8 | 7, 7 | 8, 9 |
| 1 ms | 1% | 26, 27 | 85, 85 | 86, 84 | 2.7%, 1.8% | 6, 8 | 15, 10 | 15, 14 |
| 1 ms | 5% | 1.4, 1.8 | 14, 15 | 79, 82 | 9.4%, 10.5% | 6, 7 | 18, 20 | 20, 21 |
| 20 ms | 0.1% | 11, 11 | 86, 65 | 70, 78 | 0.1%, 0.5% | 45, 46 | 45, 45 | 81, 82 |
| 20 ms | 1% | 2.0, 2.0 | 19, 15 | 73, 69 | 1.7%, 1.7% | 59, 62 | 89, 91 | 100, 91 |
| 20 ms | 5% | 0.6, 0.6 | 5.1, 6.6 | 44, 36 | 9.0%, 10.6% | 45, 46 | 129, 109 | 161, 172 |

Neither way of repairing lost a ping. In order, the delay reaches far more packets: on the long link p90 was 81 ms against 42 at 1% loss,
and the median 82 ms against 41 at 5%.

**Repair wins outright.** It gave TCP 1.1 to 11 times the throughput, and detection alone cannot keep 99.9% where a lossy link is the only way.

**Order is a real trade, and delivering at once was kept.** The guess was that Linux's TCP, which learns to tolerate reordering, would not
care. That holds at 0.1%, and at 1% on the short link. Beyond that it is wrong: order gives one flow 4 to 8 times the throughput. But those are
losses at which a link is costed out, and carries traffic only as the last resort. At the losses that stay in use, order gains TCP nothing and
nearly doubles everybody's p99 on a long link. It also holds packets that have been acknowledged: a crash loses them, and a cut strands them
behind a gap that never closes, which adds to the outage that matters most.

Not tried: holding in order only while a link is graded lossy, with a timer. By this table it would have the better of both columns for TCP.
