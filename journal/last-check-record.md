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

## Results, on 9f930504

Two changes to the router came later, and are not in this record: e6e45a37 took out the rule for a starved neighbour, and 8b4a61b9 forgets a guessed pace. Runs 3, 9 and 10 starved a router with that rule still in.

**The five promises held in all ten runs.** Of 1.23 million packets through the relays, none was looped, duplicated, damaged or misdelivered.
None of the 607,581 that were due after recovery was lost. Spreading was judged 228 times, and 302 restarts at a neighbour.

| Run | Besides bundles, lanes and pairs' counts | Changes | Packets due | Result |
| --- | --- | --- | --- | --- |
| 1 | sFlow; cuts, partitions, crashes, stops, pauses, drains | 49 | 85,100 | K72, by 1 packet. All 29 doctored copies were caught. |
| 2 | sFlow; planned restarts, stalls | 16 | 71,793 | Held. Six restarts lost none of 1,986 packets for those routers. |
| 3 | sFlow; starved routers, planned restarts, crashes | 50 | 67,067 | Held. Starved routers drained themselves within 0.76 s. |
| 4 | A ring, 20% upgraded; sFlow of every packet; changes of mode and workers | 33 | 59,903 | K72, by 1 packet in two rows |
| 5 | sFlow; loss, jitter, small datagrams, delay, restarts | 56 | 84,532 | K72, by 1 packet |
| 6 | sFlow; 40% on 0.10.0, upgraded and rolled back | 35 | 91,243 | Held |
| 7 | sFlow; classes, risk groups, standby links | 72 | 85,290 | K72, by 2 packets |
| 8 | Encryption, jumbo packets, tables, clocks near their wrap | 57 | 62,653 | Held, on the customers' side, which is all that it shows |
| 9 | Frames, sFlow, a backup circuit; restarts of ingress, transit and egress | 18 | 3.8 GB | Held |
| 10 | The same, with a legacy ingress and transit router | 14 | 2.8 GB | Held. `sent` was 1,980,950, exactly the kernel's count. |

In runs 9 and 10, six planned restarts, four cuts of a bundle's member, and two starvations lost no UDP packet. A crash lost 12 to 16, and a circuit's failure 1 to 7.
TCP's longest pause was 0.41 s. sFlow's totals were within 0.8% of the kernel's. In the other runs, 666,602 samples named a packet that their router really had.

## Finds

| Find | What became of it |
| --- | --- |
| After an ingress restarts, packets of its earlier run that reach the egress late are credited to the new one, and hide as many losses. It was so in 5 of 5,460 rows. | K72, with a strict expected failure |
| An egress that was rolled back to 0.10.0 was still sent pairs' notes for up to 4 s, and logged "a neighbour sent nonsense". Found in a trial run. | Mended: `Pairs.AnEgressThatIsRolledBackIsNotAskedAgain` failed before. Run 6 counted none. |
| In its first milliseconds a router refuses its own customers' packets at the access port as `foreign_source`, up to 12 here. So does 0.10.0. No device lost any. | K73. It has no test, and its cause was not traced. |
| A packet that a failed link hands back is sampled again, with the input 0x3FFFFFFF, and its first sample names a port that it never left by. | Intended. The guide now mentions the second sample. |
| Two false alarms can strand a packet. Found by the lab under stalls, not by this record. | [K71](bug-two-false-alarms-strand-a-packet.md) |

Silent failures were sometimes costed out late, without breaking recovery: up to 0.74 s in a partition, and 0.83 s after a crash. That was not traced.

## Where the judge was wrong

Six trial runs came first, on an earlier commit. They and the final runs showed these faults of the judge. Runs 1 and 7 were judged again from their records.

- It asked for pairs' counts sooner than the 10 s that they may be behind.
- It allowed a trail to name a bundle only if both ends were legacy. A stray packet's trail does so before an upgraded router too, which then marks it.
- It allowed a handed-back packet's sample only near a fault, and not where the record shows the packet sent twice (run 1). Its count of samples was too loose to catch a doctored copy, and was tightened after run 1.
- It pooled a pair's paths across false alarms, and so blamed eight pairs of run 7 for a third long path. Judged between the alarms, none has one.

The recorder is not part of this repository.
