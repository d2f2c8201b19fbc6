# Benchmarks of earlier releases

These were in the manual until 0.11.0, whose own figures are in [the benchmarks](../docs/reference/benchmarks.md). Those that name no release are from 0.10.0 or earlier, most of them from 0.7.0. Figures for 0.8.0 were measured before its last few fixes.
The network is Corvel: 420 routers and 857 links with fibre delays, half upgraded, at default settings. The machines are virtual, with 32 AMD EPYC threads, Zen 3 or Zen 5. Brackets give the range over runs. [Past runs](past-runs.md) has still earlier ones.

## What 0.10.0's fixes cost

Each figure is of three runs that alternate with 0.9.0's, on 32 AMD EPYC threads. The later sections give the methods, and figures of earlier releases.

| [Forwarding](#forwarding) and [customer to customer](../docs/reference/benchmarks.md#customer-to-customer) | 0.10.0 | 0.9.0 |
| --- | --- | --- |
| In transit (`imix`), millions a second | 1.72 (1.46-2.05) | 2.13 (1.43-2.49) |
| The same, encrypted | 1.64 (1.55-1.79) | 1.44 (1.42-1.95) |
| `tcp1`, Gbit/s | 6.9 (5.7-7.1) | 7.1 (6.9-8.2) |
| `tcp16` | 7.1 (5.1-8.0) | 7.2 (7.0-7.8) |
| `four-workers-tcp16` | 6.8 (4.4-7.2) | 7.2 (5.8-7.6) |
| `voice` | 5.9 (4.0-6.6) | 6.7 (5.6-8.1) |
| Round trip in `tcp16`, median ms | 9.4 (8.4-12.6) | 7.8 (5.9-9.2) |
| `small`, thousands a second | 480 (403-502) | 562 (418-587) |

The ranges all overlap. Small packets were about a tenth slower in another three runs too, but transit was not.

These ran before the release's last fixes, each release judged by its own lab:

| Scenario | 0.10.0 | 0.9.0 |
| --- | --- | --- |
| `capacity-50.toml`: runs that held every promise | 6 of 6 | 4 of 6 |
| Packets lost, of 13.6 million | 2,001 to 8,408 | 2,075 to 7,555 |
| `hosts/x3-lighter.toml`, 1,260 routers: packets lost, of 16.8 million | 5,130 to 30,605 | 7,416 to 28,474 |

No run of 1,260 routers broke a promise, but none is judged, since the generators lacked CPU and skipped up to 1% of the packets.
On 0.10.0, the 4,200 simulated routers of `x10-simulated.toml` lost 21 of 1.7 million packets and held the four promises that it tests. [The journal](earlier-releases.md#what-the-fixes-cost) has the other costs.

## FRR and BIRD

FRR 8.4.4 and Plantain run on 24 routers of Corvel, a namespace each, with the same fibre delays, probes and events. FRR has its fastest timers and forwards
in the kernel, which lacks the MPLS that TI-LFA needs. Faults last 1 s. Times are from the first lost or late packet to the last, but for pauses of over 100 ms, in ms, median / worst, over 20 to 40 events; the longest pause of 13 TCP streams is over 8 cuts.

| | Told failure | Silent cut | Packets lost per cut | TCP's pause |
| --- | --- | --- | --- | --- |
| Plantain | 6 / 356 | 27 / 409 | 14 | 34 / 42 |
| With `fast_reroute` | 1 / 57 | 16 / 74 | 0 | 29 / 37 |
| FRR, OSPF, BFD 20 ms | 5 / 13 | 55 / 62 | 175 | |
| FRR, OSPF, BFD 10 ms | 9 / 713 | 32 / 65 | 105 | 39 / 63 |
| FRR, IS-IS with LFA, BFD 10 ms (TCP: 20) | 142 / 592 | 58 / 149 | 181 | 245 / 276 |

Other work overloaded the machine, so the routers ran at nice -15 and the worst cases are mostly the host's. It made Plantain's packets late even
with no failure, and BFD at 10 ms gave up healthy links. On all of Corvel, short of CPU, a cut cost FRR's OSPF 138 / 298 ms from first loss to last,
and BIRD 2.0.12's 1,012 / 1,834. [The journal](outage-steps.md) has every run.

```sh
sudo apt-get install frr bird2 nftables python3-scipy
make build && cmake --build build --target peers
sudo bench/peers/compare.py plantain bench/peers/scenarios/single-1.toml >plantain.json  # TCP: --tcp, single-2.toml
sudo bench/peers/compare.py frr --bfd-ms 10 --spf-throttle "0 0 0" bench/peers/scenarios/single-1.toml >frr.json
bench/peers/summarise.py plantain.json frr.json  # The other stacks are frr-isis and bird.
```

## Forwarding

`make bench-forward` runs pinned routers on loopback, with authentication and 2 million flows, and verifies every byte. Rates are millions
of packets a second of the router's CPU time, the kernel's share included.

| One Zen 3 core, in seven alternating runs | 0.9.0 | 0.8.0 |
| --- | --- | --- |
| In transit (`imix`), millions a second | 2.13 (1.45-2.24) | 2.14 (1.57-2.34) |
| In transit, in memory (`forward-core`), ns a packet | 245 (239-411) | 229 (227-241) |
| At the egress, in memory | 323 (297-499) | 755 (671-975) |

The egress also remembers every packet (rule P3). `forward-core` passes datagrams as each version's worker does: in bursts now, and singly on 0.8.0.
Loopback passes a burst whole, like a card with offloads; without one, the row `no-gro` is the nearer guide. No real card was measured.
`bench/forward/corvel.py` loads all of Corvel, and `bench/forward/two_machines.py` two machines.

## Encryption

`bench/forward/run.py imix --encrypt` encrypts all the links of a router in transit. On one core of an AMD EPYC it forwards 1.83 million packets a second (1.48-2.01), against 2.16 (1.86-2.35) in plain text: four runs in turns.
Between two edges, sixteen TCP streams reach 5.0 Gbit/s (4.7-6.0) against 5.1 (4.5-5.7).

## Stock routers

The share of upgraded pairs that spread, from `plantain plan MAP --igp PROTOCOL --upgraded SHARE --seed N`, over six rollouts, or three for Corvel. Each cell is for 10% / 20% upgraded.

| Map | Legacy `plantaind` | Stock OSPF | Stock IS-IS | Most ports |
| --- | --- | --- | --- | --- |
| Corvel | 100 / 100 | 100 / 100 | 100 / 100 | 137 / 146 |
| 60 drawn routers | 100 / 100 | 100 / 100 | 83.3 / 100 | 32 / 32 |
| Deltacom | 79.4 / 85.8 | 79.4 / 85.8 | 71.5 / 79.1 | 41 / 44 |
| Cogentco | 51.2 / 61.5 | 51.1 / 61.5 | 45.3 / 55.5 | 37 / 32 |
| Interoute | 83.3 / 82.7 | 83.3 / 82.7 | 75.5 / 75.9 | 32 / 32 |
| Geant | 66.7 / 61.9 | 66.7 / 61.9 | 47.2 / 50.0 | 25 / 32 |
| Rocketfuel 1755 | 74.5 / 75.9 | 69.0 / 75.9 | 62.5 / 74.1 | 43 / 46 |

The rest is from `bench/stock/run.py --pps 500`: 40 drawn FRR routers on default timers, ten of them upgraded, on three cores of a busy machine. In both protocols all 90 pairs spread by the interfaces' counters, and every tunnel's risk groups matched the kernels' routes.

Each silent cut lasts 1.3 s. These runs had two rollouts, no fibre delay, and `plantaind` under `chrt -r 1`. At a *dead end*, some path meets the cut at a box [that could only send its packets back](../docs/reference/limits.md#a-cut-among-stock-routers-can-strand-packets-at-a-box).

| | Cuts | Packets lost | Duplicated | Most late, in ms: median cut / worst | Plain packets lost |
| --- | --- | --- | --- | --- | --- |
| OSPF | 34 | 0 | 0 | 24 / 39 | 27,300 |
| OSPF, at dead ends | 18 | 95 | 0 | 20 / 43 | 13,000 |
| IS-IS | 33 | 6 | 0 | 23 / 39 | 26,000 |
| IS-IS, at dead ends | 16 | 65 | 0 | 22 / 63 | 11,700 |

With fibre delay, on cores that other work had filled, cuts raised dozens of false alarms. The median cut was then 40 to 275 ms late, and the worst 1.3 s, with up to 918 packets lost. It has not been measured with delay on a quiet machine, nor on Corvel.

| Worst of each, with fibre delay | OSPF | IS-IS |
| --- | --- | --- |
| Packets are lost after `plantaind` is killed / frozen / stopped, for ms (three times each) | 674 / 476 / 0 | 790 / 574 / 0 |
| After FRR restarts, for ms longer than plain ones (once) | 0 | 220 |
| From one box's database changing until it has all boxes' new risk groups, in ms (twice) | 354 | 1,136 |
| An idle box with 9 or 7 ports on average, in % of a core: mean / most | 1.1 / 1.5 | 0.8 / 1.0 |

The last includes the kernel's work in carrying its datagrams through the stock routers' namespaces.

## Prefixes

Two routers in namespaces on four cores, with 1 Mbit/s between them. One has 990,000 routes by one circuit. The time runs from the command that fails the circuit until a packet reaches the other owner.
It is `failover_s()` in `tests/e2e/routing/test_prefix_groups.py`, with that count. The ranges are of three runs, on a host that was at times short of CPU.

| The circuit | 0.9.0 | 0.8.0 |
| --- | --- | --- |
| Loses its carrier | 6 to 51 ms | 2.0 and 2.8 s |
| Is shut down | 5 to 10 ms | 3.7 s |
| Loses its carrier, and is used through a next hop object | 182 to 348 ms | 3.5 s |

With a next hop object, Linux removes all the routes before it tells of the carrier.

## Verdicts on full links

`link_suites full` overloads a sound link for 10 s in virtual time, with its capacity not stated or stated too high. Any verdict on it is false. Silences are not counted where hosts stall.

| | Seeds | Taken for silent | Graded lossy |
| --- | --- | --- | --- |
| 0.8.0 | 1 to 600 | 30.5% | 25.8% |
| 0.9.0 | 50,001 to 50,300 | 0 | 1% |

## A crowded host

`plantain lab run scenarios/outage.toml`, cut to its first 32 s and with repairs after 0.5 s, in three alternating runs on a 32-thread AMD EPYC. A hypervisor took up to 11% of 0.8.0's third run, and 1.4% of 0.9.0's.

| | 0.9.0 | 0.8.0 |
| --- | --- | --- |
| Routers' cores | 16.4, 15.6, 17.4 | 25.7, 25.1, 23.6 |
| Watched packets late with no event, thousands | 18, 9, 58 | 99, 95, 239 |
| Sound links costed out | 0, 0, 25 | 0, 0, 0 |
| Idle cores, in the first second after convergence | 1.23, 0.97, 1.20 | 2.02, 2.21, 2.65 |

[The pauses](../docs/internals/forwarding.md#crowded-hosts) that save those cores add about 2 ms to each hop. Lateness is counted from a path's median, and does not show that.

## Short of CPU

`bench/faults/levelling.py crowded PPS... --cores 6` plays `scenarios/crowded.toml` with 420 routers on six cores. Any further cores run the traffic.
Figures are thousands of packets a second delivered within 1 s, after the first 3 s, in one run each on an AMD EPYC.

| Offered | Delivered | Sound links costed out |
| --- | --- | --- |
| 550 | 547 | 5 |
| 1,100 | 588 | 3 |
| 2,200 | 297 | 2 |

No sound link was withdrawn. 0.8.0 delivered 2 to 3 of 600 or 1,200, and withdrew up to 2,300.
On three slower cores, of which idle routers alone take over one, 0.9.0 too collapses and withdraws sound links.

## Paths

Build these with `ninja -C build NAME`; they are in `build/bench/`. Times are on Zen 5, and ranges cover 20 to 80% upgraded.

| One upgraded router | 420 routers | 1,260 | 4,200 |
| --- | --- | --- | --- |
| `paths_churn TOPOLOGY`: CPU per change, ms | 0.06-0.07 | 0.07 | 0.20-0.33 |
| Memory for paths, MiB | 0.2-0.5 | 1.6 | 3.3-9.9 |
| `paths_obstacles --routers N`: all pairs decided in the worst draw, CPU s | 0.22 | 0.32 | 0.95 |

`paths_obstacles` puts a ring of mostly legacy routers between a source and a dense mesh, 5 to 80% upgraded. Each figure covers at least 1,000 draws from
`--seed 500000`, and as many with `--near-mesh` at half the routers, on a busy host.

`paths_classes topologies/corvel.json --upgraded SHARE --routers 10` runs one [class](../docs/guide/policy.md). At 20 to 80% upgraded it costs a router 0.1-0.2 ms a change with `shortest`, 0.3-0.5 with `avoid` too, and 0.3-0.7 with `fastest`.
With one link in 50 tagged, `avoid` is honoured for 100.0% of the pairs. With delays of 0.5 to 1.5 times the cost, `fastest` is for 94.0 to 99.9%. These are single runs on a busy machine.

`paths_risks topologies/corvel-x10.json --kind KIND --upgraded SHARE` draws [risk groups](../docs/guide/risk-groups.md) over 4,200 routers, and plans all the pairs of ten sources, here on a busy host.

| Kind, upgraded | Groups that a pair shares, by links alone | Now | A source's CPU s, median and worst |
| --- | --- | --- | --- |
| `trenches`, 20% | 7.4 | 0.37 | 0.28, 0.73 |
| `trenches`, 80% | 8.3 | 0.84 | 0.19, 0.30 |
| `tunnels`, 10% | 13.5 | 0.16 | 0.05, 0.08 |
| `scattered --groups 64 --sources 1`, 80%, where the search meets its bound | 7.4 | 3.1 | 7.0, and 1.5 for the first pairs |

`paths_load TOPOLOGY --upgraded SHARE` routes a traffic matrix over the planned shares, for five random rollouts.
`bench/paths/coverage.py FILE...` counts pairs over ten. The public maps are from the
[Internet Topology Zoo](https://github.com/mroughan/InternetTopologyZoo) and [REPETITA](https://github.com/svissicchio/Repetita).

| Upgraded | 20% | 50% | 80% |
| --- | --- | --- | --- |
| Fullest link, where all-legacy is 1: Corvel | 0.99 | 0.86 | 0.74 |
| Three Rocketfuel maps | 0.99-1.01 | 0.95-1.00 | 0.90-0.99 |
| Added delay on Corvel, p99, ms | 3.4 | 2.9 | 2.9 |
| Pairs whose disjoint paths are uncarriable, on twelve maps | 0-30% | 0-0.8% | 0 |

## Capacity

The highest `load` tried at which `plantain sim` held every promise, at 60,000 packets a second, with a gravity matrix on Corvel and AS1755's own demands.
A busy link packs its datagrams fuller, which is why all-legacy routing passes 1. ECMP's gain is `plantain plan`'s estimate.

| | All legacy | Upgraded | Gain | ECMP's gain |
| --- | --- | --- | --- | --- |
| Corvel, 20% upgraded | 1.1 | 1.48 or more | 1.35 | 1.01 |
| 50% | 1.1 | 2.35 or more | 2.1 | 1.01 |
| 80% | 1.1 | 4 or more | 3.6 | 1.01 |
| AS1755, 50% | 1.15 | 1.9 | 1.65 | 1.02 |

Those were measured before later link rules. With them, one run of AS1755 at 1.9 delivered 99.986% and broke recovery.
Under 0.005% of packets were reordered. Real routers carried AS1755 at 1.43 and 300,000 packets a second. On Corvel, half upgraded, 1.75 (`scenarios/capacity-50.toml`)
nearly fills a 32-core host. On 0.8.0 one run held every promise, and lost 1,647 of 13.6 million packets with the host 84% busy. On another host 0.7.0 broke recovery in two runs of two.
Give it an idle host: on a shared one, 0.7.0 delivered as little as 2%.

`bench/capacity/tcp.py` sends 48 TCP flows over ways of 120 and 20 Mbit/s. They get 85 to 86% of the sum, and 64 to 82% on a saturated host.
`bench/capacity/large_flows.py --first-seed 1001 --seeds 20 --seconds 20` plays twelve cases of a few large flows that have room. None of its 240 runs lost over 0.1% after 2 s; 0.8.0 did in 162.
`bench/capacity/prices.py --first-seed 50001 --seeds 16` plays fourteen cases of many small flows. 14 of its 224 runs lost over 0.1% after 2 s, 11 of them on a link of 1 Mbit/s with no stated rate.
`paths_balance SCENARIO` shows how soon and how calmly prices settle, in a model without packets.

## Link rates

`build/bench/link_suites SUITE --first 50001 --seeds N` plays one link in virtual time, so the figures do not depend on the host. No capacity is stated correctly in `full` and `tcp`.

| Suite | Seeds | Result |
| --- | --- | --- |
| `campaign`: troubles in combination | 2,400 | 3.5% lose a packet or misjudge the link from 2 s after the last change. |
| `full`: overloaded by 1.2 to 4 times | 300 | 91% of the rate arrives in time; 0.7% deliver under half. |
| `room`: up to 30% loss, a wavering delay, stalls | 480 | 3.3% of packets are lost; 79% of runs lose under 0.1%. |
| `tcp`: flows that respond to loss and marks | 120 | 97% of the rate is used. In the median run, voice waits 3.9 ms at p90. |

## History

Among 4,200 routers at 50 changes a second, keeping [events](../docs/guide/incidents.md) takes 2 µs a change, or 0.01% of a core, with warm caches (`build/bench/history-cost`).
Asking for all 16,384 holds the control thread for 1.4 ms, beside its copy of the database. They are worded on another thread.

## Planning

On 150 drawn networks of 3 to 8 routers, `plan --without` missed the share that simulated routers lost by 0.2 points on average, and 3.1 at worst. At 95% of the planned capacity they lost at most 2%.
The comparisons below are of earlier releases.

`bench/capacity/run.py SCENARIO --thin 3 --seconds 18` compares [`plan`'s capacity](../docs/guide/rollout.md#what-the-capacity-means) with the simulator's.
On twelve rollouts of six maps, eleven were between 4% under and 6% over; with a few large flows on Interoute, it was 14% over.
Corvel at 80% is known only to be at most 18% over.

| Traffic carried by `plan`'s estimate: its order / three random rollouts | 5% upgraded | 10% | 20% |
| --- | --- | --- | --- |
| Corvel, with the traffic of `scenarios/capacity-50.toml` | 2.84 / 1.20 | 3.90 / 1.44 | 4.56 / 1.89 |
| AS1755 | 1.31 / 1.00 | 1.71 / 1.07 | 1.82 / 1.37 |
| AS3967 | 1.56 / 1.10 | 1.88 / 1.35 | 1.87 / 1.68 |
| AS1239 | 1.53 / 1.17 | 1.53 / 1.17 | 1.53 / 1.26 |

`bench/what_if/run.py --upgraded SHARE --load LOAD` compares [`plan --without`](../docs/guide/what-if.md) with 12 real routers that are offered 102 Mbit/s. Each cell is the Mbit/s lost without the worst link, the third and the sixth, in one run each:

| Upgraded | Load | By the plan | In the lab |
| --- | --- | --- | --- |
| None | 1.2 | 6.6, 6.5, 5.5 | 7.0, 6.9, 5.6 |
| None | 1.8 | 23.5, 21.4, 20.5 | 23.9, 22.3, 21.1 |
| Half | 1.8 | 8.8, 8.8, 5.5 | 10.0, 9.9, 4.5 |
| Half at 1.2, and all at both | | 0 | 0 |

On four cores, `plantain plan scenarios/capacity-50.toml` takes 3.4 s with `--loads`. With `--each-failure` it tries about ten of its 1,277 failures a second.

## Large scenarios

One run each of 0.8.0, on one Zen 5 machine: `plantain lab run SCENARIO`, unless another command is given.

| Routers | In `scenarios/` | Packets lost | Promises |
| --- | --- | --- | --- |
| 420 | `peak-50.toml` | 1,023 of 19 million | Held |
| 420 | `stalls.toml` | 0 of 15 million | Held |
| 420 | `faults.toml` | 10,714 of 18 million | Held |
| 420 | `hosts/replacement.toml`, on 60 namespaces: `sudo bench/hosts/run.py SCENARIO --faults --replace` | 68,054 of 66 million | Held |
| 4,200 | `x10-simulated.toml`, by `plantain sim`: 130,000 packets/s | 22 of 1.7 million | Held |

On the Topology Zoo's Kdl, 754 routers on long rings, 0.9.0's cuts took 69 ms at the median and 158 at worst, and a change 807 ms of the network's CPU.

## Many machines

Each row is one [run on several hosts](../docs/guide/lab.md#on-several-hosts) of a scenario in `scenarios/hosts/`, with half of the routers upgraded.
The hosts are virtual machines of four cores, joined by tunnels in user space that add about 2 ms to a round trip. Their speeds differ up to twofold,
and the hypervisor took a quarter of the median one's CPU in its worst second. The outages are lower bounds, since 0.9.0's meter could cut one off at about 64 ms, and the packets that are late with no event include the rest of them.

| Routers | Machines | Scenario | Delivered, packets/s | Cuts | Lost or late, median / p99 ms | Late with no event | Routers' cores | Largest router, MiB | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 420 | 60 | `cuts.toml` | 150,000 | 336 | 18 / 65 | 1% | 38 | 10 | Held; no restarts |
| 420, on 0.8.0 | the same | `cuts.toml` | 150,000 | 336 | 42 / 110 | 2% | 38 | 8 | Held; no restarts |
| 420 | the same | `outside-faults.toml` | 530,000 | 6 | 1 / 14 | 4% | 43 | 11 | Held |
| 4,200 | 175 | `x10-all-flows.toml` | 486,000 | 228 | at least 64 / 268 | 14% | 187 | 31 | Held |
| 4,200 | 175 others | `x10-all-flows.toml` | 483,000 | 224 | at least 64 / 879 | 22% | 216 | 36 | **Recovery broke**; not judged |

`x10-all-flows.toml` sends 20 million flows at a quarter of the full packet rate, with 50 changes a second. In its last row, the hypervisor took up to 80% of one machine, and its generators fell behind.
In `cuts.toml`, 51 healthy link ends were costed out for a moment, and 10 on 0.8.0. Nothing has run on 1,000 machines.

In the last three rows whole machines fail too. The worst watched pair lost packets for this many ms:

| Routers | A machine loses power | It freezes for 5 s | It wakes | It restarts, once with an empty disk | Five are partitioned off | They rejoin |
| --- | --- | --- | --- | --- | --- | --- |
| 420 | 21 | 55 | 156 | 75 | 67 | 458 |
| 4,200, in the run that held | 143 | 193 | 414 | 2 | 385 | 2,958 |

Ending the partition itself took 0.5 and 2.8 s.
