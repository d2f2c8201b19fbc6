# Prefix deltas

**Problem.** Any change rebuilt the whole table on the planner's thread, ahead of path searches, and rebuilds were spaced
by the number of parts, which never fell. On four real routers with two million prefixes, one more took 2.8 to 3.9 s to become
usable after the reload had returned. The originator also walked all its parts twice, and began again at each reload.

All figures here are from a 32-core Zen 5 machine with a load average of 50 to 500. The same run could differ by half, so
lookups were compared in one process, old and new in alternate rounds, or in alternating runs.

## The table

| Option | Verdict |
| --- | --- |
| Rebuild faster | 0.3 to 0.9 s for two million. No constant factor reaches 100 ms, let alone 5,000 changes a second. |
| The old table, and a small one of recent changes | Not built. Every lookup reads two, and the rebuild returns every few thousand changes. |
| The old index cut into pages | Not built. At 0.4 µs a prefix, pages quick enough to rebuild are so many that their own index needs pages. A new default route still rewrites every range. |
| A trie whose versions share nodes | Chosen. One change takes 3 to 28 µs at any size. |

Workers drop tables when they please, and one that sleeps may keep an old table for hours. Freeing by generation would then pin
every node since, so nodes are counted. That is most of a change's cost: two copied branches, 256 counts each.

No claim is copied down to longer prefixes, so a default route is one change like any other. When no owner of the longest prefix can be
reached, the lookup is repeated for shorter ones.

What it took to get lookups back, with `prefix-table` (ns a packet, ingress / egress; the old table in brackets):

| Step | Result |
| --- | --- |
| Buckets of 12, scanned | 840 dense: 52 / 24 (34 / 17). 100,000 scattered: egress 180 (74). Two million scattered: 283 MB (135), as buckets of 15 burst into branches of single claims. |
| Buckets of 32, searched without branches; no prefetch from empty slots | 39 MB. 100,000 scattered: egress 25 (15). 840 dense: 29 / 21 (18 / 11), five dependent steps where a branch needs one. |
| Reading a slot's byte from memory, not by a 128-bit shift | 840 scattered: ingress 39 to 26 (20). |
| No batching under 2,000 claims | Seven short loops had mispredicted about once a packet. Within noise by itself. |
| Buckets of 16 | 840 dense is level, but 100,000 scattered has egress 124 to 159 (27 to 89). |
| 16 where the branch would have no children, else 32 | Kept. |

The result, old to new, in the less disturbed of two runs:

| Prefixes | Ingress | Egress | MB |
| --- | --- | --- | --- |
| 840 scattered | 28 to 28 | 20 to 16 | 0.06 to 0.04 |
| 840 dense | 24 to 24 | 14 to 13 | 0.04 to 0.03 |
| 100,000 scattered | 188 to 174 | 103 to 88 | 7.0 to 4.5 |
| 100,000 dense | 149 to 130 | 93 to 63 | 4.3 to 2.5 |
| 1,000,000 scattered | 343 to 259 | **230 to 424** | 72 to 23 |
| 1,000,000 dense | 288 to 301 | 188 to 207 | 43 to 25 |
| 2,000,000 scattered | 304 to 275 | **219 to 363** | 135 to 49 |
| 2,000,000 dense | 201 to 216 | 149 to 135 | 86 to 50 |

The other run had 840 prefixes 10% slower at the ingress. The two bold figures are not explained. Both tables miss the cache twice, and our guess is that
the processor overlaps more of the old, shorter lookups when nothing lies between them. In `forward-core --size 64`, where a packet's other work
does, the medians with a million were 257 to 222 ns at the ingress and 546 to 471 at the egress. With 840, four series gave
from 17% slower to 23% faster. Deliveries could use `find_all`, which overlaps misses on purpose.

## Applying changes

The control thread applies 128 parts at most every 4 ms, and routers take turns. Loading two million that way took this much CPU:

| Order of arrival | In all | Longest slice |
| --- | --- | --- |
| Sorted | 0.07 s | 0.3 ms |
| 420 routers' sorted parts in turn, as flooding brings them | 0.5 s | 6 ms |
| Random | 2.0 s (2.0 to 5.5 before children were prefetched) | 16 ms |

The last is worse than the old rebuild, since every slice copies every upper branch. It needs parts that long churn has shuffled, and a restart.
On real routers a restart into two million took 1.3 to 1.5 s, against 0.9 to 1.2.

## Originating

The originator maps each prefix to its part. That and the router's second trie, of its own prefixes, took a router that owns a million from 92 to 153 MiB;
one that only hears of two million went from 73 to 60. A reload is compared with the last set in slices, and one sweep ends before the next begins.
A router with a million now has one more usable two hops away 2 to 12 ms after the reload returns. Reading the file takes 1 s before that.

Withdrawing everything, as when the TUN device goes, would be 18,000 advertisements. It is a flag in part 0 instead.

## Retiring

Emptying the parts that the operator's router knows is not enough: beyond a partition there may be more, and newer. So the tombstone is part 0 alone,
far ahead, and every router that holds it empties whatever is older. All make the same bytes, so they agree. Each emptied part stays, at 18 bytes on the wire,
because a router that forgot one could be given the old copy again.
