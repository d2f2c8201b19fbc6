# The last check of 0.11.0: a record of what clients sent and got back

An independent model-run check, by one who wrote none of this release's router. It took the promises from the brief, [the promises](../docs/reference/promises.md), the guide
and the changelog, and the formats from the wire documents.

## Method

The recorder shares no code with the router or its two checkers. Real `plantaind` processes run in one network namespace, and every link passes through a relay that delays, cuts
and decodes it. Customers send numbered IPv4 and IPv6 packets in IMIX sizes and four classes, half of them by a 1/rank law over pairs and flows, and check every byte.
Faults come in waves, five a second, and those that still last stay through the quiet that follows. Restarts draw their disk and clock.
Each run has 14 routers with 1 to 4 workers, so lanes meet every other feature, and 2,500 to 4,500 packets a second. Two runs share four cores.

A relay cannot carry frames at their speed. So a second script joins five routers by veth pairs, with two bundles, TUN devices, `[capture]`, sFlow and a dual-homed customer.
Four kernel TCP connections carry 60 MB/s of checked bytes, beside 500 numbered UDP packets a second each way.

## What is promised, and how the record was checked

| Promise | Broken if the record shows |
| --- | --- |
| 1. No revisit | a packet sent to a router in its trail, accepted or delivered twice, or a trail that differs from the links that it crossed |
| 2. The exact path | an unmarked stray, a wrong hash, a rewritten ID or mark, or a marked hop on no recent shortest path |
| 3. Recovery | from 2 s after a change, a destination under 99.9%, or data on a failed link |
| 4. Spreading | from 5 s, 64 flows on no two disjoint paths, where its own search finds a carriable pair |
| 5. Restarts | an advertisement before or older than the neighbour's summary, or the newest missing after 2 s |
| Intact, at the right owner | damage, misdelivery, or a farther owner when stable |
| Routes, drains, standby links, classes, risk groups | when stable, a path that their rules forbid, or a false advertisement |
| Links | a datagram over the MTU, a repair that differs or is the 17th, a mended link not clean in 3.5 s, plain text on an encrypted link |
| Bundles | as 1 to 3, with each member a link of its own, and a trail that names a member only inside a legacy stretch |
| A planned restart loses nothing | a lost packet, with no other fault near. What the router's own access port was sent is excepted, but not what its device was. |
| Pairs' counts | `sent` other than the record's, or more lost or delivered than were |
| sFlow | a sample of a packet that the router never had, a wrong size or port, a whole frame, or a count over five standard deviations out |
| Self-drain | as 3, for traffic that has a way round a router that runs for 30 ms in each 150 |
| Frames | wrong or missing bytes of TCP, a pause of over 3.2 s, or counts that differ from the sending kernel's |
| A backup circuit | loss for over 2 s after the first circuit loses carrier |
| Beside 0.10.0 | any of these, while routers are upgraded and rolled back |

**Not in this record:** BGP borders and their backup circuits, stock routers, NAT, key rolls, full links and balancing, operators' other commands, and any network of over 14 routers.
The end-to-end tests and the lab's scenarios cover those. `tests/wire` judges key rolls and full links from a capture.
