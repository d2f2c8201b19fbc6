# Making rule P3 cheap

## The problem

Remembering every delivered packet took the egress from 181 to 742 ns a packet in `forward-core`, and 30% of a real egress under TCP. A profile put nearly all of that on the first load of a bucket.
Each look-up waited for two cache lines in every table that was recent, and several always were: a table that had just taken over seemed sparse, so the next tick stepped back down to the full one.

## What was tried

Prints, 40-bit keys, TTLs and lifetimes are unchanged, and so are their tests. The figures are ns a packet at the egress on a shared Xeon whose speed drifted twofold. So each is also given over the same run's seventh router, which is in transit. They are single runs, a datagram at a time.

| Step | Egress | Over transit |
| --- | --- | --- |
| 0.8.0, in five runs | 692 to 2,162 | 4.2 to 6.7 |
| Buckets of one cache line that spill into the next, huge pages, one print for a packet, and a prefetch when each packet arrives | 355, 936 | 2.0, 2.9 |
| A batch's prefetches in one loop, and its prefixes looked up together | 490, 533 | 2.6 |
| The same, with the prefetches really there | 460 | 2.1 |
| A table that fills quickly is followed by one that fits the rate, not by the next size | 439, 598 | 1.8, 2.1 |
| Small tables give way at 40% full, and IP versions are told apart without a branch | 308 | 1.7 |
| The same, given bursts of 44 datagrams, as a worker now passes them | 453 | 1.6 |

On a quiet Zen 3, seven alternating runs gave 323 against 755, or 2.3 times where 2.5 was wanted. Before the last two steps, a datagram at a time, it was 341 against 708.
The floor there is the 181 of an egress that remembers nothing, so the aim of four times would leave rule P3 8 ns.

## Wrong guesses

- **That a prefetch is free.** 94% of the printing function's time was on its `prefetcht0` instructions. We take that for page walks, which are nested in a virtual machine. Only back to back can they overlap.
- **That the compiler would keep it.** GCC 12 removed a loop that held nothing but prefetches. The second step seemed a loss until the disassembly showed none.

## Given up on paper

| Option | Why not |
| --- | --- |
| Append to a log, and index it only when a packet's TTL is below its address pair's highest | Free in a benchmark, where all TTLs are equal. With a carrier's mix of TTLs and millions of pairs, nearly all would be indexed anyway. |
| Move entries to the new table, so that only one is ever searched | The place would have to come from the 40 stored bits. About one fresh packet in a million would then match an old one. |
| Keep a TCP flow's neighbouring segments in one page | Saves page walks for TCP alone, which are under 2% of the egress now, and a sender of tiny segments could crowd a page. |
| One table for each worker | A packet may come back to any worker, so each look-up would search all. |

A border with `follow_table` no longer asks whether it would admit a delivered packet's source. It assumes so, which costs its ingress a prefetched look-up in place of a search of a million routes at its egress.
