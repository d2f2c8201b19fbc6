# Where the time goes

The main job at full size: `scenarios/peak-50.toml`, with 420 real routers, half upgraded, 2 million flows, 540,000 packets a second and 102 changes in 20 s. One quiet virtual host of 32 AMD EPYC threads; its hypervisor took 0.3% or less.

`sudo bench/outage/where_time_goes.py` made six runs, alternating between the routers of 0.10.0 (`0e9c1ae3`) and of `306a29f3`, which have the same source in other folders. Every promise held, and 389 to 496 of 18.9 million packets were lost.
Cells are ms: the median of the six, and their range.

## The table

| Phase | Half, or typical | 90% | Last, or slowest 1% | Limit | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| **Cold start:** launched | 394 (222-405) | 846 (475-997) | 1,011 (538-1,144) | | One thread launches them in turn, and competes with those that run. |
| Has every router's links | 1,193 (928-1,301) | 1,198 | 1,201 (936-1,309) | 24 / 25 / 25 | Waiting for others: all finish within 9 ms, 14 to 26 ms after the last link is up. |
| All paths are planned | | | 2,624 (2,364-2,766) | | Not traced by router |
| **Detection:** silent cut | 19 (17-19) | 23 (21-25) | 29 (26-37) | 0.02 / 1 / 3 | A wait for proof, not for fibre: most cut links are under 0.1 ms long. |
| Told failure | 0.2 | 0.3 | 0.55 (0.3-0.7) | 0 | |
| Cost | 2.4 | 3.3 | 4.9 (3.3-8.2) | 0 | The lab changes a cost by a reload. |
| Repair | 8.1 | 47 (43-60) | 81 (72-113) | 0.06 / 3 / 8 | Not traced |
| **Flooding:** cut | 9.5 (8.9-9.6) | 81 (79-85) | 115 (111-121) | 4.5 / 8.0 / 8.9 | Always a stub, which by rule F6 is not woken, and reads the news at its next beat of 100 ms. |
| Told failure | 9.0 | 80 | 111 (110-115) | 4.3 / 7.9 / 8.7 | The same |
| Cost | 31 (28-34) | 92 | 164 (139-176) | 4.2 / 7.4 / 9.0 | The same |
| Repair | 26 (21-31) | 96 | 177 (165-190) | 4.4 / 7.9 / 8.7 | The same |
| Any change, to routers with over two links | 7.2 | 11 | 13 (13-14) | about 9 for the last | |
| **Install:** news to new routes | 0.12 | 0.48 | 1.5 (1.3-1.5) | | Not traced |
| **A packet's journey** | 17 (17-18) | 31 | 43 (43-45) | 5.0 / 8.7 / 11 | More hops, 12 against 6.6, and longer waits at each, 3.4 ms against 2.0. |
| **Lost or late** for a cut, of 8 | 16 (15-18) | | 28 (25-31) | 0 | |

Rows of flooding and cold start are over routers. Those of flooding run from the first advertisement, and are for the median change. The other rows are over single events or packets; with 14 to 36 events of a kind, their slowest 1% is about the worst.
The causes that name the launcher, the proof, the reload and rule F6 come from the code. The traces show the waits that they explain.

**How the limits were counted.** They are what light needs in the map's fibres, with CPU taken as free. A start needs three messages over the longest link, and then the way to the farthest router. A cut shows when its last packet has crossed, and a repair needs three crossings.
News needs the quickest way from the link's nearer end, and a packet the fibre of the path that it took. A cut need cost nothing, if packets went both ways.
By CPU, the 28 core-seconds until all paths are planned would take 0.9 s of 32 cores. The 4.07 million visits of packets a second would take 1.9 cores at the 2.13 million that one core forwards in bulk, and take 17.

## What the cores did

In per cent of all 32, from `perf`'s samples at 199 Hz, sorted by the kernel's stack. The lab is its generators and sinks.

| | Computing | Sending | Receiving | Disk | Going to sleep and waking | Other kernel | The lab | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start, up to 90% | 42 | 7.9 | 1.7 | 2.4 | 3.9 | 9.2 | 3.1 | 31 |
| Flooding, up to 90% | 33 | 14 | 5.5 | 0.3 | 5.8 | 1.8 | 7.6 | 31 |
| All 20 s of changes | 31 | 13 | 5.3 | 0.3 | 5.2 | 1.7 | 7.6 | 35 |

No core waited for a disk. The threads, from `/proc`'s `schedstat`:

| | Start: s running; s queued for a core | Changes: cores | Running | Queued | Asleep | Turns a second | Queued for each, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Workers | 2.2; 36 | 17.3 | 4.1% | 8.2% | 88% | 252 | 0.32 |
| The ten busiest | | 1.4 to 1.8 | 14 to 18% | 8 to 12% | about 74% | 305 to 843 | 0.14 to 0.29 |
| Control | 25; 123 | 1.4 | 0.33% | 0.17% | 99.5% | 21 | 0.08 |
| Planners | 1.3; 7.3 | 0.0 | 0.01% | 0.02% | 100% | 1 | 0.26 |

## What follows

- **Packets mostly wait for a clock.** Of a hop's 2.0 ms, 0.3 is the queue for a core. The rest fits half of the 4.4 ms between a worker's rounds, while a third of the host is idle. A journey takes 3.4 times its limit. A worker's turn on a core is dear, about 160 µs for 39 visits, and cheaper ones could come more often.
- **A cut's cost is its detection,** 19 ms against under 1. Flooding to the routers that carry transit is within 1.5 times its limit, and the install is negligible.
- **Flooding's long tail is chosen.** Of the last router's 125 ms of waiting, 120 are at one hop. Waking the stubs would cost CPU, and they have no other way to take.
- **The start is busy, and paced by the launcher.** Control threads do 25 of its 28 core-seconds, and queue five times as long as they run.
- **The slowest 1% of packets are not those near a change:** 21 to 29% of them are, as are 25% of all.
- **A router's failure is the hard case,** and this job has none. [It takes](../docs/reference/benchmarks.md#outages) nine times a link's CPU, and delays packets all over the host.

**Not explained.** The ten busiest workers made about 305 turns a second in each run of `0e9c1ae3`, and 589 to 843 in each of `306a29f3`. Shams read 8, 202 and 122 ms at p99 in the first, and 12, 8 and 8 in the second. The first always ran first. So a difference of that size between two builds shows nothing about their source.

**Limits of the method.** A router traces the end of a turn only every 250 ms, so the install is a sample of about 10,000 in each run, and leaves out the planner's new paths. Journeys are one packet in 256. `perf` and the traces take CPU themselves, and all routers share one host.
