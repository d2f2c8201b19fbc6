# Past runs

The measurements that the manual carried up to 0.6.0, moved here as they stood, with their commits and their hosts' troubles.
"The present release" below is 0.6.0. [docs/reference/benchmarks.md](../docs/reference/benchmarks.md) has the current figures.

| Case | Where it stands |
| --- | --- |
| [A restart of 8,092 ms](#the-longest-outages) | Seen once, in router churn on `19dc8ed`. Its report was not kept, and it did not recur in six runs of 0.6.0. That checker timed an outage from the first loss to the last, and one stray loss seconds after a restart has since been shown to read as 3,659 ms. That is the probable cause, not a proven one. |
| [Run G](#the-latest-runs) | Recovery broke on 60 machines when one lost 65% of its time to the hypervisor. No repeat is on record. |
| [Run I](#the-latest-runs) | Recovery broke at 1,260 routers and the full rate, where a hub needed 521 Mbit/s of a tunnel that carried about 500. No repeat is on record. |

## Outages and control-plane cost

### Method

`make bench-outage` reproduces the Corvel figures in about an hour; `bench/outage/run.py --series NAME` plays one series.
Every run is 420 real `plantaind` processes on Corvel, with its fibre delays and default settings, half of them
upgraded. They carry 2 million skewed flows at 400,000 packets/s, and 100 watched pairs at 1,000 each. The machine is an otherwise
idle virtual machine with 32 AMD EPYC (Zen 3) cores, which that keeps up to 93% busy. So each hop adds a wait that a router with its own core would not.

An event's *outage* is that of its worst watched pair, from the first lost packet to the last ([reports.md](../docs/guide/reports.md)).
Figures are of 0.6.0 (commit `a5ccd8b`) unless another is named. Every promise held in all 33 runs of its series on Corvel.
Only one is left out of the figures: a warm-up with `churn200`, which withdrew no healthy link either.

The series were shared between two such machines. A fresh one can lose CPU to its host, so most of its memory was written once first.
The host then took up to 17% in `upgraded80`, and at most 3% in the rest.
[Other machines](#other-machines-and-earlier-versions) have done worse.

### Targets

Outages are p99, in ms: isolated, then among 5 link changes a second. Pairs that an event disconnects do not count.
A drained restart is a stop and the start that follows, so the pairs that the stop disconnects count for neither.

| | Limit | Goal | Measured | |
| --- | --- | --- | --- | --- |
| Link failure, ends told | 50 | 25 | 23, 23 | Goal met; 41 when routers fail too |
| Silent cut | 200 | 75 | 80, 80 | Within the limit |
| Crash | 200 | 75 | 48, 54 | Goal met |
| Pause | 200 | 75 | 84, 84 | Within the limit |
| Cost change, link repair | 15 | no loss | 0, 0 | Goal met when isolated; 3 of 1,385 lost packets in churn |
| Drained restart: the stop | 15 | no loss | 0, 5 | Goal met when isolated; 4 of 310 lost packets in churn |
| Drained restart: the start | 15 | no loss | 0, 0 | Within the limit, but see the next table |
| Healthy links withdrawn, at up to 200 changes a second | 0 | 0 | 0 | Met, and none was costed out |
| Last link change to 99.9% delivery, worst run, ms | 300 | 100 | 0 | Goal met |
| Last link change to all pairs spreading, worst run, ms | 2,000 | 500 | 437 | Goal met |
| Network's CPU for a link's change, 80% upgraded, ms | 300 | 100 | 136 (121 to 156) | Within the limit |
| [Cold start](#cold-start) to all pairs delivering, s | 5 | 2 | 1.2 to 1.7 | Goal met |
| Idle cores, whole network | 2 | 1 | 0.67 to 0.92 | Goal met |
| Largest router, worst run, MiB | 7 | 3 | 2.7 | Goal met |
| Changes a second at which all promises hold | 50 | 200 | 200 | Goal met |

These cases are harder, and we hold them to the same limits. Router churn is 5 changes a second of whole routers.
Rows marked † are of `19dc8ed`, which is 0.6.0 before its changes to memory use. Those marked ‡ are of 0.5.0 (`323766e`).

| | Limit | Goal | Measured | |
| --- | --- | --- | --- | --- |
| Restart as an event of its own, with the pairs that it reconnects: isolated, among link changes | 15 | no loss | **60, 60** | **Limit missed** |
| Network's CPU for a whole router's change, 80% upgraded, ms ‡ | 300 | 100 | **698** (689 to 705) | **Limit missed**, also with no router upgraded |
| Crash in router churn † | 200 | 75 | 58 | Goal met |
| Pause in router churn † | 200 | 75 | 102 | Within the limit, but see [the longest outages](#the-longest-outages) |
| Drained stop in router churn † | 15 | no loss | **21** | **Limit missed**; earlier series read 9, 16 and 19 |
| Restart or resume in router churn, pairs that stayed connected † | 15 | no loss | 11 | Within the limit |
| Last router change to 99.9% delivery, 80% upgraded, worst run, ms ‡ | 300 | 100 | 89 | Goal met |
| Last router change to all pairs spreading, likewise ‡ | 2,000 | 500 | 537 | Within the limit |

[Where the time goes](#where-the-time-goes) explains the misses. Memory is measured just before the traffic ends, with glibc's thread caches off, as in the
[packaged service](../docs/guide/installing.md).

### Outage by kind of change

Four seeds of each series, and two of the last. Events fall only on links and routers that carry watched pairs. Isolated changes come
a third of a second apart, and each is held for 1.33 s. Changes begin 3 s after the cold start; before that a silent failure has taken up to 193 ms.
Times are in ms. The last three columns are p99 for legacy sources, for upgraded ones, and for pairs that were connected before the event.

| Event | Events | That lost a packet | Median | p99 | Worst | Legacy | Upgraded | Connected |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Isolated** (`links`, `routers`) | | | | | | | | |
| `link_down`, ends told | 315 | 258 | 3 | **23** | 30 | 12 | 23 | 23 |
| `link_cut`, silent | 310 | 310 | 54 | **80** | 92 | 67 | 83 | 80 |
| `cost` | 312 | 0 | 0 | **0** | 0 | 0 | 0 | 0 |
| `link_up` | 627 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `crash` | 319 | 319 | 22 | **48** | 60 | 45 | 48 | 48 |
| `pause` | 320 | 320 | 59 | **84** | 104 | 72 | 84 | 84 |
| `stop` (SIGTERM) | 318 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `restart` | 640 | 244 | 0 | 60 | 72 | 59 | 59 | 0 |
| `resume` | 319 | 107 | 0 | 56 | 71 | 50 | 56 | 0 |
| **5 link changes a second** (`churn`) | | | | | | | | |
| `link_down` | 360 | 289 | 3 | **23** | 34 | 15 | 23 | 23 |
| `link_cut` | 352 | 352 | 54 | **80** | 94 | 65 | 81 | 80 |
| `cost` | 664 | 3 | 0 | **0** | 42 | 0 | 0 | 0 |
| `link_up` | 721 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| **Crashes and pauses among 5 link changes a second** (`failures_in_churn`) | | | | | | | | |
| `crash` | 309 | 309 | 22 | **54** | 62 | 44 | 59 | 54 |
| `pause` | 312 | 312 | 59 | **84** | 716 | 70 | 83 | 84 |
| `restart` | 312 | 118 | 0 | 66 | 74 | 62 | 65 | 0 |
| `resume` | 312 | 109 | 0 | 50 | 56 | 42 | 50 | 0 |
| `link_down` | 320 | 256 | 3 | 41 | 49 | 41 | 37 | 41 |
| `link_cut` | 326 | 325 | 54 | 82 | 88 | 68 | 84 | 82 |
| `cost` | 663 | 8 | 0 | 4 | 63 | 0 | 5 | 4 |
| `link_up` | 664 | 4 | 0 | 0 | 32 | 0 | 0 | 0 |
| **5 router changes a second** (`router_churn`, on `19dc8ed`) | | | | | | | | |
| `crash` | 345 | 344 | 22 | 58 | 69 | 49 | 58 | 58 |
| `pause` | 336 | 305 | 58 | 102 | 135 | 84 | 98 | 102 |
| `stop` | 316 | 7 | 0 | 21 | 46 | 0 | 21 | 21 |
| `restart` | 676 | 283 | 0 | 84 | 8,092 | 77 | 76 | 11 |
| `resume` | 342 | 110 | 0 | 62 | 82 | 54 | 60 | 0 |
| **Drained restarts among 5 link changes a second** (`restarts_in_churn`) | | | | | | | | |
| `stop` | 310 | 4 | 0 | 5 | 25 | 0 | 10 | 5 |
| `restart` | 312 | 111 | 0 | 60 | 68 | 54 | 58 | 0 |
| `link_down` | 169 | 131 | 4 | 21 | 30 | 13 | 21 | 21 |
| `link_cut` | 174 | 174 | 53 | 82 | 84 | 69 | 82 | 82 |
| `cost`, `link_up` | 697 | 2 | 0 | 0 | 39 | 0 | 0 | 0 |

A link's change moved 2% of the watched flows, and 1% of those whose path it had not touched. A router's moved 5% and 2%.

#### The longest outages

An outage runs from the first lost packet to the last, so two short losses that are blamed on one event count as one long one.

- The pause of 716 ms cost its worst pair 25 packets, of the 716 in that time. The first was sent 688 ms before the pause.
- With no router upgraded (`routers0`, on `19dc8ed`), the worst of 47 pauses took 299 ms and the next 80. Its pair lost 58 packets. The first was sent 257 ms before it,
  just as another router on the way was paused.
- **The restart of 8,092 ms is unexplained.** Its report was not kept, so we do not know how many packets it lost. It came in seed 3 or 4. On 0.6.0 the worst restart of those seeds took 113 ms,
  and the worst of 664 in seeds 3 to 6, on the Zen 5 machine, 153 ms.

### Cold start

`build/bin/cold_start_bench SCENARIO` starts the scenario's routers with empty disks, and times them from before the first launch until a packet has been
delivered for every ordered pair. It sends a packet for each pair that has not yet delivered every 100 ms, and no other traffic. A sweep of all pairs must then lose nothing;
otherwise the time is the start of the first sweep that does not. It gives no time for a network that is not connected.

| Corvel's 175,980 pairs, ten seeds each | Median, s | Range |
| --- | --- | --- |
| Half upgraded (`cold_start`) | 1.46 | 1.17 to 1.62 |
| 80% upgraded (`cold_start80`) | 1.53 | 1.41 to 1.70 |

No sweep lost a packet. The lab's own `cold_start_s_max` ends when every router has all its routes, and read 0.9 to 1.4 s.

### Where the time goes

Means over the slowest twentieth of the isolated events that lost packets, in ms:

| | Outage | Sent before the event, and still on the way | Sent after it | The pair's round trip in fibre |
| --- | --- | --- | --- | --- |
| `link_down` | 19 | 12 | 7 | 12 |
| `link_cut` | 75 | 14 | 61 | 13 |
| `crash` | 47 | 18 | 29 | 13 |
| `pause` | 83 | 15 | 68 | 12 |
| `restart` | 62 | 0 | 62 | |

- **A told failure** is near its floor. Fibre alone costs one round trip to the source, up to 22 ms, whenever the only way on is back.
  Explicit paths meet that more often than shortest ones. Repairing routes and striking out paths takes [under 1 ms](#paths).
- **A cut or a pause** adds 45 to 60 ms of detection, and a pause lasts until the router's last neighbour has noticed. Shorter timers raise
  [false alarms](failure-detection.md).
- **A planned change** is blamed for any loss on its path until the next event there. In `churn` and `restarts_in_churn`, all five cost changes that lost packets,
  and three of the four stops, came within 57 ms after a failure. The other stop lost 5 ms to the trail rule, while routers were installing it and an earlier stop.
  In router churn, the six stops whose losses we read came within 35 ms after a crash or a pause.
- **A restart** counts the pairs that its router had cut off, its own customers above all. They wait about 20 ms for the process,
  10 to 35 ms for handshakes and the database, and then for a flood across the network. No drain can serve them.
- **Restarts in churn** cost connected pairs over 15 ms in five of 988 cases on 0.4.0. Four, of up to 40 ms, came within 32 ms after another router's return.
  The fifth, of 88 ms, met the trail rule after a stop. A returning router installs at once a planned change that its neighbours still hold back;
  see [the journal](router-changes.md).
- **Spreading** after a repair waits 400 ms for all routers to install it ([O4](../docs/protocol/README.md)), and a search up to 100 ms more.
- **CPU.** Every change wakes all 420 routers, on cold caches. A core router's change is that of 9 to 21 links, and wakes them about nine times.
  In a profile of `routers80` on 0.3.0, beats included, 44% of the control plane's time is the kernel's, 11% choosing paths, 11% allocation, 11% link state,
  6% routes and 3% path searches. None of our functions has much over 3%. With no paths at all (`routers0`) a router's change still costs 421 ms,
  so over half of the cost is flooding and default routes.

| Network's CPU per change, ms | `links` | `churn` | `routers` | `routers80` ‡ | `router_churn` † | `routers0` † |
| --- | --- | --- | --- | --- | --- | --- |
| Median of the runs (range) | 113 (107 to 173) | 111 (100 to 123) | 535 (534 to 564) | 698 (689 to 705) | 543 (506 to 615) | 421 (392 to 437) |

That is above the cost of beats: about 3 cores of the 32 with data on every link, since idle links beat more slowly.

### Long rings

Cogentco is the hard case, since a repair may not turn a packet back. Two runs of
`--series links --topology Cogentco.graphml --pps 100000 --seconds 80`, with the Topology Zoo's map, on commit `ced3d2b`; every promise held.

| Event | Events | That lost a packet | Median | Worst | Slowest twentieth: outage, round trip |
| --- | --- | --- | --- | --- | --- |
| `link_down` | 81 | 81 | 13 | 107 | 98, 95 |
| `link_cut` | 89 | 89 | 69 | 192 | 176, 112 |
| `cost` | 95 | 2 | 0 | 20 | |
| `link_up` | 192 | 22 | 0 | 100 | |

The repairs' losses are nearly all of pairs that they reconnect; for the others p99 is 0.
A told failure is at its floor, the round trip, which is itself over Corvel's limit of 50 ms. The worst cost change is over that of 15.

### More change, and more upgraded routers

Three seeds each and six of the last, with 15 s of changes drawn from all links (50 s for the first, whose p99 is its worst). Single figures are medians of the runs.

| Series | `upgraded80` | `churn50`, on 0.5.0 | `churn200` |
| --- | --- | --- | --- |
| Upgraded, changes a second | 80%, 5 | 50%, 50 | 50%, 200 |
| `link_down`, median / p99, ms | 6 / 40 | 4 / 38 | 8 / 135 |
| `link_cut`, median / p99, ms | 52 / 86 | 54 / 93 | 60 / 213 |
| `cost`, median / p99, ms | 0 / 0 | 0 / 2 | 0 / 55 |
| Packets undelivered in all, unreachable ones included | 0.03% | 0.29% | 2.8% |
| CPU per change, ms (range) | 136 (121 to 156) | 118 (117 to 119) | 86 (84 to 92) |
| Last change to all pairs spreading, ms | 0 | 435 | 534 |
| Largest router, MiB | 2.4 | 2.2 | 2.3 |
| Healthy links withdrawn, costed out | 0, 0 | 0, 0 | 0, 0 |

At 200 changes a second about one link in seven is failed at any moment, and the machine is short of CPU. Most of a long outage is then packets
that were queued before the event. In the simulator, where CPU is no limit, 0.3.0 has a p99 of 33 ms for `link_down` and 68 for `link_cut`.

Three series of 0.5.0 read 78 to 135 ms for `link_down`, and 153 to 184 for `link_cut`. So 0.6.0's cut is longer, though the two did not run in turn.

In `routers80`, on 0.5.0, the worst of some 50 crashes took 105 ms, of as many pauses 129, and of 43 stops 29.

### Other machines, and earlier versions

Only runs that alternate on one machine can be compared. Outages are p99, in ms.

| Runs in turn | Earlier | Later |
| --- | --- | --- |
| [The first working version and 0.6.0](first-working.md#against-060), `churn`: `link_down`, `link_cut` | 60, 94 | 32, 72 |
| [0.4.0 and `ced3d2b`](outage-regression.md#050), `churn`: `link_down`, `link_cut` | 24, 83 | 23, 76 |
| 0.3.0 and 0.4.0, `churn200`: `link_down`, `link_cut` | 91, 205 | 112, 186 |
| [0.2.0 and 0.3.0](outage-regression.md), `links`: `link_down`, `link_cut` | 26, 85 | 28, 92 |
| The same, `routers`: `crash`, `pause` | 60, 102 | 52, 86 |
| The same, `churn200`, the two seeds that the host left alone | 190, 209 | 100, 194 |

The first row has some 80 events of each kind, so its figures are single events.
Commit `ced3d2b` is 0.5.0 without its last two changes, to how a thread's heap shrinks and to workers that serve over 100 MB/s.

A busier host does worse. On a 32-thread Zen 5 virtual machine, whose host took 32% in one run of four, `router_churn` on 0.6.0 kept every promise. But p99 was 92 ms for a crash,
129 for a pause and 34 for a stop, a change cost 735 ms of CPU, and idling took 1.4 to 2.05 cores.

On a host that took up to 35% of the CPU, 0.3.0's isolated pause read 109 ms, and `churn200` read 176 and 261. On a 32-thread Zen 5 virtual
machine, where idling took 1.6 cores, its `routers80` cost 882 ms a change (802 to 905). There `churn200` read 278 and 409 ms, with a largest router of 4.1 MiB.
One of its three runs overloaded the generators and could not be judged. On a host that took 7 to 57%, 11 of 15 runs of `churn200` on `a4a5299`, between 0.5.0 and 0.6.0, could not be judged either.
Their p99 was 1.4 and 1.6 s, and the largest router 4.6 MiB. They withdrew no healthy link, and costed out four ends.

Up to 0.5.0, a report from a crowded machine could count a link that had really failed as a healthy one withdrawn; see [the journal](checker.md#a-healthy-link-that-was-not).

## FRR and BIRD on the same network

`bench/peers` plays the same lab scenarios on Plantain and on Debian 12's FRR 8.4.4 and BIRD 2.0.12, both running OSPF.
Plantain's longer series are in [the section above](#outages-and-control-plane-cost).

### Figures

Corvel (420 routers, 857 links, fibre delays) on one otherwise idle virtual machine with 32 AMD EPYC (Zen 3) cores. The three took turns, for
three seeds. Plantain is 0.6.0 (commit `a5ccd8b`), with half of the routers upgraded; every promise held in its six runs.
`bench/peers/results/` has every event's outage.

Outage in ms, median / worst. With so few events, the worst also stands for p99. The ratio divides the better peer's worst by ours.

| Event | Events | Plantain | FRR | BIRD | Ratio |
| --- | --- | --- | --- | --- | --- |
| **Isolated** | | | | | |
| `link_down` | 24 | 4 / 20 | 58 / 328 | 904 / 1,378 | 16 |
| `link_cut` | 24 | 56 / 69 | 138 / 298 | 1,012 / 1,834 | 4.3 |
| `cost` | 46 to 48 | 0 / 0 | 0 / 178 | 156 / 988 | nothing lost |
| `link_up` | 47 to 48 | 0 / 0 | 0 / 246 | 0 / 1,012 | nothing lost |
| `crash` | 11 to 12 | 22 / 36 | 558 / 922 | 1,316 / 1,650 | 26 |
| `restart` | 11 to 12 | 0 / 0 | 202 / 1,518 | 1,004 / 6,454 | nothing lost |
| `pause` | 10 to 12 | 56 / 62 | 446 / 898 | 1,176 / 2,056 | 14 |
| `resume` | 10 | 0 / 0 | 96 / 530 | 0 / 988 | nothing lost |
| **5 link changes a second** | | | | | |
| `link_down` | 62 to 63 | 5 / 50 | 568 / 1,538 | 786 / 2,506 | 31 |
| `link_cut` | 60 | 55 / 80 | 558 / 2,050 | 754 / 2,518 | 26 |
| `cost` | 119 to 121 | 0 / 0 | 76 / 1,616 | 144 / 5,902 | nothing lost |
| `link_up` | 120 to 123 | 0 / 0 | 66 / 4,256 | 144 / 7,432 | nothing lost |

The counts differ because an event that touches no probed pair is left out, and each stack picks its own paths.
FRR is short of CPU when 420 routers share a machine, and would do better with a core each; see [what remains unequal](#what-remains-unequal).

| Each of the three runs | Plantain | FRR | BIRD |
| --- | --- | --- | --- |
| Probes that looped, isolated (of 6.55 million) | 0, 0, 0 | 3,216, 2,235, 2,489 | 11,686, 11,781, 15,227 |
| Probes that looped, 5 changes/s (of 1.7 million) | 0, 0, 0 | 11,454, 11,694, 15,431 | 15,900, 19,443, 24,313 |
| Probes lost, 5 changes/s | 1,922, 1,491, 1,767 | 28,710, 29,363, 48,483 | 42,553, 43,864, 62,607 |
| Last change to 99.9% delivery, after 5 changes/s, s | 0, 0, 0 | 1.76, 0.59, 1.95 | 6.60, 6.23, 5.01 |
| Whole network's CPU per change at 5 changes/s, ms | 170, 170, 198 | 1,694, 1,452, 1,401 | 332, 529, 18 |
| The same for the isolated changes, a quarter of them whole routers' | 812, 1,154, 940 | 5,199, 6,037, 5,631 | 1,322, 1,511, 84 |
| Cold start to all pairs delivering, s | 1.6, 1.5, 1.6 | 15.8, 14.0, 15.8 | 28.9, 26.2, 21.0 |
| Idle cores, whole network | 0.9, 0.8, 0.8 | 8.9, 8.3, 8.1 | 7.2, 6.9, 8.2 |
| Memory (PSS) per router after the changes, MiB: our largest, their mean | 1.9, 2.2, 1.9 | 18.7, 18.5, 18.2 | 1.4, 1.4, 1.4 |

BIRD needs less memory than Plantain, and in its third run it read less CPU per change. That run's idle rate, which is subtracted, was a core above the others.
The peers' idle CPU follows the BFD rate. With 50 ms BFD, on another machine of this kind, FRR idles at 6.1 to 7.8 cores; BIRD idles at 4.0 and starts in 21 s.

### Running it

```sh
sudo apt-get install frr bird2 nftables python3-scipy    # Debian starts both; neither service is needed
make build && cmake --build build --target peers cold_start_bench
cd bench/peers
./on_plantain.py --bin ../../build/bin scenarios/{isolated,churn}-1.toml >results/plantain-1.json
sudo ./compare.py frr  --bfd-ms 35 --tools ../../build/peers scenarios/{isolated,churn}-1.toml >results/frr-1.json
sudo ./compare.py bird --bfd-ms 25 --tools ../../build/peers scenarios/{isolated,churn}-1.toml >results/bird-1.json
./summarise.py results/*.json
```

A run takes three or four minutes. `make_scenario.py` writes such files for another topology or seed.

### Method

- **Routers.** Each has a network namespace and forwards in the kernel, with equal-cost multipath.
- **Links.** The 197 long-haul links pass through a relay that adds their delay, and about 0.1 ms of its own.
  It dropped nothing; at most 0.11% of a scenario's frames were over 1 ms late, and none 13 ms.
- **Probes.** 100 pairs, each 500 a second over 64 flows. None was lost in an idle network.
- **Events** are on long-haul links that carry probes, and on their routers. Isolated ones are 2 s apart, each
  undone after 8 s. Churn lasts 25 s. Costs go up tenfold and back.
- **Outage** is as in the lab: per event, the worst pair's first loss to its last, plus one probe interval.
  A loss belongs to the latest event, within 8 s, on the pair's old or new shortest paths. Pairs that are cut off
  do not count, before or after the repair. For Plantain that is its report's `outage_ms_connected`.
- **Loops.** Each router counts a probe the first time that it leaves by the port it came in on.
  Longer loops are missed, so this is a lower bound. For Plantain every traced packet's journey is checked for any second visit to a router.
- **CPU per change** is the daemons' CPU time less their idle rate. Plantain's [leaves out forwarding](../docs/guide/reports.md), as theirs does.
- **Cold start** begins with the first launch. For FRR and BIRD it ends at the first round, of four a second, in which a sample of 2,000 pairs loses nothing.
  For Plantain it ends when [each of the 175,980 pairs](#cold-start) has delivered a packet. For all three a sweep of all pairs must then lose nothing.

### Settings

| | |
| --- | --- |
| Both | One area, point-to-point links, only loopbacks advertised, hello 1 s, retransmit 2 s, no ARP. BFD at nice -20, three misses. |
| FRR | BFD 35 ms. `timers throttle spf 0 50 1000`, `timers throttle lsa all 0`, `timers lsa min-arrival 0`. `zebra work-queue 0`, no kernel nexthop objects. A preloaded library stops `bfdd` spinning before its timers. |
| BIRD | BFD 25 ms. `tick 1`, its minimum. It has no setting for OSPF's 5 s between advertisements. |

The other settings that were tried are in [journal/peers.md](peers.md).

### What remains unequal

| In favour of | |
| --- | --- |
| FRR and BIRD | They carry only the probes. Plantain also carries the scenario's 2 million flows, forwards in user space, and authenticates and traces every packet. |
| FRR and BIRD | Their forwarding, in the relay and the probe, runs at real-time priority and is not counted as their CPU or memory. |
| Plantain | The relay and the probe take cores from the daemons, as Plantain's generators do from it. FRR's bursts of work fill the machine, so **it would do better with a CPU for each router**: on 32 routers its isolated outages were 20 ms for `link_down` and 130 ms for `link_cut`. |
| Plantain | A crashed or paused router's links fall silent, or the kernel would go on forwarding. Plantain's neighbours may also get an ICMP error after a crash. |
| Plantain | BIRD can need over 2 s, so its isolated events can overlap. An outage is a span, and may hold delivered probes; `most_lost_ms` in the results counts only the lost ones. |
| Plantain | Its idle links beat more slowly, and BFD's do not. With data on every link its beats take about 3 cores. |
| Plantain | Neither uses loop-free alternates or IS-IS here. FRR's TI-LFA needs MPLS. |

## Many machines and larger networks

No run on real machines has seen a packet revisit a router or leave its path unmarked. All five promises have held for 1,260 routers
at 58% of their full packet rate, and for 4,200 at a fifth. **Recovery has also broken at each size:** where a machine stalled, where a
link had no room for its traffic, and where a healthy link was costed out. The present release has not been run on this many machines.

### The latest runs

On commit `a63e2bc`, once each, with every probe traced. Only these results were kept, not their reports.

| | Routers | Scenario in `scenarios/hosts/` | Result |
| --- | --- | --- | --- |
| G | 420, on 60 two-core machines | Run A's, with faults from outside | **Recovery broken**, in one of 3,500 checks. A machine lost 65% of its time to the hypervisor, and its tunnel dropped 1,050 datagrams. |
| H | 1,260 | `x3-lighter.toml`, 58% of the full rate | All five held. |
| I | 1,260 | `x3.toml`, the full rate | **Recovery broken.** One hub needs 521 Mbit/s, and a machine's tunnel carries about 500. |
| J | 4,200, on 120 eight-core machines | `x10.toml`, a fifth of the full rate | **Recovery broken**, by 11 packets in 24 million, to 8 small destinations, when two healthy links were costed out. Restart was not tested. Over 148 announced failures the p99 was 157 ms beyond the round trip. |

A repeat of G on three-core machines left no record. In the simulator a false alarm like J's now [loses about a seventh as much](false-alarms.md), but not nothing.

`plantain sim scenarios/x10-simulated.toml` gives each of the 4,200 routers an idle machine, for 214 changes in 6 s. On commit `50bc579` four promises held,
and restart was not tested. The worst of 86 announced failures cost 36 ms, and none cost more than its pair's round trip. So J's excess is probably its hosts', not the protocol's.

### Against routers and machines

| | Routers | Machines (cores) | Changes/s | Delivered, packets/s | Link down, ms | Worst beyond round trip, ms | Silent cut, ms | CPU per change, ms | Control, kB/s a link | Largest router, MiB | False alarms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 420 | 60 (120) | 5 | 497,000 | 5 / 90 (21) | 81 | 53 / 132 (7) | 264 | 21 | 4.3 | 13 | held or broken; see below |
| B | 420 | 420 (1,360) | 3 | 160,000 | 4 / 30 (19) | 18 | 57 / 80 (19) | 158 | 21 | 7.5 | 4 | held |
| C | 1,260 | 57 (114) | 15 | 86,000 | 5 / 105 (13) | 89 | 51 / 110 (11) | 566 | 24 | 4.3 | 2 | held |
| D | 1,260 | 420 (1,360) | 15 | 760,000 | 1 / 58 (15) | 30 | 56 / 66 (11) | 608 | 24 | 9.4 | 11 | **recovery broken** |
| E | 4,200 | 420 (1,360) | 50 | 540,000 | 3 / 238 (51) | 225 | 56 / 297 (53) | 2,652 | 34 | 13.6 | 24 | held |
| F | 4,200 | 160 (320) | 50 | 52,000 | 5 / 618 (31) | 572 | 453 / 1,276 (33) | unknown | 30 | 13.2 | 260 | **overloaded, not judged** |

Outages are the median and the worst, with the number of events; with so few, the worst is also the 99th percentile.
"Beyond round trip" is a link-down's outage less that pair's round trip in fibre. CPU is the whole network's. Control bytes are
for both directions during churn, beats included. False alarms are healthy link ends that were costed out.
Each run was made once, on commit `29babc8`. Only 1 or 2% of the probes were traced in runs A and E, so their worst outages
may be another event's. [The journal](many-machines.md) has those of earlier code.

| | Scenario in `scenarios/hosts/` | |
| --- | --- | --- |
| A | `replacement.toml` | Machines' packets got 2 ms of delay, 2 ms of jitter, 1% duplication and 1% reordering. One machine had its clock set back an hour, lost power and came back. One froze for 5 s. 15 were partitioned off, then 10 one way. One lost 5% of what it sent. One was destroyed and replaced by a new one. |
| B | `outage.toml`, cut to 46 s | One router on each machine, and one change at a time. The worst cost change lost 4 ms and the worst repair 7. Spreading and restart were not tested. |
| C | `x3-crowded.toml` | A tenth of the full rate, with 11 routers a core. Three machines were saturated at times. |
| D | `x3.toml` | The full rate, and all 6 million flows. Four seconds after the last change, about 2,000 packets were lost in 0.2 s, which left 125 destinations under 99.9%. One link's delay rose to 130 ms then. Its sending machine's tunnel carried 500 Mbit/s; no router's socket overflowed, and no link changed state. |
| E | `x10.toml` | 9 million of the 20 million flows sent. All routers had their paths 6 s after a cold start. Seven machines were saturated at times. |
| F | `x10-crowded.toml` | A fiftieth of the full rate, with 13 routers a core. The network had not converged after 24 s, and every machine was saturated. 51 healthy link ends were withdrawn. Seven destinations missed recovery, and three routers still lacked a restarted one's newest advertisement after 2 s. |

Run A's verdict depends on when the frozen machine woke, which is known only to 0.2 s. Given the earliest time, everything held.
Given the latest, recovery is broken on nine links, by 32 packets that the machine sent from its queues between the two times.

**Allow a core for every three routers** at 4,200 routers and 50 changes a second.

Run F's cold start fed on itself, which [no longer happens](starved-cold-start.md) where it can be reproduced. In `build/bench/crowd_bench`,
26, 52, 78 and 104 routers of a 4,200-router network share one Zen 5 core. They have routes after 1.1 to 1.5, 4.3 to 7.2, 17 and 51 s, and withdraw no link.

### Method

Each run is one `plantain lab run --hosts` on every machine and one `plantain check`; see [the lab](../docs/guide/lab.md#on-several-hosts).
Routers use their default settings, half are upgraded, and the topology's link delays are added to the real ones.

The machines are AMD EPYC virtual machines with Linux 7.3. In runs A to F they have 2 cores; of the 420, 260 have 4. They are joined at an MTU of 1,500 by
tunnels in user space, which run on the same cores. Speed varies up to twofold between machines, and the hypervisor took
up to 65% of a machine's worst second.

Delivery counts are exact. Loops and paths are judged on the packets that were traced: 0.4 to 5% in runs A to F. Their machines began time 0 within
5 ms of each other, and within 22 ms in run A.

`bench/hosts/run.py scenarios/hosts/outside-faults.toml --faults` makes most of run A's faults on 60 network namespaces
of one machine. It needs root and about 20 cores.

### Not run, and targets missed

- **An announced failure at 4,200 routers** should cost at most 50 ms plus the round trip at p99. Run J missed that, with 157 ms.
  Memory is well within the target of 64 MiB.
- **1,000 machines, and 4,200 routers at their full packet rate,** were not run.
- **10,000 routers** exist only as [a cost model](#towards-10000-routers), by which CPU per change gives out first.
  Real routers, with their system calls, spent 0.38, 0.48 and 0.63 ms each per change in runs B, D and E.

## Forwarding speed

`make bench-forward` runs real `plantaind` processes in a private network namespace, with authentication, the
trail and path IDs on. It needs no root. Each source sends 2 million skewed flows, half IPv6; every byte is verified,
and a run fails if a packet is corrupt or out of order, or if 0.01% are lost.

Medians (and ranges) on two otherwise idle VMs of 32 AMD EPYC hardware threads: three runs of commit `2c9923c` on a Zen 5 with AVX-512, and three
of `f01c840` on a Zen 3 without. Threads share physical cores with each other and with other VMs, and **the host decides much**. On one day
the same Zen 5 gave anything from 3.3 to 8.2 for `imix`. A rate is millions of packets
delivered per second of the router's CPU time, which includes the kernel's work for it. Each router is pinned, with default settings. On a machine
too small to keep the tested router busy (under 17 cores, or 28 for `four-cores`) it gets `batching = "never"`, so that its CPU time is all work.

| row | what | goal | Zen 5 | Zen 3 |
| --- | --- | --- | --- | --- |
| `kernel` | Linux IPv4 forwarding between veths, IMIX | | 0.56 (0.55-0.66) | 0.98 (0.93-1.00) |
| `imix` | transit, IMIX, one core | 4 | **4.2** (4.0-4.3) | **2.53** (2.23-2.58): missed |
| | times the kernel | 5 | 7.5 | 2.6: missed |
| `no-gro` | the same without `UDP_GRO` | | 1.28 (1.21-1.61) | 1.16 (1.07-1.20) |
| | times the kernel | 2 | 2.3 | 1.2: missed |
| `small` | transit, 64-byte packets | 10 | 12.2 (11.2-12.4) | 9.5 (9.5-9.6): missed |
| `ingress` | lookup among 100,000 prefixes, hash and stamp, IMIX | half of `imix` | 2.45 (2.39-2.51) | 2.67 (2.52-2.72) |
| `four-cores` | four workers in all, flows in order | | 16.1 (11.7-17.2) | 9.4 (9.1-9.5) |
| | times `imix` | 3 | 3.8 | 3.7 |
| | times one worker among the same twelve neighbours | 3 | 4.5 (3.0-4.8) | 3.7 (3.6-4.6) |
| `tcp` | one iperf3 stream by TUN across six routers, Gbit/s | 4 | 7.6 (6.6-8.4) | 6.0 (5.6-6.2) |
| `delay` | one hop at 1,000 packets/s, from a capture: p50 and p99, µs | p99 100 | 14 and 66 (54-103) | 10 and 31 (26-44) |
| `sleeping-delay` | the same with `batching = "never"`, which uses about 4% of the core, not all | | 65 and 156 (105-1,047) | 52 and 252 (108-261) |

Ten minutes later that Zen 5's host was busy, and three runs of `323766e`, which forwards alike, **missed two goals**: `imix` 3.4 (3.3-3.4) and `delay` 106 (94-121). `kernel` gave 0.46, `no-gro` 1.19, `small` 10.5,
`ingress` 2.3, `four-cores` 14.0 and `tcp` 6.9. Three more gave 3.3, 3.3 and 4.8 for `imix`.
Three on a calmer host met every goal: `imix` 4.5 (3.5-4.5), `kernel` 0.56, `no-gro` 1.14 (only just twice that), `small` 11.7, `ingress` 2.5, `four-cores` 15.4, `tcp` 7.6 and `delay` 53.

The Zen 5's kernel is the slower of the two, which helps its ratios. An unpinned router sleeps, as in the last row.

`bench/forward/corvel.py 4` loads all of Corvel's 420 routers on one machine for 12 s, as root, with 5 changes a second and the generators
beside them. The goal is 4 M/s with under 0.01% lost outside outages. Zen 5 meets it unless its host is busy. Zen 3 has not reached the rate.

| | offered, M/s | delivered | lost outside outages, % | runs that kept the promise of recovery |
| --- | --- | --- | --- | --- |
| Zen 5 (`323766e`) | 4 | **4.04** in all four | **0, 0, 0, 0.0025** | 4 of 4 |
| The same, with its host busy | 4.6 | 3.1, 3.3, 4.0 | 32, 29, 14 | one broke it, and two were not judged |
| Zen 3 (`f01c840`) | 4 | 3.58 (3.52-3.61) | 8.3, 8.8, 9.7 | three not judged |
| Zen 3 (`a63e2bc`) | 3 | 3.04 (2.95-3.04) | 0.15, 0.19, 3.0 | 2 of 3 |

On a later day, 0.6.0 lost 0.21 and 0.09% at 4 M/s on Zen 5, and 0.5.0 lost 0.91 and 0.07%: both missed the goal.
Earlier commits delivered anything from 0.7 to 5.4 M/s on that kind of Zen 5, as its host allowed. Probes and sweeps add 1% to what is offered. That loss is among the 1% of packets that are traced, and leaves out only what a change of topology explains.
It comes when sockets overflow. A run is not judged if the lab's own generators or sinks fall behind.

### Where the time goes

One profile of each row on Zen 5, in percent of the routers' time. All but `imix` were taken among fewer neighbours, on a machine with other load.

| row | aim | kernel | tags | own code and copies | why the aim is missed |
| --- | --- | --- | --- | --- | --- |
| `imix` | 6 | 51 | 23 | 26 | Of the kernel's part, 12 is copying and 13 is allocating, zeroing and freeing buffers. Bursts are already of the largest size. |
| `no-gro` | 2 | 84 | 7 | 9 | The kernel makes, queues and frees a buffer for each datagram. |
| `small` | 20 | 40 | 19 | 41 | Reading, checking and rewriting each packet's header is a third. |
| `ingress` | as `imix` | 33 | 8 | 59 | The two prefix lookups are 31. |
| `four-cores` | 3.8 times | 52 | 21 | 27 | The shares are those of one core, and the aim is within the range. |
| `tcp` | 10 | 70 | 11 | 19 | One stream goes at the pace of one thread, which is mostly in the kernel. |

Corvel's aim is 10 M/s, with each packet forwarded about eight times. Overloaded at 6 M/s (commit `a63e2bc`), the machine's time went so:

| sending and receiving | routers' own code and copies | tags | sleeping, waking, page faults | control | generators and sinks | idle |
| --- | --- | --- | --- | --- | --- | --- |
| 31% | 30% | 9% | 5% | 8% | 13% | 5% |

The busiest worker had a third of a core, so one thread is not the limit. On Zen 3 the tags alone take about 40% of a core, and with no tag at all it forwards 3.9 M/s.
The journal has what was tried [on one core](forwarding-speed.md) and [on a full machine](batch-waiting.md).

### What loopback flatters

- A burst crosses loopback whole, so `imix`, `small`, `ingress`, `four-cores` and `tcp` leave out cutting it into
  datagrams and joining them again. They resemble a card that does both. `no-gro` is the nearer guide without one.
- The tested router is one hop from the ingress. Five more hops of trail and path ID add about 10 ns
  (`build/bench/forward-core` times each hop of a longer path, without sockets).
- Its eight neighbours poll, so that sending need not wake them. `--sleeping-edges` turns that off.
- The kernel's figure is flattered too: it is the time to forward a packet less the time to receive and drop one.

**Between two machines** (`bench/forward/two_machines.py`; 4-thread EPYC VMs, MTU 1,500, IMIX, three pairs), a transit
router carried 0.16, 0.39 and 0.44 M packets/s without loss, at 0.65, 0.77 and 0.93 M per CPU-second. The link, a
user-space tunnel, set the rate, so the router was at most half busy and its batches were small. On 2-thread VMs, `f01c840` carried 0.05, 0.11 and 0.18, at 0.43, 0.52 and 0.67. No real card was measured.

## Paths

### Cost of computing

`paths_churn` drives real path keepers through link failures, repairs and tenfold cost changes in virtual time, and
times them. Figures are for one upgraded router, and leave out flooding and default routes. They are medians of three
runs on one thread of a busy AMD EPYC (Zen 5); the slowest runs took up to 45% longer per change.

| Routers, upgraded | Changes a second | CPU per change | Striking out, p99 | Start: all pairs | Start: all paths | Memory | Flows moved per change |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 420, 20% | 5 | 0.07 ms | 0.17 ms | 1.8 ms | 7.2 ms | 0.19 MiB | 0.9% |
| 420, 50% | 5 | 0.06 ms | 0.21 ms | 1.4 ms | 5.7 ms | 0.37 MiB | 1.0% |
| 420, 80% | 5 | 0.07 ms | 0.33 ms | 1.7 ms | 5.8 ms | 0.53 MiB | 1.0% |
| 420, 80% | 0.5, isolated | 0.43 ms | 0.26 ms | | | | 1.5% |
| 1,260, 50% | 15 | 0.07 ms | 0.42 ms | 10 ms | 48 ms | 1.6 MiB | 0.4% |
| 4,200, 20% | 50 | 0.25 ms | 0.86 ms | 82 ms | 420 ms | 3.3 MiB | 0.2% |
| 4,200, 50% | 50 | 0.20 ms | 1.3 ms | 59 ms | 260 ms | 6.1 MiB | 0.2% |
| 4,200, 80% | 50 | 0.33 ms | 2.6 ms | 59 ms | 250 ms | 9.9 MiB | 0.2% |
| Kdl: 754, 20% | 5 | 2.2 ms | 0.79 ms | 8.6 ms | 51 ms | 0.57 MiB | 3.0% |

An isolated change costs more because each is followed by its own planning. Moved flows are those between upgraded
routers, and include the flows whose path broke. As many pairs were spreading 500 ms after the last change, in
virtual time, as at the start: on Corvel, all. Kdl costs more because it is made of long rings, where a link is on many more paths.

```sh
make build && ninja -C build paths_churn paths_load paths_obstacles
build/bench/paths_churn topologies/corvel.json --upgraded 0.8
build/bench/paths_churn topologies/corvel.json --routers 40 --per-second 0.5 --seconds 400 --isolated
build/bench/paths_churn topologies/corvel-x3.json --upgraded 0.5 --routers 12 --per-second 15 --seconds 20
build/bench/paths_churn topologies/corvel-x10.json --upgraded 0.5 --routers 4 --per-second 50 --seconds 20
```

### Hard pairs

A few legacy routers between a source and a dense mesh can make every one of its pairs hard to find, or to rule out. So
one destination's search serves the others. A proof that there is no pair covers every destination that it holds for. And
once long searches have taken about a tenth of a second, a pair that has passed the obstacle is spliced onto default
routes to other destinations. A spliced pair may cost more than a searched one: at most 9% more in the draws below, summed
over a source's pairs.

`paths_obstacles` draws such networks: a ring of 5 to 14 mostly legacy routers, and a random mesh with 5 to 80% upgraded.
It gives the source's CPU time from a cold start. These are the worst of the draws, on a busy Zen 5:

| The source is | Routers | Draws | Until the last pair is found | Until all are decided |
| --- | --- | --- | --- | --- |
| On the ring | 420 | 2,400 | 0.15 s | 0.18 s |
| | 1,260 | 1,000 | 1.0 s | 1.0 s |
| | 4,200 | 400 | 1.9 s | 1.9 s |
| In a second mesh, of half the routers | 420 | 400 | 0.5 s | 0.5 s |
| | 1,260 | 400 | 0.7 s | 0.7 s |
| | 4,200 | 100 | **10 s**; 3 draws over 4.5 s | 1 draw undecided after 30 s |

The tail is long. Among the draws from seed 10000, which were used in tuning,
the worst on the ring were 1.1 s at 420 routers and **9.5 s** at 4,200, and the worst in a second mesh at 1,260 was 3.3 s.
So at 4,200 routers, such a network can miss the 5 s of [promise 4](../docs/reference/promises.md).

```sh
build/bench/paths_obstacles --routers 1260 --seed 20000 --draws 1000 --give-up 30
build/bench/paths_obstacles --routers 4200 --near-mesh 2100 --seed 20000 --draws 100 --give-up 30
```

### What multipath costs and buys

`paths_load TOPOLOGY --upgraded SHARE [--demands FILE]` routes a traffic matrix over the routers' real tables, taking
flows as divisible. Corvel carries the lab's skewed traffic, and the Rocketfuel maps their published demands. Delay is
what is added to traffic between upgraded routers. Load is that of the fullest link, where all-legacy routing is 1. Means
of five random rollouts, with default settings:

| Topology | Added delay in ms, median / p99: 20% upgraded | 50% | 80% | Load: 20% | 50% | 80% |
| --- | --- | --- | --- | --- | --- | --- |
| Corvel | 0.04 / 3.4 | 0.02 / 2.9 | 0.02 / 2.9 | 0.99 | 0.86 | 0.74 |
| corvel-uneven | 0.02 / 3.8 | 0.02 / 3.2 | 0.02 / 3.0 | 1.00 | 0.86 | 0.73 |
| Rocketfuel AS1239 | 0 / 24 | 0 / 23 | 0 / 23 | 1.01 | 0.96 | 0.90 |
| Rocketfuel AS1755 | 0 / 15 | 0 / 15 | 0 / 15 | 1.00 | 1.00 | 0.99 |
| Rocketfuel AS3967 | 0.2 / 40 | 0 / 31 | 0 / 24 | 0.99 | 0.95 | 0.95 |

At 20% only 4% of pairs have both ends upgraded, so load barely moves unless the
[busiest routers go first](../docs/guide/rollout.md). Shares do not react to load. A lower `max_stretch` gives up some of the relief for
less delay.

## Rollouts

| Share of all traffic that can spread: proposed (random) | 20% upgraded | 40% | 60% | 80% |
| --- | --- | --- | --- | --- |
| Rocketfuel AS1239, its demands | 15.0% (3.4%) | 38.0% (14.1%) | 57.9% (28.7%) | 72.2% (49.8%) |
| Cogentco, even traffic | 3.8% (2.4%) | 16.0% (11.5%) | 35.8% (25.5%) | 64.2% (46.1%) |
| Corvel, even traffic | 4.0% (4.0%) | 15.9% (15.9%) | 35.9% (35.9%) | 64.0% (64.0%) |

Order matters when traffic is skewed or many routers hang on one link. With even traffic on a network that is
dual-homed throughout, such as Corvel, every order is as good.

A plan takes up to 10,000 routers and uses every core. On an AMD EPYC, Corvel needs under 1 s of CPU and Kdl, whose 754
routers lie on long rings, 6 s. Every upgraded pair is searched, so 2,100 upgraded routers of 4,200 need about 50 s of CPU.

### How many pairs need an upgrade

Of the upgraded pairs that have two link-disjoint paths in the graph, this is the share that has no two carriable ones,
over ten random rollouts each. **No pair was undecided**, among 12.1 million. Topology Zoo maps have no costs, so they are
run twice: with costs from distance, and with every cost 1 (in brackets).

| Topology | 20% upgraded | 50% | 80% |
| --- | --- | --- | --- |
| corvel-uneven | 0 | 0 | 0 |
| Rocketfuel AS1239 | 0.33% | 0 | 0 |
| Rocketfuel AS1755 | 5.33% | 0.51% | 0 |
| Rocketfuel AS3967 | 0 | 0 | 0 |
| Abilene | 30.00% (5.00%) | 0 (0) | 0 (0) |
| AttMpls | 0 (0) | 0 (0) | 0 (0) |
| Cogentco | 6.25% (7.44%) | 0.70% (0.24%) | 0 (0) |
| Deltacom | 1.03% (3.43%) | 0 (0) | 0 (0) |
| Geant2012 | 3.61% (0) | 0 (0) | 0 (0) |
| Internetmci | 0 (0) | 0 (0) | 0 (0) |
| Interoute | 1.93% (3.54%) | 0.39% (0.76%) | 0 (0) |
| Kdl | 1.57% (3.02%) | 0.12% (0.06%) | 0 (0) |

`bench/paths/coverage.py [--unit-costs] FILE...` prints these counts. The maps are from the
[Internet Topology Zoo](https://github.com/mroughan/InternetTopologyZoo) and, for Rocketfuel, from
[REPETITA](https://github.com/svissicchio/Repetita). With `PLANTAIN_PUBLIC_TOPOLOGIES` set to a folder that holds them,
the `Coverage` tests have the checker's separate search confirm every impossible pair of the first rollout.

## Under faults

The [simulator](../docs/internals/testing.md#the-simulator) runs the protocol's own code through random fault schedules and the same checker,
and shows that planted bugs are caught. The scenarios below run on real processes. `tests/e2e/promises/test_faults.py`
runs each small one once. `tests/e2e/process/test_daemon.py` and `test_reload.py` cover rewired ports, moving prefixes,
duplicate ids and bad state folders.

```sh
bench/faults/run.py --out /tmp/faults      # ten seeds of each; prints every run
```

The seed draws the upgraded routers, the probes and the churn. All runs used default timers, on commit `a5ccd8b` and 10 cores of a
Zen 5 virtual machine that other work shared, so the times are only a guide. No run withdrew a healthy link.

| scenario | | routers | passed | slowest return to 99.9%, ms |
| --- | --- | --- | --- | --- |
| `pop-power-loss` | A PoP loses power twice in churn; empty and old disks, clocks ten years out | 12 | 10 of 10 | 0 |
| `ten-restarts` | Gaps either side of the dead interval, some inside the summary exchange | 12 | 10 of 10 | 0 |
| `same-sequence` | Two advertisements with one sequence meet when a partition heals | 12 | 10 of 10 | 42 |
| `far-future-clock` | A clock 127 years ahead, then no memory of it | 12 | 10 of 10 | 59 |
| `pauses` | 20 ms to 30 s, with queues filling | 12 | 10 of 10 | 59 |
| `partitions` | Split, healed and split again in churn | 12 | 10 of 10 | 73 |
| `cut-duct` | Several links fail together | 12 | 10 of 10 | 122 |
| `one-way-cuts` | Also on one of two parallel links | 7 | 10 of 10 | 103 |
| `flapping` | Ten flaps a second, then the only way | 7 | 10 of 10 | 100 |
| `lossy-links` | 1% to 40% loss | 12 | 10 of 10 | 0 |
| `lossy-last-resort` | A lossy link is the only way | 7 | 10 of 10 | 54 |
| `duplicates-and-reordering` | With restarts and churn | 12 | 10 of 10 | 0 |
| `black-hole` | Links that drop only full-size datagrams | 12 | 10 of 10 | 48 |
| `rolling-upgrade` | Upgrade of all, rollback of half | 12 | 10 of 10 | 46 |
| `faults.toml` | Crashes, pauses, restarts and a partition, with churn across the heal | 420 | 10 of 10 | 99 |

The last row had all 32 cores to itself. Five runs of it with 0.3.0 on 20 crowded cores could not be judged, as the generators fell behind.

**Overload.** `bench/faults/overload.py` offered a hub 2.6 million full-size packets a second for 4 s. In six runs it carried 0.55
to 0.67 million, so the load was 3.9 to 4.7 times too much. (0.5.0, in turn with three of them, carried 0.58 to 0.72.) The rest was dropped at the hub's socket. No link was withdrawn or costed out,
no router grew beyond 2 MiB, and recovery held. `tests/e2e/promises/test_faults.py` does the same to a hub that it slows down.

## For half an hour

```sh
bench/faults/soak.py --out /tmp/soak       # 39 minutes, and 26 GB of traces
```

`scenarios/soak.toml` has 420 routers, 2 million flows, 10,130 changes with 20 restarts among them, and 1,166 million packets, 5% of them traced. After six minutes of warm-up its traffic
rests for 40 s, runs for half an hour, and rests again. Memory is compared in the 418 routers that never restart, three ways.
Each comparison allows 1% in all and 15% in any one.

On commit `a5ccd8b` and all 32 cores of a Zen 5 virtual machine, no promise was broken in 59 million journeys, and memory stayed within those limits. No healthy link was withdrawn, and 14 were costed out.

| Compared | MiB in all, at first | Growth in all | Most in one router |
| --- | --- | --- | --- |
| The two rests | 448 | +0.58% | +4.6% |
| Under load: the first and last 450 s of the half hour | 534 | -0.9% | +2.9% |
| Under load: 280 to 800 s of traffic, and 1,300 to 1,800 | 534 | -1.0% | +1.6% |

Routers take more while they are short of CPU, and give it back afterwards, so a soak needs a machine of steady speed. In this run the hypervisor took up to 21% of the CPU in the warm-up, up to 10% in the next ten minutes, and at most 2% after that. That flatters the figures under load:
the last two 450 s, both calm, differ by +0.4%. At rest a legacy router gained about 2 KiB and an upgraded one 11, mostly as gaps in its heap. No longer run has been made.
[The journal](daemon-memory.md) has every run, with those of earlier commits that failed.

## The simulator

### What is simulated

Each router has a control thread, a forwarding thread, a planner, four ports, a monotonic clock of its own
and a disk. A socket's buffer fills while its reader is paused. The beat socket is read only at a beat, as in
the daemon. Under a stock limit the data and access ports have [as many buffers](../docs/reference/limits.md#socket-buffers) as the daemon
would open, filled at random; reading them back in order is taken as free. A cut loses what the fibre was carrying. Time 0 is when the booted network has first come to rest.

| Hosts | Default | Rough: drawn once for each run |
| --- | --- | --- |
| Control thread wakes within | 80 µs | 10 µs to 3 ms |
| Forwarding wakes within | 20 µs | 5 µs to 1 ms |
| A new table takes effect within | 100 µs | 10 µs to 4 ms |
| A planner job ends within | 2 ms | 0.1 to 20 ms; up to 2% of jobs 300 ms |
| Boot | 20 ms | 0.1 to 50 ms |
| Stalls of up to 20 ms | none | up to 2% of wake-ups |
| A control thread hangs for 20 to 300 ms | never | at up to 30% of events |
| The underlay replays a datagram up to 3 s later | never | up to 2% of datagrams |
| Each socket's buffer | 4 MiB | that, or 416 KiB |
| ICMP errors from a stopped router | yes | in half the runs |
| Keys roll | no | all the time, in a fifth of the runs |

It does not model CPU contention, the work in a planner's job, link capacity, offloads, TUN devices, several forwarding threads or the thread that
speaks for a late control thread (D7). Rewired
ports, moving prefixes and duplicate ids are not scenario events. The lab and the tests of real processes cover those.

### Drawn schedules

| Drawn | From |
| --- | --- |
| Shape | rings, meshes, grids, ladders, bridged and separate halves, dual-core backbones, hubs of over 100 ports, ladders of over 60 hops; parallel links in 40% |
| Size | 2 to 16 routers in 93% of schedules, up to 130 in the rest |
| Costs | all 1, 1 to 3, 1 to 200, or extremes up to 16,777,215; asymmetric in 40% |
| Rollout | 0 to 100% upgraded, scattered or in one cluster |
| Faults | one or two bursts, each of one to three overlapping episodes; some faults are never undone |
| Episodes | churn; cost storms; a PoP's power failure; restart loops; forgetting everything while partitioned; pauses of 20 ms to 30 s; repeated partitions; simultaneous and one-way cuts; a flapping link that becomes the only way; links that lose, duplicate, reorder or drop large datagrams; rolling upgrade and rollback |
| Traffic | a sweep of all pairs, probes of 64 flows, and skewed flows that surge a hundredfold just after some failures |
| Restarts | kept, old and empty disks; clocks from before 1970 to two centuries ahead |
| Quiet | 2.6 s between bursts and 5.8 s after the last, so that recovery and spreading are judged |

Beside the five promises, a run fails if:

- a (key, nonce) pair is used twice, by any router in any of its lives;
- the routers do not come to rest, after booting or at the end: every healthy link up, equal databases, no work
  left, and every router's routes computed on the true costs;
- with no impaired link, a packet is downgraded or dropped by the trail rule 2 s or more after an event;
- the router's code throws.

`make test` runs the first 200 seeds.

### The campaign

On commit `a5ccd8b`, with hosts as drawn, about half of them with stock socket buffers, no schedule failed and no healthy link
was withdrawn. A small schedule takes about 60 ms of one core. One of 420 routers takes about 20 s, and the slowest minutes.

| | `--random 100000 --seed 4000000` | `--random 220 --seed 2000000 --routers 420` |
| --- | --- | --- |
| Failed, and not judged | 0 and 1 | 0 and 0 |
| Events, surges of traffic included | 3,024,326 | 15,001 |
| Virtual time | 230 hours | 32 minutes |
| Journeys checked for revisits | 547,163,018 | 35,160,937 |
| Stamped packets checked | 276,818,115 | 17,290,532 |
| Recovery: destinations and failed links | 1,690,851 | 144,123 |
| Spreading: pairs, and those proven uncarriable | 182,559 and 4,959 | 8,430 and 24 |
| Restart: advertisements | 26,612,891 | 11,077,090 |
| Nonces | 4.0 billion | 0.6 billion |

Seed 4009607 cannot be judged. A router stays paused, and in one window of 0.6 s no packet goes between routers that are still connected.

Earlier runs of some of these seeds guided fixes. [The journal](simulator.md) lists every failure seen.

### Planted bugs

`tests/planted/plant.py` builds a scratch copy with each bug of `tests/planted/bugs.toml` in turn, and runs 600
schedules. It fails if a bug escapes, if the schedules fail without one, or if a substitution no longer applies.

| Bug | Caught as | Schedules, of 600 |
| --- | --- | --- |
| No trail check | no_revisit | 198 |
| Only the last hop of the trail is checked | no_revisit | 15 |
| Duplicate datagrams are accepted | no_revisit | 401 |
| Transit routers do not compare the trail with the path ID | exact_path | 11 |
| The egress does not check the path | exact_path | 26 |
| A packet leaves its path unmarked when a port is down | exact_path | 57 |
| Advertising before the neighbour's summary | restart | 138 |
| No re-origination above an earlier life's advertisement | restart | 233 |
| No loss detection | recovery | 60 |
| No full-size beats | recovery | 6 |
| A silent link is costed out but never withdrawn | recovery, or a wrong view at rest | 165 |
| Broken paths are not struck out | spreading, or downgrades at rest | 86 |
| All flows take the first path | spreading | 302 |
| Session nonces are counted, not drawn | a repeated nonce | 215 |

### Towards 10,000 routers

`build/bench/scale_bench TOPOLOGY` simulates a network without traffic and divides its CPU time and heap among
the routers. Half are upgraded. The changes are 46 link failures, repairs and cost changes, 10 a second. Bytes
and memory are counts. CPU times are guidance: one run each, on a shared AMD EPYC, with no system calls or wake-ups.
The table is of version 0.1.0. At 420 routers a change now takes 214 bytes a link, and the other figures are within an eighth.

| Routers | 420 | 1,260 | 4,200 | 4,200, predicted | 10,000, predicted |
| --- | --- | --- | --- | --- | --- |
| Heap per router, MiB | 0.62 | 1.82 | 6.35 | 6.0 | 15 |
| Cold start: virtual seconds | 1.3 | 1.3 | 1.5 | | |
| Cold start: kB per link | 104 | 295 | 939 | 960 | 2,200 |
| Cold start: CPU per router, ms | 16 | 67 | 319 | 250 | 820 |
| Each change: bytes per link | 325 | 351 | 345 | 470 | 350 |
| Each change: CPU per router, µs | 69 | 225 | 316 | 770 | 500 to 1,800 |

Each prediction is the straight line through the two sizes before it, so the fourth column checks the method:
within 6% for memory and cold-start bytes, and off by up to 2.4 times for CPU. The upper CPU figure at 10,000 grows
in proportion from 1,260. 10,000 routers were not run; the simulator would need 150 GB.

**CPU per change gives first.** Every router handles every change, and a larger network has more of them.
At the 4,200-router scenario's rate per router, 10,000 routers see 119 changes a second. That takes 6 to 21% of a
core in each router before system calls, so ten routers no longer fit on a one-core machine. With a core
each, memory and flooding (42 kB/s a link) are still small, and the hard limit is the 65,535 router ids.

## The check from the wire

Release 0.6.0 passed every check in 27 of 27 runs, on 12 threads of a shared Zen 5. They cover 20 to 80% upgraded, 30 to 160 routers,
five hosts as namespaces, and nine networks mixed with 0.3.0, 0.4.0 or 0.5.0. Every ordeal but plain `obstacle` was run. None was on several machines.
[The journal](independent-check.md) lists each run, and the failures of earlier releases.

| Promise | Judged | Broken |
| --- | --- | --- |
| 1 | 7,519,910 journeys | 0 |
| 2 | 4,391,724 stamped packets and probes | 0 |
| 3 | 3,300,464 packets due in settled windows | 0 lost |
| 4 | 1,851 pairs | 0 |
| 5 | 129,512 advertisements | 0 |

## 0.6.0's last figures

Outages count lost packets only, in ms, median / p99 / worst, over 300 events of each kind.

| Event | Isolated | Among 5 link changes a second | Limit for p99 |
| --- | --- | --- | --- |
| Link fails, ends told | 3 / 23 / 30 | 3 / 23 / 34 | 50 |
| Silent cut | 54 / 80 / 92 | 54 / 80 / 94 | 200 |
| Crash | 22 / 48 / 60 | 22 / 54 / 62 | 200 |
| Pause | 59 / 84 / 104 | 59 / 84 / 716 | 200 |
| Cost change, repair | 0 / 0 / 0 | 0 / 0 / 42 | 15 |
| Drained stop | 0 / 0 / 0 | 0 / 5 / 25 | 15 |
| Restart, counting the pairs that it reconnects | 0 / **60** / 72 | 0 / **60** / 68 | 15, missed |

A silent failure spends 45 to 60 ms in detection. At 200 changes a second the promises hold, and p99 is 135 ms for a told failure and
213 for a cut. Among 5 router failures a second, a drained stop's p99 is 21 to 34 ms, over its limit.

| Cost | Measured | Limit |
| --- | --- | --- |
| Last link change to all pairs spreading, worst | 437 ms | 2,000 |
| Network's CPU for a link's change, 80% upgraded | 136 ms (121-156) | 300 |
| The same for a router's change, 50% upgraded | **535 ms** (534-564) | 300, missed |
| Cold start to all pairs delivering (`cold_start_bench`) | 1.5 s (1.2-1.7) | 5 |
| Idle cores, whole network | 0.67-0.92 on Zen 3; 1.4-**2.05** on Zen 5 | 2 |
| Largest router, proportional set size | 2.7 MiB | 7, resident |

Forwarding, in millions of packets a second a core:

| Row | | Zen 5 | Zen 3 |
| --- | --- | --- | --- |
| `kernel` | Linux forwarding between veths, IMIX | 0.56 (0.55-0.66) | 0.98 (0.93-1.00) |
| `imix` | Transit, one core | 4.2 (4.0-4.3) | 2.5 (2.2-2.6) |
| `no-gro` | The same without `UDP_GRO` | 1.28 (1.21-1.61) | 1.16 (1.07-1.20) |
| `small` | Transit, 64 bytes | 12.2 (11.2-12.4) | 9.5 (9.5-9.6) |
| `ingress` | Lookup in 100,000 prefixes, and stamp | 2.45 (2.39-2.51) | 2.67 (2.52-2.72) |
| `four-cores` | Four workers, in all | 16.1 (11.7-17.2) | 9.4 (9.1-9.5) |
| `tcp` | One stream by TUN over six routers, Gbit/s | 7.6 (6.6-8.4) | 6.0 (5.6-6.2) |
| `delay` | One hop at 1,000 packets/s, p99, µs | 66 (54-103) | 31 (26-44) |
| `sleeping-delay` | The same for a worker that sleeps | 156 (105-1,047) | 252 (108-261) |

Loopback passes a burst whole, like a card with offloads; without one, `no-gro` is the nearer guide. No real card was measured. Between two
machines joined by a tunnel (`bench/forward/two_machines.py`), the rate was 0.4 to 0.9.

All of Corvel on one machine (`bench/forward/corvel.py 4`, as root) delivers 4 million a second on Zen 5, losing 0 to 0.2% outside outages,
against a goal of 0.01%. Offered 4.6 million, it has delivered as few as 3.1. Zen 3 delivers 3 million, losing 0.15 to 3%.

On many machines:

| Routers | Machines | Load | Result |
| --- | --- | --- | --- |
| 420 | 420 | `outage.toml` | Held; worst told failure 30 ms, and cut 80 |
| 420 | 60 | `replacement.toml`, with faults from outside | **Recovery broken** in 1 of 3,500 checks, by a stalled machine |
| 1,260 | | `x3-lighter.toml`, 58% of the full rate | Held |
| 1,260 | | `x3.toml`, the full rate | **Recovery broken** by a full link |
| 4,200 | 420 | `x10.toml`, a fifth of the full rate | Held; worst told failure 238 ms, and cut 297 |
| 4,200 | 120 | The same | **Recovery broken** by 11 packets in 24 million, when two healthy links were costed out |

## 0.7.0 against 0.6.0

`churn`, three alternating runs of 50 s on the same events, Zen 3, 83-93% busy; in the first pair the hypervisor took up to 25%. 0.7.0 is `1508fae`.

| | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| Cut, 113 events: disruption; outage | 67 / 125 / 145; 54 / 83 / 88 | 46 / 90 / 94; 0 / 33 / 37 |
| Told, 129 events | 11 / 74 / 82; 4 / 24 / 24 | 21 / 80 / 81; 0 / 16 / 17 |
| Packets lost per cut; per told failure | 108; 8.7 | 4.6; 0.7 |
| False alarms | 0, 0, 0 | 27, 6, 7 |
| Idle cores | 0.96, 0.78, 0.80 | 2.38, 2.02, 2.04 |
| CPU per change, ms | 172, 151, 158 | 477, 448, 517 |
| `imix` | 2.55, 3.00, 3.12 | 2.53, 2.32, 2.80 |

Most of the disruption in both is hubs waiting for a core: a harmless `link_up` reads 1.4-1.6 s at p99. In a profile of changes without traffic, the
control threads took a fifth of 0.6.0's CPU and the workers eleven times as much, the total being about equal. So the rise per change may be the workers', which we did not trace.

## 0.8.0 against 0.7.0

The benchmarks page pools three alternating runs of `90d615e` and `f01b324`, on a Zen 3 machine that ran nothing else; its hypervisor took 2 to 7%. Run by run:

| | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| False alarms | 39, 9, 29 | 0, 0, 0 |
| Watched packets lost with no event | 0, 0, 0 | 0, 1, 8 |
| `imix` | 2.52, 2.62, 2.29 | 2.31, 2.34, 1.21 |
| `forward-core`, ns at the ingress | 207, 203, 206 | 225, 213, 221 |
| At the egress | 182, 180, 181 | 658, 742, 797 |

We traced neither the 1.21 nor the nine packets. Cuts were meant to lose no more than before, and do not in the simulator's 12 routers. Among 420 they lose 4.1 against 2.1.
As many cuts lose nothing, and the worst last 17 ms longer, which fits the 18 ms by which a network of that size now delays its suspicions. That delay is what ended the false alarms, so it stays.

The page's large scenarios ran on `10e3d0f`, but `peak-50.toml` on `250aafd` and `capacity-50.toml` on `fbf9098`. So did these on `10e3d0f`, once each:

| | Packets lost | Promises |
| --- | --- | --- |
| Cogentco's rings, 197 routers, 64 changes | 647 of 7.6 million | Held |
| Kdl's rings, 754 routers, 64 changes | 85 of 1.8 million | Held |
| The capacity scenario with 80% upgraded; on another host 0.7.0 delivered 37% | 107,397 of 13.6 million | Held, though the host ran out of CPU |

0.7.0 played `x3-crowded.toml` straight after 0.8.0. It was not judged either, lost 32,541 packets against 3,515, and withdrew 8 sound links against none. Its generators skipped 108,611 packets, against 203,703.

## Outages by the meter of 0.10.0 and earlier

That meter [counted the host's noise](outage-meter.md), and most of these cuts were repaired within 2 s. Its `--judge` option is now `--routers`.

Outages are from `bench/outage/run.py --series churn --runs 1 --seconds 20 --bin FOLDER --judge build/bin`, so 0.10.0's meter judged both releases. Every promise held in all six runs.
The hypervisor took much of some runs, and lateness follows that more than the release.

| 420 routers, one cell for each run | 0.10.0 | 0.9.0 |
| --- | --- | --- |
| CPU stolen in the worst second, % | 1, 21, 6 | 2, 13, 12 |
| 18 silent cuts: lost or late, median ms | 20, 105, 63 | 22, 31, 45 |
| The worst of them | 133, 401, 188 | 72, 97, 234 |
| Watched packets lost to those cuts | 0 | 0 |
| 12 told failures: lost or late, median ms | 1, 6, 9 | 1, 1, 15 |
| Packets undelivered, in a million | 8, 10, 18 | 7, 7, 9 |
| False alarms | 0, 57, 3 | 0, 1, 14 |
| The network's CPU for a change, ms | 145, 193, 168 | 147, 149, 166 |
| Idle cores | 1.1, 1.4, 1.4 | 1.3, 1.1, 1.2 |

Before the release's last fixes, on a calmer host, the cuts' medians were 19, 40 and 9 ms against 14, 22 and 15.

A silent cut's [disruption](../docs/guide/reports.md#outages), in ms. Each row is one run, unless it says otherwise.

**Times for which packets were lost or late are lower bounds, wherever the lab or the simulator of 0.9.0 or earlier measured them.** Its checker could cut an outage off at about 64 ms,
and count the rest as late with no event. So figures near 64 ms say nothing of which release is quicker. Counts of packets, verdicts and the comparison with FRR do not depend on that meter.

| | 0.9.0 | 0.8.0 |
| --- | --- | --- |
| 420 real routers on 32 cores, the first 32 s of `outage.toml`: median of 8 cuts, in three alternating runs | 17, 17, 31 | 57, 56, 63 |
| The network's CPU for a change in those runs, ms | 99 to 147 | 889 to 956 |
| The cuts' worst | 51, 64, 105 | 118, 96, 67 |
| Told failures in those runs, median | 21, 4, 23 | 27, 51, 44 |
| Packets lost in those runs, in all | 42, 74, 79 | 36, 97, 59 |
| Healthy link ends costed out; the hypervisor took time from the third runs | 0, 0, 25 | 0, 0, 0 |
| 754 real routers on Kdl's rings, median / worst | 69 / 158 | 142 / 327 |
| 24 real routers on four busy cores, 8 cuts by `bench/peers/compare.py`, median / worst † | 18 / 107 | |
| The same 8 cuts, simulated † | 2 / 13 | |
| 16 cuts of `outage.toml`, simulated under light traffic † | 2 / 16 | |

† Before the release's last changes. On a busy host most of the time is the host's own, since any late packet within 100 ms of a cut's prolongs it.
`bench/outage/stages.py OUT REPORT` splits a lab run's failures into stages. [The journal](witness-on-real-hosts.md) has each change's gain.

The rest of this section is of 0.8.0 and earlier. `make bench-outage` takes an hour. These are three alternating runs of each version, on the same events: `bench/outage/run.py --series churn --runs 1 --seconds 30 --reports DIR`, at 5 changes a second.
All routers share one Zen 3 machine, about 90% busy, and carry 2 million flows at 400,000 packets/s and 100 watched pairs at 1,000 each.
[Times](../docs/guide/reports.md#outages) are in ms, median / worst. Every promise held.

| Event | Version | Lost | Lost or late | Packets lost, mean | Events that lose none |
| --- | --- | --- | --- | --- | --- |
| Link fails, ends told (73) | 0.8.0 | 0 / 15 | 29 / 83 | 1.0 | 89% |
| | 0.7.0 | 0 / 12 | 17 / 93 | 0.7 | 85% |
| Silent cut (60) | 0.8.0 | 0 / 57 | 61 / 119 | 4.1 | 92% |
| | 0.7.0 | 0 / 40 | 50 / 95 | 2.1 | 92% |
| Cost change (128) | 0.8.0 | 0 / 8 | | 0.1 | 99% |
| | 0.7.0 | 0 / 0 | | 0 | 100% |

So a cut loses about twice as many packets as on 0.7.0. To raise no false alarms, 0.8.0 routes round one 18 ms later among 420 routers (rule L4).
It also holds a pair's packets while a silence may be a false alarm. Over 80 simulated cuts on the compass map, they were lost or late for 24 ms at the median
and 124 at p90, against 14 and 26; 325 were lost, against 350.
With `fast_reroute`, one run of 50 s lost no packet in 34 told failures, and 0.3 for each of 35 cuts.

Hubs on that machine wait for a core, so packets are late with no failure too: after a cost change, for up to 2.2 s in all.

| Cost | 0.8.0 | 0.7.0 | Limit |
| --- | --- | --- | --- |
| False alarms in a run | 0 | 29 (9-39) | |
| Packets undelivered | 0.0028% | 0.0017% | |
| Packets downgraded; reordered | 0.013%; 0.011% | 0.014%; 0.007% | |
| Network's CPU for a link's change, on this other machine and workload | **516 ms** (509-742) | 493 (486-707) | 300, missed |
| Idle cores, whole network | **2.37** (2.30-2.61) | 2.30 (2.22-2.37) | 2, missed |
| Largest router, proportional set size | 4.9 MiB | 4.8 | 7, resident |

`bench/outage/run.py --simulate --series failures --pps 2000` has fibre delays but no shortage of CPU. Cells are disruption in ms, median / worst,
and the share of events that lose no packet. † has 250 probes a second, and so misses short losses.

| Simulated | Events of each kind | Told | Cut | Pause | Crash |
| --- | --- | --- | --- | --- | --- |
| Corvel | 49-50 | 0 / 2 (86%) | 14 / 25 (96%) | 24 / 46 | 24 / 51 |
| With `fast_reroute` | 49-50 | 0 / 1 (98%) | 13 / 20 (98%) | 19 / 44 | 21 / 37 |
| `corvel-uneven` † | 9-10 | 0 / 4 (80%) | 20 / 28 (80%) | 24 / 40 | 24 / 48 |
| Long rings (Cogentco) † | 14-16 | 4 / 36 (36%) | 24 / 44 (36%) | 36 / 116 | 28 / 100 |
