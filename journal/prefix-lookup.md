# Prefix lookup

This is the table of 0.6.0. [prefix-deltas.md](prefix-deltas.md) says what replaced it, and why.

**Problem.** Most routers in the lab hold 840 prefixes and have about 3 MiB to live in; some must hold 100,000 or
a million, IPv4 and IPv6. A direct table for IPv4 (32 MB or more) fails the first need, and a binary search or a
bit trie the second.

**Structure.** Prefixes are flattened into disjoint ranges. Each level of the index divides the span that its ranges
really cover into one or two buckets a range, and a bucket with more than three ranges gets a level of its own. A
range points to a chain of claims (the owners of its longest prefix, then of each shorter one), so reachability is
decided at lookup and a topology change never rebuilds the table. A test checks it against a linear search.

| prefixes, half IPv6 (shared machine) | 840 | 100,000 | 1,000,000 |
| --- | --- | --- | --- |
| scattered /24 and /48 | 0.3 ms, 60 KB | 37 ms, 6.6 MB | 400 ms, 66 MB |
| host routes in one block, under a default route | 0.2 ms, 95 KB | 29 ms, 11 MB | 431 ms, 108 MB |
| host routes crowding towards zero at every scale | 0.3 ms, 86 KB | 36 ms, 8 MB | 400 ms, 74 MB |

**A wrong guess.** Three memory reads a lookup looked fast enough. `forward-core` said otherwise: the ingress took
140 ns a packet with 840 prefixes and 700 to 840 ns with 100,000. There were two lookups a packet, source and
destination, each a chain of cache misses behind an unpredictable branch, so none overlapped.

- The source check does not need the large table. At build time the ranges are reduced to "may send from, may
  deliver to, neither" for this router, which is as small as its own prefixes.
- Destinations go down the index 32 at a time, a level for all before the next, with no branch on what was read.

Together: 275 to 330 ns on the same shared machine, and no slower for small tables.

**Left.** The egress checks that it still owns a destination, one packet at a time. For a router that itself owns
87,000 scattered prefixes, hit evenly, that is about 520 ns a packet against 110. Batching it needs deliveries to be
held across datagrams. Dropping the check would hand packets to the wrong customers while a prefix moves.
