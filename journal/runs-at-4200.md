# Runs of 0.11.0 at 4,200 routers

## The questions

One machine cannot start 4,200 real routers, and namespaces share one kernel, one clock and one power supply.

1. Does the one-command run work on real machines that lose power, freeze, come back empty and are partitioned, and what load can one of them carry?
   Twelve machines of eight cores answer that: 420 routers give each the same 35 routers, and the same 50 changes a second, as the full run.
2. Do 4,200 routers, 20 million flows and 50 changes a second hold all five promises at a million packets a second or more, twice in a row with one build, through those faults?
   By `lab place`, `scenarios/hosts/x10-host-faults.toml` half fills 120 machines of eight cores, and generators, tunnels and stolen time take most of the rest.
3. Which floods keep the machines full once the changes have ended, and does spacing them end that? The cost is the routers times the reporters, so no smaller network shows it. Runs of 28 s on the same 120 machines.
4. Why do workers fall silent for most of a second when traffic begins? 420 routers on such machines do not. One run of 12 s with every machine profiled.
5. With the table of descriptors enlarged and the reports spaced, what else breaks when machines fail, and can a machine carry the full rate? 160 machines, since 30 of the 120 were still full at times.
6. With starved routers draining themselves too, does a run hold, and then a second?
7. The same, once only a router that stands still drains itself, and with three PoPs starved on purpose.
8. Do the scripts for the next runs cut power, freeze and partition on time? Six machines of two cores and twelve routers answer that, for a hundredth of what a mistake at full size costs.
9. Does the router without echoes hold, once the hubs have room? `mbit=600` in the list of hosts makes `lab place` give the fullest hubs' machines 2 cores of work and not 3.3. The same 160 machines.
10. Why does traffic stay on a PoP that is starved on purpose, and what moves it? Do 1,260 routers hold on this build, and how far does `x24-simulated.toml` get in 64 GB? One machine of 32 cores, since ours was busy.
11. With senders leaving a starved hub, do two runs hold on machines that are not starved from the start? In run 9 the hypervisor took half of some machines before any traffic. So we start 210, load each lightly for 6 s, and keep the 160 calmest, with the hubs on the best.
12. What do `hosts/x3-lighter.toml` and `starved.toml` give on that build? One machine of 32 cores.

## Every run

The machines are virtual, with eight cores each, joined by tunnels in user space at an MTU of 9,000. Their speeds differ up to twofold, and each row but the fourth had new ones.
Half of the routers are upgraded, at default settings, and built without invariants. All ran by one command on each host.
Run 1 offered 290,000 packets a second and the others 1.2 million, probes and sweep included.

In a *whole* run, 30 s of 50 changes a second come first. Then a machine loses power and returns, one freezes for 5 s, five are partitioned off for 8 s (two in run 1), and one loses power and returns with an empty disk.

| | Routers, machines | Seconds | Build | Lost between connected routers | Routers' cores | Hosts that the hypervisor starved | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 420, 12 | 100, whole | 3c040a38 | 27,789 | 28 | 0 | None broken; one packet's route was **not judged** |
| 2 | 4,200, 120 | 100, whole | The same | Over 2 million, by the routers' logs | 557 | 3 | **Not judged:** the checker did not finish |
| 3 | 4,200, 120 | 28 | The same, with traces in memory from here on | 425,034 | 447 | 4 | **Recovery broke** for 2,196 of 8,344 |
| 4 | The same machines | 28 | [Reports of loss spaced](bug-loss-reports-feed-themselves.md) | 280,997, nearly all in the first 2 s | 343 | 5 | **Recovery broke** for 488 of 8,568 |
| 5 | 4,200, 120 | 12 | The same | | | | Only profiled |
| 6 | 4,200, 160 | 100, whole | And [descriptors reserved](bug-worker-waits-for-the-descriptor-table.md) | 271,489 | 350 | 8 | **Recovery broke** for 1,252 of 58,767 |
| 7 | 4,200, 160 | 100, whole | And [a first self-drain](self-drain.md) | 609,561 | 390 | 7 | **Recovery broke** for 2,660 of 50,620, and **spreading** for 7 of 42; one route not judged |
| 8 | 4,200, 160 | 104, whole, and three PoPs starved | All of this release's work so far, with invariants | 515,046, of which 178,447 at starved ends | 357 | 11 | **Recovery broke** for 8 of 37,314 |

| The worst watched pair's loss, ms | A machine loses power | It freezes | It wakes | The partition | It heals |
| --- | --- | --- | --- | --- | --- |
| Run 6 | 220 | 31 | 221 | 1,153 | 603 |
| Run 7 | 64 | 27 | 244 | 2,179 | 346 |
| Run 8 | 36 | 143 | 422 | 1,600 | 833 |

4,200 routers have their routes about 2 s after a cold start, and their paths after 3 to 5 s. The largest takes 36 to 45 MiB.

**Run 6** broke in 2 of its 16 quiet windows. Most of those packets were not traced, so the cause is inferred. In both, hubs on one machine ran for a tenth of the time and waited for a core for the rest, while the hypervisor took 35 to 55% of it.
The second came 3 s after the freeze, when all upgraded routers search for paths at once, and the machine was not starved by the lab's measure. One of its hubs had paced a sound link and queued 750 ms.
That is not mended, nor reproduced on one machine.

**Run 8** came nearest, on the most starved machines. Seven destinations each missed one packet: four were over 1 s late, and three were lost.
And 183 packets were sent on one link over 2 s after the partition had cut it. None of these is traced to its cause.
Starved hosts' starts and ends left only ten quiet windows, and none for the second loss of power. A pair of hosts also lost contact at 11 s.
Only routers of the three starved PoPs drained themselves. But the four core routers of the two large ones took 9 to 14 s, so it was not the drain that moved their traffic.

**The target is missed:** no run held, let alone two in a row. The runs took 514 core-hours.

**CPU** in run 6: workers took 205 cores throughout, and control 30 to 50 in quiet and 100 to 150 under the changes. A change costs about two core-seconds, with a flat profile.
That is 294 cores for each million packets a second. Workers pay mostly for their rounds and not for packets, so 200 will take the full rate, which has not been run.

## What the checker got wrong

| Run | Fault | Now |
| --- | --- | --- |
| 2 | Each lost packet cost two searches for every change and every router that it had visited, and a partition is hundreds of changes. It had not finished after 27 minutes of CPU. | Changes that go one way are taken together. Run 6 takes two minutes of CPU. Run 2 had still not finished after ten, so a run with millions of losses stays slow. |
| 6 | One downgraded packet of 19,115 "took no default route". It avoided a stalled router that had just made a new version with no news: the answer to an accusation. The accuser's host lost power 7 s later, and its traces with it. | Such an answer counts, beside a neighbour without records. |
| 1, 6, 7 | The search among mixtures of costs gave up. A link whose event has a doubtful time could cost as little as 0, and all of a partition's links have one. | Its lowest cost is the lowest that it ever had, which is also stricter. That settles run 6, but run 7 still had one. It now also tries 20,000 mixtures and not 2,000, and run 8 had none. |
