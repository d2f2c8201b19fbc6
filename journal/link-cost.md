# What acknowledged links cost in packets per core

The aim was under 10% against 0.6.0. **It is missed: 21 to 27% on `imix`.** All figures are from a shared 32-core EPYC at a load of 30 to 520, where 0.6.0 alone
ranged from 2.7 to 6.1 Mpps a core. Only the instruction counts are free of that noise. They should be taken again on a quiet host.

## Instructions

`forward-core --rounds 200` under callgrind, counting only inside the forwarder, for each packet at each of eight routers. Valgrind has no AVX-512, so the tags
take 620 of them, far more than they really do. Every row after the first also has the new checks at the edge, which are about 50.

| | Instructions | |
| --- | --- | --- |
| 0.6.0 | 1,247 | |
| With the links | 1,460 | +17% |
| With the fallback, stamping in transit and counts for the balancer | 1,505 | +21% |
| Kept datagrams in a ring indexed by the counter's low bits, not a `boost::circular_buffer` | 1,488 | -17 |
| With the two changes below, and others' of that hour | 1,483 | |

## Real routers

Instructions were the wrong thing to look at. The first alternating runs lost 29 and 43% on `imix`, and `perf` put it in two functions that had hardly grown.
0.6.0 wrote a link's datagrams into the same 64 KiB again and again. Now a block is kept until it is acknowledged, and under saturation the acknowledgement waits in the router's own
full socket. So megabytes are in use, and by all signs the stores miss the second-level cache. That alone would be hidden by the store buffer, but `perf annotate` showed two copies of whole structs, just written in parts
(`KeptDatagram`, and the 14-byte `RecordHeader`), and such a load waits for every earlier store.

To take the host's noise out, samples are counted against those in the tag's routine, whose work did not change. Three runs each, but one for the second row.

| `imix`, against the tag | `receive` and `Bundler::open` | The whole thread |
| --- | --- | --- |
| 0.6.0 | 0.71 to 0.77 | 4.8 to 5.2 |
| With the links | 1.9 | |
| Both structs a field at a time | 1.27 to 1.39 | 6.9 to 7.4 |
| And the next datagram's room prefetched | 1.11 to 1.36 | 6.1 to 7.0 |

The prefetch's gain is within the noise; it was kept because two of three runs favoured it, both with and without the other change. Then, alternating, at a load of 65 to 85:

| | 0.6.0 | Now | Less by |
| --- | --- | --- | --- |
| `imix`, Mpps a core | 3.56, 2.74, 4.16 | 2.80, 2.16, 3.03 | 21, 21, 27% |
| `ingress` | 2.34, 3.00, 3.24 | 1.95, 1.74, 2.56 | 17, 42, 21% |
| `tcp`, Gbit/s | 2.46, 2.37, 3.27 | 2.03, 2.10, 1.74 | 17, 12, 47% |

These runs left out the benchmark's checks that every packet is stamped and in order. With them two runs stopped, though nothing was lost: a stall had costed a link out, and 0.05 to 0.07% left unstamped.

## What is left

About a third of the remaining difference is in those two functions, and a third in the kernel, with more scheduling. Not tried: building a burst in one hot block and moving it to the kept
ones by non-temporal stores after it has left; reading acknowledgements ahead of queued data, so that less is kept.
