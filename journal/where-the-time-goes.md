# Where the time goes

The main job at full size: `scenarios/peak-50.toml`, with 420 real routers, half upgraded, 2 million flows, 540,000 packets a second and 102 changes in 20 s. One quiet virtual host of 32 AMD EPYC threads; its hypervisor took under 0.1%.

`sudo bench/outage/where_time_goes.py` made three runs of `be8ce6a3`, which is 0.11.0 but for [one rule](last-outages.md), alternating with 0.10.0. Every promise held. 259 to 374 of 18.9 million packets were lost, against 405 to 877.
Cells are ms: the median of the three, and their range.

## The table

| Phase | Half, or typical | 90% | Last, or slowest 1% | 0.10.0 | Limit | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| **Cold start:** launched | 389 (199-425) | 814 (479-978) | 975 (627-1,170) | 397 / 795 / 930 | | One thread launches them in turn, and competes with those that run. |
| Has sent its last advertisement | 621 (382-668) | 993 (690-1,177) | 2,826 (2,681-3,035) | 618 / 979 / 1,112 | | A few advertise again 2 s later. Not traced; it fits the end of an accusation (L16). |
| Has every router's last | 3,357 (3,354-3,754) | 3,656 | 3,853 (3,755-4,253) | 1,123 / 1,127 / 1,129 | 24 / 25 / 25 | Waiting for those few. Routes do not wait: in other runs all were there after 1.6 to 2.2 s. |
| All paths are planned | | | 2,636 (2,345-2,759) | 2,592 | | Not traced by router |
| **Detection:** silent cut | 16 (15-23) | 22 (22-50) | 37 (23-98) | 17 / 25 / 30 | 0.02 / 1 / 3 | A wait for proof, not for fibre: most cut links are under 0.1 ms long. |
| Told failure | 0.19 | 0.28 | 0.47 (0.26-0.54) | 0.2 / 0.29 / 0.41 | 0 | |
| Cost | 2.2 | 3.4 | 4.7 (4.0-5.1) | 2.3 / 3.6 / 4.8 | 0 | The lab changes a cost by a reload. |
| Repair | 8.3 | 58 (45-82) | 79 (56-104) | 7 / 39 / 62 | 0.06 / 3 / 8 | Not traced |
| **Flooding:** cut | 10 | 78 (78-84) | 115 (110-119) | 9.2 / 81 / 114 | 4.5 / 8.0 / 8.9 | Always a stub, which by rule F6 is not woken, and reads the news at its next beat of 100 ms. |
| Told failure | 9.6 | 80 | 110 (109-116) | 8.9 / 79 / 111 | 4.3 / 7.9 / 8.7 | The same |
| Cost | 29 (27-31) | 90 | 140 (131-179) | 32 / 92 / 160 | 4.2 / 7.4 / 9.0 | The same |
| Repair | 23 (22-25) | 94 | 164 (153-171) | 23 / 94 / 175 | 4.4 / 7.9 / 8.7 | The same |
| Any change, to routers with over two links | 7.2 | 11 | 13 | 6.9 / 11 / 13 | about 9 for the last | |
| **Install:** news to new routes | 0.13 | 0.68 | 1.9 (1.8-2.1) | 0.12 / 0.45 / 1.4 | | Not traced |
| **A packet's journey** | 16 | 28 (26-28) | 40 (37-57) | 17 / 31 / 44 | 5.0 / 8.3 / 11 | More hops, 9.6 against 6.5, and longer waits at each, 4.6 ms against 1.9. |
| **Lost or late** for a cut, of 8 | 16 (10-34) | | 34 (34-93) | 16 / 27 | 0 | |

Rows of flooding and cold start are over routers. Those of flooding run from the first advertisement, and are for the median change. The other rows are over single events or packets; with 14 to 36 events of a kind, their slowest 1% is about the worst.
The causes that name the launcher, the proof, the reload and rule F6 come from the code. The traces show the waits that they explain.

**How the limits were counted.** They are what light needs in the map's fibres, with CPU taken as free. A start needs three messages over the longest link, and then the way to the farthest router. A cut shows when its last packet has crossed, and a repair needs three crossings.
News needs the quickest way from the link's nearer end, and a packet the fibre of the path that it took. A cut need cost nothing, if packets went both ways.
By CPU, the 28 core-seconds until all paths are planned would take 0.9 s of 32 cores. The 4.04 million visits of packets a second would take 1.9 cores at the 2.13 million that one core forwards in bulk, and take 17.

## What the cores did

In per cent of all 32, from `perf`'s samples at 199 Hz, sorted by the kernel's stack. The lab is its generators and sinks.

| | Computing | Sending | Receiving | Disk | Going to sleep and waking | Other kernel | The lab | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start, up to 90%, with the wait for late advertisements | 16 | 2.8 | 0.7 | 0.8 | 1.5 | 3.1 | 1.3 | 73 |
| Flooding, up to 90% | 35 | 14 | 5.4 | 0.2 | 5.0 | 1.8 | 6.8 | 32 |
| All 20 s of changes | 32 | 13 | 5.2 | 0.3 | 4.4 | 1.7 | 6.9 | 36 |

No core waited for a disk. The threads, from `/proc`'s `schedstat`:

| | Start: s running; s queued for a core | Changes: cores | Running | Queued | Asleep | Turns a second | Queued for each, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Workers | 2.4; 39 | 16.9 | 4.0% | 6.8% | 89% | 209 | 0.33 |
| The ten busiest | | 1.6 | 16% | 5.7% | 78% | 356 | 0.16 |
| Control | 24; 123 | 1.5 | 0.37% | 0.51% | 99.1% | 24 | 0.21 |
| Planners | 1.3; 5.3 | 0.0 | 0.01% | 0.01% | 100% | 1 | 0.22 |

## What stands in the way of more speed

- **Packets mostly wait for a clock.** Of a hop's 1.9 ms, 0.3 is the queue for a core. The rest is the pause between a worker's rounds, while a third of the host is idle. A journey takes 3.2 times its limit. A worker's turn is dear, about 190 µs for 46 visits, and only cheaper ones could come more often.
- **A cut's cost is its detection,** 16 ms against under 1. A proof takes several hops of that clock, and a stall looks like a cut until it comes. [Trusting a missed echo](overdue-answers.md) was quicker for crashes, and took short stalls for deaths.
- **The tail is storms of false alarms.** These runs had 13 to 44, and 0.10.0's 5 to 25. With 44, a harmless repair read 2 s. What sets one off on a calm host was not traced, and comes first.
- **Flooding to the routers that carry transit** is within 1.5 times its limit, and the install is negligible. The stubs' long tail is chosen: waking them would cost CPU, and they have no other way to take.
- **The start is busy, and paced by the launcher.** Control threads do 24 of its 28 core-seconds, and queue five times as long as they run.
- **A router's failure is the hard case,** and this job has none. [It takes](../docs/reference/benchmarks.md#outages) five times a link's CPU.

**Limits of the method.** A router traces the end of a turn only every 250 ms, so the install is a sample of about 10,000 in each run, and leaves out the planner's new paths. Journeys are one packet in 256. `perf` and the traces take CPU themselves, and all routers share one host.
