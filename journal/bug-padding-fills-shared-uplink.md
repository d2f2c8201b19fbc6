# Padding took the room of another link on the same uplink

**Found by** an independent model-run test of routing: 49 to 351 packets were lost after 2 s, in 5 of 27 runs.

**Cause.** The padding of a [shrunken link](shrunken-links.md) competed as traffic does, so the way round learnt its share of the uplink as its rate.

**Fix** (rule B6). At the first sign that padding fills something, while another link may be full, it rests for 1.5 s and then rises for 2 s.

The two-ends model played 216 runs of two links on one fibre of 3 to 12 Mbit/s, with 2 to 80 ms of delay, 5 to 500 ms of queue, and traffic of 50 to 83%. Without padding they lose 122 packets.

| Padding | Packets lost |
| --- | --- |
| Never rests | over 800,000 |
| Rests once its link begins a trial | 213,000 |
| Rests at the first sign, and rises for 1 s, 2 s (chosen) or 3 s | 40,000, 31,000, 34,000 |
| The same, and the other link forgets its guess | 49,000 |
| Rests whether or not another link may be full, which would delay every return | 21,000 |

Six runs on real routers lost nothing with the fix, but nor did six without it.

**Tests.** `Padding.*`. **Cost.** Beside any full link, a mend can show up to 3.5 s later.
**Left.** 89 of the 216 runs still lose packets, mostly on an uplink that is nearly full, or with a long link or a queue of 5 ms: `Padding.StillCostsPacketsOnANearlyFullUplink`.

**Since 0.9.0** this is [done another way](leaving-a-link.md).
