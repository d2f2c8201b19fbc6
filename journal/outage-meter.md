# A meter whose p99 can be read

## The problem

The main number is the p99 of the time for which a change makes packets lost or late. With 420 real routers, a change of cost that lost nothing read 640 to 700 ms at p99, and a link's repair up to 2.7 s. There were three causes:

- Late packets under 100 ms apart formed one run. A busy host makes 0.2 to 0.5% of packets late at any time, so a few strays covered seconds.
- A path with under a second's traffic was judged by its pair's median wait. Workers that forward in rounds give each path its own, and one sound path waited 15 ms longer, so all its packets were late.
- Nothing showed how much of a figure was the host's.

The scenarios also repaired cuts after 0.5 s. Packets whose default route led back into their trail waited on the cut link, and the repair delivered them.

## Definitions that were tried

A prototype judged dumps of the same runs on a noisy host of 24 cores. Each step includes those before it. Cells are ms, median / p99.

| | Events | 0.10.0's runs | Count of packets (RFC 6412) | Each path's own delay | Window |
| --- | --- | --- | --- | --- | --- |
| Cut | 107 | 24 / 319 | 19 / 370 | 15 / 37 | 14 / 37 |
| Cost | 48 | 1 / 651 | 5 / 596 | 3 / 44 | 1 / 12 |
| Sham | 709 | 3 / 573 | 2 / 227 | 2 / 227 | 0 / 147 |

Counting alone did not help. The path's own delay did most. *Window* leaves out packets under 50 ms late unless they come within 100 ms of the event or continue its harm. It can miss mild lateness that starts later, which then counts in `late_without_event`.

The checker departs from that prototype in four ways, each because a planted outage could hide:

| The prototype | What it would hide | Now |
| --- | --- | --- |
| Counts packets over the pair's rate | 100 ms of half of the flows reads 50, which can be less than the time for lost packets alone. | The time that the harmed paths' spells cover. The count stays as `disruption_ms_by_count`. |
| Takes a briefly used path's median | Packets held 20 ms for 400 of its 500 ms read as 0. | The lesser of that and the median of its last quarter |
| Blames the latest event | A stall or a harmless change within an outage takes the rest of it. | A spell counts for each change that it began or met. |
| Has no scripted stalls | A stall beside a cut would be added to it. | Each hop's wait within a stall is the stall's. |

**Wrong guess.** We first let a packet that only a stall had made late end a cut's spell. A mild outage of 500 ms with a stall in it then read 239. Now only a packet that is in time ends a spell.

Shams are not drawn: each link has one every 2 s, so the figure needs no seed and each is blamed for as long as a real event. Unlike a cut, a sham does not drive its flows away, so it is exposed for longer, as a change of cost is.

## Both meters on the same runs

Twelve runs of 0.10.0's routers, in the two sets of [the benchmarks](../docs/reference/benchmarks.md#outages), were each saved and judged by both checkers. Cells are ms, median / p99, for the first set and then the second.

| | Events in a set | 0.10.0's meter | This one | By count |
| --- | --- | --- | --- | --- |
| Cut | 102 | 12 / 207; 11 / 199 | 10 / 40; 11 / 34 | 10 / 40; 10 / 34 |
| Told failure | 97 | 1 / 306; 0 / 224 | 1 / 57; 0 / 19 | 1 / 35; 0 / 19 |
| Cost | 201 | 1 / 643; 0 / 698 | 0 / 23; 0 / 8 | 0 / 16; 0 / 6 |
| Repair | 197 | 3 / 1,110; 2 / 634 | 0 / 15; 0 / 6 | 0 / 15; 0 / 6 |
| Crash | 30 | 226 / 1,262; 198 / 571 | 134 / 483; 128 / 510 | 118 / 483; 110 / 510 |
| Restart | 56 | 224 / 7,901; 250 / 2,842 | 29 / 194; 34 / 278 | 30 / 193; 29 / 282 |
| Late with no event in the links' runs, thousands | | 63; 41 | 67; 42 | |

No router got faster: the figures fall because the noise is gone. It was not moved out of sight, since packets that are late with no event rose by only 4 to 6%. With cuts of over 2.2 s, 18 and 19% of them lost a packet.

## An independent check

A model-run check planted outages of its own, and found three kinds that hid. Cells are the cut's reading of 500 ms.

| Planted | Read | Now | Cause |
| --- | --- | --- | --- |
| Loss on the new path, from 700 ms after the cut | None of it | True | The cut link was on none of the flow's paths by then. A path that a flow has left now counts for a while. |
| The link returns halfway | 248 | True | Only each link's last change shared a spell. |
| Packets are 300 ms late for half of a detour's second | 0 | True | Their delay was the path's median. An outage may last 2 s, so a median needs 4 s. |

Each was then judged alone on the same six runs of 420 routers, with 30 crashes and 30 stops. That host was very noisy, which shows each one's cost at its worst. Cells are medians in ms.

| | Crash | Stop | Late with no event, thousands |
| --- | --- | --- | --- |
| Before | 329 | 70 | 2,351 |
| Spells shared | 329 | 70 | 2,350 |
| A median needs 4 s | 502 | 199 | 2,496 |
| A path that was left counts for 2 s | 654 | 297 | 2,277 |
| All three | 742 | 384 | 2,398 |
| All, but for lateness that path counts until the next change anywhere | 541 | 296 | 2,486 |
| All, but for lateness it counts for 100 ms: chosen | 502 | 293 | 2,491 |

On a quiet host only "all three" was judged. It took 104 cuts from 13 / 38 to 13 / 46, and left the medians of the other changes of links at 0. But crashes went from 140 to 261, and planned stops from 2 to 94.
Up to seven routers were out at once, so we take it that each was blamed for the CPU that the others took. Hence the 100 ms. The tables further up are from before these changes.

## What it cannot see

A hold of up to 10 ms is no lateness, so a link that holds everything for 50 ms reads 40, which is the time for which packets were late. Lateness that begins over 100 ms after the flows have moved counts only in `late_without_event`. An outage of one flow among others on its path reads only its packets' count, unless they are lost. `bench/peers` keeps its own older meter, and its faults of 1 s.

**Tests.** `PlantedOutage` plants 5 to 500 ms of lost, slightly late and very late packets, alone and beside stalls and other changes. `Meter` has the window's edges and the shams.
