# An independent check of the promises

The lab's checker believes the routers' own traces, and was written beside them. A router that sent one thing and
recorded another would pass. So `tests/wire` was written without reading the router's source, from the list of
promises and the manual, and takes a packet capture as its record of what clients sent and got back.
[tests/wire/README.md](../tests/wire/README.md) has the method.

## The acknowledged links

A packet may now leave one router twice, so the checker had to learn which copy counts. It believes only the far end's own signed report:
a hop is no visit if a captured acknowledgement refuses one of its datagrams, and the second copy must leave after that report reached the sender.
Every other hop counts as accepted. The simpler rule, to keep the last copy, would pass a router that duplicates.

| Promised | Checked by |
| --- | --- |
| 1, with repair and hand-over | `no_revisit`, `handed_over_only_with_proof`, `refused_is_never_accepted`, `delivered_once_to_the_owner` |
| A counter has one body, across key rolls, restarts and MTUs | the decoder, on every datagram; seven forged second copies show that it tells |
| 2, with stamps in transit | `exact_path`. Only the last `links` run had open IDs: 141 packets. |
| 3 and 4, with stalls that excuse nothing, and links that drop only data | `recovery`, `failed_links_unused`, `spreading`; `planned_changes_lose_nothing` through the first twelve stalls |
| 5 | `restart`, as before |

Every run is below. The machine's 32 cores were shared with builds and other networks; *load* is its one-minute average at the start and the end.
**No run broke promise 1 or 5, or reused a nonce.** The reports of `exact_path` that were read were of packets for a shared prefix that went to another owner than the nearest.

| Commit | Run | Load | Packets | Handed over | Result |
| --- | --- | --- | --- | --- | --- |
| adb0389 | `mixed` | 47, 32 | 229,695 | 105 | passed |
| | `links`, 16 routers | | 200,088 | 726 | promises held; route checks failed round the stalls (a) |
| afdb533 | CI's `mixed`, `restarts` | 21, 25 | 340,692 | 749 | passed |
| | CI's `stale`, `lab` | | 453,933 | 2,228 | promises held; 1 and 5 pairs out of order (4); one answer counted twice (b) |
| | CI's `links` | | 149,616 | 1,608 | promises held; (a) |
| | CI's five hosts, `--reorder 10` | | 149,209 | 31 | **3: 1,124 of 61,416 lost. 4: 28 of 42 pairs** (1) |
| a716456 | five hosts, `--reorder 10` | 195, 654 | 150,124 | 40 | **3: 174 of 60,324 lost. 4: 24 of 42** (1); (c) |
| | five hosts, no reordering | 195, 654 | 149,719 | 45 | passed but for (c) |
| | the same again | 618, 268 | 149,951 | 58 | passed |
| | `mixed` 2, `--stalling 3` | 195, 708 | 229,921 | 1,036 | promises held; 1 pair out of order (4) |
| | `stale` | 618, 174 | 133,210 delivered | 608 | passed |
| | `links` 3, 24 routers, 20%, `--stalling 3` | 618, 200 | 205,283 | 2,360 | **3: 10 of 65,696 lost** to the trail rule, in two stalls that overlapped |
| | `links` 2, 40 routers, 80%, `--ballast 30000` | 618, 86 | 210,449 | 1,004 | **3: 63 of 78,672 lost**, at routers with queue drops and no limit on their links |
| f1bba2c | five hosts, `--reorder 10` | 195, 141 | 150,948 | 34 | none lost. **4: 24 of 42** (1) |
| | `links` 3 as above | 195, 133 | 211,143 | 2,004 | none lost; 3 pairs out of order (4); a route stayed off a link after a stall (3) |
| | `links` 2 as above; `links`, 16 routers | 195, 141 | 381,161 | 1,855 | passed |
| | `restarts` 4, 60 routers, `--stalling 2` | 195, 108 | 189,000 | 559 | 2 packets went to a prefix's other owner during stalls (a) |
| 50172fa | CI's seven networks | 29, 300 | | | **All failed**, all but one on promise 3. Other work starved the machine: the clients managed as few as 54% of their packets, and single hops took a second. |
| a491dff | CI's `stale`, `restarts` | 782, 37 | 264,675 | 355 | passed |
| | CI's `mixed`, `lab`, `links` | | 725,133 | 1,878 | promises held; 1, 5 and 2 pairs out of order (4) |
| | CI's five hosts, `--reorder 10` | | 148,534 | 21 | none lost. **4: 27 of 42** (1) |

Once, by hand, on afdb533: two routers, 20% loss of data, and the kernel's MTU lowered to 1,300 and restored five times. All 4,500 packets came once, after 1,281 repairs, and no counter had two bodies.

What was found in the router:

1. **Reordering is taken for loss.** With 10% of frames 10 ms late and none lost, links between hosts turn `lossy` about a hundred times in a run, and flows stop spreading.
   A datagram counts as lost 4 ms after a round trip, plus jitter, and nothing takes that back when the first copy arrives. The load is not the cause: without reordering
   the same run passed beside it. The losses ended when the rate finder's trials were made short.
2. **A router's own stall revives a failed link.** `SilenceWatch::excuse` restarts the silence even of a link that is already suspect. In a triangle with default timers,
   block one link's data port and stop both its ends for 30 ms five times a second: it went `suspect -> up` 26, 21, 3, 13 and 8 times in 6 s. In the most starved of those five runs,
   76 datagrams entered it after the 2 s and 11 of 773 packets were lost. With one end stalling it is withdrawn in time.
3. **One stall that loses datagrams can grade a link as lossy**, and it then stayed out for 2.5 s.
4. **A packet that waited in a router is passed by later ones of its flow**, on the same path, at a change: up to 5 pairs in a run. Held and taken-back packets
   come back after the new routes are in use. Order was not a requirement, and the check is left as it was.

And in the checker: (a) routes rightly avoid a stalled router, so the checks of routes, marks and nearest owners now rest for 1 s after a stall of its own making, and no check of loss does;
(b) a probe's answer can be handed over too; (c) where a host's record is lost, so is the last link of a report to it, so a refusal now counts wherever it was seen.

### A second look

Every run is below again. The kernel shares the cores between login sessions first, so nice alone protects nothing. *Raised* runs had a scheduling group of their own, at nice -10.
A network takes 2 to 3 cores, and CI's seven start together.

| Commit | Run | Load | Packets | Result |
| --- | --- | --- | --- | --- |
| 1508fae | CI's seven networks | 60, 205 | 1,222,264 | **13 of 78 tests failed.** 3: 43,303 of 228,781 lost in the six with the trail rule; 4: 1 of 111 pairs; 32 pairs out of order. All stalled at once, for a second a hop. |
| 807b2ec | five hosts, `--reorder 10`, raised | 79, 72 | 149,744 | promises held; the checks of routes and marks failed round hops of up to 0.3 s |
| bb6c19f | CI's seven, raised together | 58, 131 | 1,429,189 | **11 of 79 tests failed.** 3: 3,914 of 323,396 lost; 4: 1 of 198; 15 pairs out of order; 7 reports of `exact_path`, of which the three read went to a shared prefix's other owner. Hops took up to 2 s. |
| | five hosts, `--reorder 10`; `mixed`; each raised alone | 57, 302 | 379,312 | passed |
| | `stale`; `links`; `restarts`; the same | 172, 112 | 433,943 | passed |
| 9ff376c | `lab`, the same | 108, 75 | 325,607 | passed |
| 5076d88 | CI's seven, raised together to -18, on a quiet machine | 3, 29 | 1,465,311 | **all 79 tests passed**; none of 363,717 due packets lost |
| c87d798 | The same, without the doctored records | 16, 59 | 1,463,728 | promises held, and none of 362,210 lost; on five hosts 44 routes and marks **failed**, and those that were read came as router 1 stalled for 75 ms |

The same programs fail together and pass apart, so the failures are put down to the cores. No run broke promise 1 or 5, and reordering no longer stops flows from spreading.

- **Order.** In each of 14 swaps that were decoded, the earlier packet left one router late, and had been on no other link. It most likely waited in a quiet link's queue
  while its route moved for another reason: a queue is taken back only when its own link fails. No pair of a passing run was swapped.
- **Three checks were tightened.** A repaired packet may fall behind, but no longer pass an earlier one. In a stable network `stretch_blocked` needs a troubled link or the trail on that very stretch;
  any legacy router could claim it. And the simulator allows no other link of equal cost while nothing changes.
- **The rest after a stall is needed.** Without it one `links` capture fails 61 of 5,723 routes, and with 0.25 s none. It stays at 1 s, since a return may take 400 ms.
- **The campaign's rate limits leave room**, twice the whole network's traffic, so they hardly ever fill a link. Without that, 2 of 1,000 seeds broke promise 3, on default routes over a full link that had a way round.
- **The campaign on de0f14c failed 4 of 2,500 seeds** (1000 to 1999, 5000 to 6499). In 1735 and 6017 a link with no limit was paced to 0.6 Mbit/s after stalls, which broke promise 3; both pass on c87d798. In 5276 and 6001 stalls kept a pair from spreading.
- **The soak's rule is looser in the mean than 0.6.0's**, and tighter for one router. It passes 2 KiB a minute in every router, and steps that a rest gives back, at 440 s or 2,000 s. The old rule caught those.

## Result on 0.6.0

The router of commit a5ccd8b (0.6.0): 27 runs, all listed here, and **all passed every check**. The machine was 12 threads of a Zen 5 whose other threads
ran other work. Up to four small networks ran at a time, or two larger ones while others were being judged.

| Where | Runs, with the share upgraded where it is not 50% |
| --- | --- |
| One machine, 30 routers | `relapse` 701, 704 (20%) and 709 (80%); `mixed` 703 (20%); `stale` 702 (80%), 713 (20%) and 1, which CI uses; `restarts` 710; `--lab` 707, 712 (80%) and 716 (20%) |
| | 719 `waves --pinned`; 720 `mixed --ballast 50000` (80%); 714 `restarts --tun --ipv6` (20%) |
| | A third of the routers at 0.5.0: 705 (80%) and 715 `relapse`, 706 `restarts` (80%), 708 `stale`, 711 `mixed --tun --ipv6` |
| | At 0.4.0: 717 `waves` (80%). At 0.3.0: 718 `restarts` |
| 100 and 160 routers | 723 `relapse`; `obstacle_relapse` 9125, 9197 with a third at 0.5.0, and 9197 without. Those two seeds are known hard networks, and so not fresh. |
| Five namespaces | 721 `--reorder 10 --waves 2`; 722, with a third at 0.5.0 |

| Judged | 30 routers | 100 and 160 | Namespaces |
| --- | --- | --- | --- |
| Packets that clients sent | 5,825,847 | 1,265,861 | 713,019 |
| Ballast beside them, only counted | 1,817,501 | 0 | 0 |
| 1: journeys | 5,559,571 | 1,256,883 | 703,456 |
| 2: stamped packets and probes | 3,215,303 | 858,711 | 317,710 |
| of those, marked on a link | 62,748 | 485 | 1,501 |
| 3: packets due in settled windows, none lost | 2,365,166 | 661,811 | 273,487 |
| 4: pairs | 984 | 714 | 153 |
| 5: advertisements | 87,745 | 9,649 | 32,118 |
| Flows compared across the forgetting of spare paths | 10,080 | 791 | 378 |
| Replayed or altered datagrams | 528,339 | 137,832 | 317,523 |

There were no real machines, `--stalls`, stock socket buffers or uncarriable pairs. A plain `obstacle` run was planned, and left out for lack of time.

### A failure that returns

0.6.0 forgets spare paths after 5 s of quiet, and promises that this moves no flow. Flows were compared only from 5 s on, which could miss that moment.
So `forgetting_moves_no_flow` starts at 4 s, and the `relapse` ordeals repeat one failure after the forgetting and during it.
The wire cannot show that a path was forgotten, only that traffic was none the worse.

In seed 701 the failure broke a path of 172 of the 182 stamped pairs that stayed connected. Its three occurrences lost 106, 119 and 100 packets between such
routers of either mode, the last within 0.26 s of the first cut. Playing the faults took 0.2 s of that.

The ordeal first cut a tenth of the links. At 160 routers that took about 3 s, so 9125 and the mixed 9197 were judged for recovery after each failure,
but for spreading only before the first. It now cuts five, as it always did at 30 routers. The second run of 9197 then judged 389 pairs, not 79.

### On 0.5.0

The router of commit 323766e (0.5.0): 22 runs, all listed here, and **all passed every check**. None was repeated. The machine was ten threads of a
Zen 5 whose other threads ran a soak. At most two networks ran at a time.

| Where | Runs, with the share upgraded where it is not 50% |
| --- | --- |
| One machine, 30 routers | `mixed` 601 (20%) and 614; `stale` 604 (20%), 613 (80%) and 618 (`--pps 3000`); `restarts` 602; `--lab` 603 (80%), 615 (20%) and 617 |
| | 607 `waves --pinned`; 611 `mixed --ballast 50000` (80%); 612 `restarts --tun --ipv6` (20%) |
| | A third of the routers at 0.4.0: 605 `restarts` (80%), 606 `stale`, 608 `mixed --tun --ipv6`, 616 `waves` (80%) |
| Five namespaces | 609 `--reorder 10 --waves 2`; 610, with a third at 0.4.0 |
| Behind an obstacle | Four, [below](#hard-pairs-on-real-routers) |

| Judged | 30 routers | Obstacles | Namespaces |
| --- | --- | --- | --- |
| Packets that clients sent | 4,252,477 | 828,093 | 713,302 |
| Ballast beside them, only counted | 1,842,284 | 0 | 0 |
| 1: journeys | 4,109,580 | 820,628 | 714,588 |
| 2: stamped packets and probes | 2,262,979 | 543,284 | 367,451 |
| of those, marked on a link | 63,473 | 22 | 2,374 |
| 3: packets due in settled windows, none lost | 1,388,600 | 568,675 | 241,883 |
| 4: pairs | 619 | 1,016 | 152 |
| 5: advertisements | 80,472 | 27,008 | 33,460 |
| Replayed or altered datagrams | 352,050 | 100,905 | 319,863 |

This is a lighter series than that of 0.4.0, so its clean result is no sign of a better router. It had fewer runs at a time, half the ballast, and no real machines,
`--stalls` or stock socket buffers. No worker came near the 100 MB/s at which it raises its priority further, and the check does not weigh memory.

### Hard pairs on real routers

0.5.0 splices pairs and shares proofs among destinations, which rings with chords hardly call for. Splicing starts only after about 0.1 s of search,
which few small networks need. So the new `obstacle` ordeal draws the networks of `paths_obstacles`, and the seeds were picked from its slowest draws.
Only the draw was copied from there. The judge still decides for itself which pairs are carriable.

| Seed | Routers | `--pps` | Destinations with / without a pair | Pairs judged in three windows, all spread | Proved uncarriable | Calls to the splicer |
| --- | --- | --- | --- | --- | --- | --- |
| 9125 | 160 | 6,000 | 126 / 0 | 377 | 0 | 174 |
| 9197, with a third at 0.4.0 | 160 | 5,000 | 79 / 0 | 236 | 0 | 91 |
| 1439 | 240 | 6,000 | 133 / 0 | 397 | 0 | 190 |
| 6719 | 160 | 3,000 | 2 / 28 | 6 | 84 | |

The calls were counted with a debugger, in a separate start of the source in each network. The capture cannot tell which of the pairs on the wire were spliced.

The judge's search of all paths grows exponentially in a mesh. It now first looks for two disjoint beginnings, through one to four upgraded routers, as any pair must have them.
On 2,200 pairs of small networks its answers are unchanged, though only 4 of them are uncarriable. It still catches a doctored record. On seed 6719 it counts the same 2 and 28 as the router's search.
Seed 6171 was not run, as the judge left 14 of its 34 pairs undecided after 0.7 s each.

### Six networks on eight cores

`tests/e2e/promises/test_wire.py` runs six networks at once. Confined to eight cores it **failed**, on 0.5.0 and on 0.4.0 alike: workers waited up to 2 s for a core, so packets were late and recovery broke in one or two networks.
On 0.4.0 the judge also faulted 27 exact paths. The three that it printed followed their IDs. They had waited at their ingress while the nearer of their prefix's two owners was paused, and so were stamped for the other. The judge goes by the nearest owner at the time of sending.

### The soak's rule for memory

The soak gained two rests, in which it weighs idle routers. The rule had to stay as strict as that of 0.4.0. We gave each version made-up samples:
routers of 2,000 KiB that grow under unbroken load, and lose that growth in a rest. The limit is +1% in all.

| Growth | 0.4.0 | First rest at 540 s: refused | First rest at 360 s, then 1,800 s unbroken: accepted |
| --- | --- | --- | --- |
| 1.5 KiB a minute | +1.24% | **+0.92%** | +1.48% |
| 1.1 KiB a minute | +0.91% | | +1.09% |
| 10% after 1,300 s | +10% | **0** | +8.3% |
| 2% after 1,520 s | +1.11% | | **+0.90%** |

The refused version had its first rest inside the early window, and only 1,260 s of unbroken load. The accepted one weighs a slope a fifth more than 0.4.0 did.
It is looser for a late step: its windows are 600 s, not 500, so a late step weighs a sixth less under load. The comparison at rest sees such a step in full, unless the rest frees it.
So the windows were then cut to 450 s, before any soak had been judged by them. A third review accepted that, but found another case that 0.4.0 caught and this rule did not: a step just after
the warm-up, which had grown from 300 to 360 s. A step of 6% at 400 s weighed 1.19% then and 0.36% now. So the windows of 0.4.0, 300 to 800 s of traffic and 1,300 to 1,800, are now compared as well.

### On 0.4.0

The router of commit f01c840 (0.4.0): 27 runs, all listed here, of which 24 passed every check. **Promises 1, 2, 4 and 5 held in all. Promise 3 broke in one**,
on an overloaded machine. The one machine was 12 threads of a shared Zen 5, with four runs at a time.

| Where | Runs | Passed |
| --- | --- | --- |
| One machine | Seeds 501 to 512, as `repeat 12 501` has them: `mixed`, `stale`, `restarts` and `--lab`, each at 20, 50 and 80% upgraded | 12 of 12 |
| | 515 `restarts --tun --ipv6`; 519 `waves --pinned`; 520 `stale --pinned --tun` | 3 of 3 |
| | A third of the routers at an older release: 517 `stale` and 518 `restarts` at 0.3.0, 516 at 0.2.0, 530 at 0.1.0 | 4 of 4 |
| | 532, with stock socket buffers, so that each router merges ten sockets | 1 of 1 |
| | 523 `--ballast 100000` | **Failed `recovery`** for 7 destinations, and `default_route_is_cheapest` 8 times |
| | 513 `--tun --ipv6`, with release 0.3.0 | Failed `planned_changes_lose_nothing` 29 times |
| | 523 and 513 once more, to tell load from logic | 2 of 2 |
| Five namespaces | 522 `--reorder 10`; 528 | 2 of 2 |
| Six machines | 301 `waves --ballast 20000`, with 36 routers, for 230 s | Failed the four checks that stalls must fail, 1,307 times |

**Seeds 523 and 513** ran at the same time as both rehearsals and a build, all on those 12 threads. In 523, 34 of 73,855 due packets were lost. Those that the report lists
waited 0.2 to 1 s in a router, and so came late or met the next partition. In 513, all 29 packets entered by a TUN device, took 0.2 s or more to leave their first router,
and met the first failures. Both look like a lack of CPU, which promise 3 assumes. The repeats, with no rehearsal or build beside them, fit that but do not prove it.

**The four checks** are `default_route_is_cheapest`, `no_downgrade_when_stable`, `mark_gives_the_reason` and `downgraded_take_the_default_route`.
They expect a stable network to cost out no link. On the six machines all failures fell in five spells of under a second, and in each the witnesses show
a gap of 67 to 97 ms. The checker excuses no stall under 250 ms, and we have not changed that.

The six were two-core virtual machines at an MTU of 1,500, and about 70% busy, the busiest 83%. For 10 s each, one was paused, one lost power,
two were partitioned off, one was cut off one way, one lost 20% of what it sent, and two heard nothing from the rest. One had its clock set back
an hour, lost power and booted with no disk. One lost power while another was paused. For 20 s all got 2 to 4 ms of delay, 5% duplication and
10% reordering. The witnesses showed each pause, power cut, partition and spell of loss. That left 112 s to judge recovery in, and 66 s for spreading.

| Judged | One machine | Namespaces | Six machines |
| --- | --- | --- | --- |
| Packets that clients sent | 6,288,340 | 859,805 | 1,252,800 |
| Ballast beside them, only counted | 7,371,880 | 0 | 4,764,098 |
| 1: journeys | 5,994,982 | 962,568 | 1,137,112 |
| 2: stamped packets and probes | 3,367,998 | 518,255 | 522,726 |
| packets downgraded for `off_path` | 26,573 | 1,332 | 3,305 |
| for `port_down` | 21,112 | 2,884 | 2,347 |
| for `revisit` | 11,998 | 0 | 0 |
| for `wrong_hash` (inferred, and checked against counters) | 9,312 | 0 | 0 |
| probes marked `wrong_hash` | 8,357 | 0 | 0 |
| probes marked `malformed_id` | 9,253 | 0 | 0 |
| 3: packets due in settled windows | 1,837,433 | 291,437 | 569,657 |
| of those, lost | 34, all in seed 523 | 0 | 0 |
| hops in those windows | 7,342,787 | 1,613,954 | 2,141,063 |
| 4: pairs | 956 | 133 | 202 |
| 5: advertisements | 131,535 | 44,592 | 101,069 |
| Packets during planned changes and before them | 1,231,851 | 32,110 | 56,145 |
| Packets in order within a flow | 1,213,938 | 61,670 | 141,194 |
| Replayed or altered datagrams | 550,074 | 404,001 | 696,186 |
| Datagrams with the right tag, nonce and size | 29,346,441 | 2,750,240 | 10,931,773 |

### On 0.3.0

The router of 0.3.0 differs from that of 0.4.0 only in its search for hard pairs of paths. It had 32 runs, with seeds 401 to 433, and 29 passed every check.
They included 300,000 packets a second of ballast, releases 0.1.0 and 0.2.0, and stock buffers. The first two failures below were not tried again on 0.4.0.

| Seed | Failed | Cause |
| --- | --- | --- |
| 429, `--stalls 60` | **`recovery`**, for one destination (2 of 1,089 packets), and the four checks. In all, 6 of 489,783 due packets were lost. | [A stall](#a-stall-of-60-ms-broke-promise-3), which the promise counts as a change and this checker does not. |
| 426, 420 routers | **`failed_links_unused`**, by one packet 4 s after a partition; `databases_agree` 4 times | Too little CPU: two more runs shared the 12 threads, and the machine's load was 220. Routers sent no beat for up to 1.85 s. |
| | `planned_changes_lose_nothing`, once | The ordeal itself ran late, and killed a router 1 ms after asking it to stop. |
| 428 | `restart`, 160 times | [The checker's mistake](#the-checkers-own-mistakes) |

### What is promised, and what this check covers

| Required, or promised by the manual | From the wire |
| --- | --- |
| The five promises, while routers crash, pause, restart or are partitioned, at 20 to 80% upgraded | Yes |
| Drains, shutdowns, reloads, bad files and key rolls lose nothing | Yes |
| Default routes are cheapest; a flow keeps its path and its order; packets arrive once and unaltered | Yes |
| Shared, nested and moving prefixes; foreign sources are refused | Yes |
| Replays, altered datagrams and retired keys change nothing; no nonce repeats | Yes |
| Damping ends within the 2 s; no clock exhausts the sequence numbers | Yes |
| Releases work together | Each of 0.1.0, 0.2.0 and 0.3.0 beside 0.4.0; 0.4.0 beside 0.5.0; each of 0.3.0, 0.4.0 and 0.5.0 beside 0.6.0 |
| Forgetting spare paths moves no flow, and the promises hold when the failure returns | Yes |
| A port with no answer in 10 s is logged once, and marked in `show neighbors` | No; tried once on 0.6.0, and it held. A port that had been up was neither logged nor marked. |
| Reloads and new sessions leave no pages behind; the speed of `topology info` and `plan`; a lab's count of withdrawn links | No |
| TUN devices, an IPv6 underlay, pinned routers | On one machine, and without TCP offloads |
| Several sockets in place of a large buffer | Only where `net.core.rmem_max` is low; here by preloading `log_reads.c` |
| Commands, exit codes, metrics, an owner-only control socket, no secret in logs | No; tried once on three routers, from the manual |
| `ping` exits 1 for an address whose owner is unreachable, and 2 for one with no owner | No; tried once on 0.5.0, and it held |
| The largest id, port, cost and `workers`; 255 hops; every packet size, TTLs, fragments and IP options; which settings reload; what outlasts a restart; edits by `config generate` | No; tried once on 0.3.0, from the manual, and all held |
| 420 routers | Passed once, on dc19ab7; failed once, above. 36 on several machines. |
| Spreading where the search for a pair is hard, as in dense meshes | Yes, at 160 and 240 routers, with the source on the ring |
| 2 million flows at the peak rate with every packet followed; overload; duplicate ids; hung or full state folders | No |
| The figures for outages, throughput and memory | No |

### Earlier checks

| Commit | Runs | Result |
| --- | --- | --- |
| e6489ed | 15 | All passed |
| dc19ab7 | 27, of which one on six machines | No promise broken. That one and `--stalls 60` failed the four checks, and seed 220 found [a fault](#a-route-stayed-just-moved). |
| b702c37 | Seeds 201 to 217 and 222 to 225, until the router was changed | 20 of 21; seed 224 was not judged, through a mistake of the checker |
| | `--stalls 60`; six machines | [Below](#a-stall-of-60-ms-broke-promise-3) |
| 29babc8 | 21, of which two on six machines, one of those with a machine destroyed and replaced | No promise broken; two failed through mistakes of the checker |

## A stall of 60 ms broke promise 3

On six machines, the router of b702c37 lost 12 of 597,049 packets that were due, 4 s after the last change. That put five destinations
under 99.9%. The other four promises held. The finer checks failed 595 times, at four other stalls.

One machine's traffic had stopped for 60 ms both ways, and none was lost. Its links were suspect for under 20 ms. All 12 packets were stamped, and addressed to
a link of one legacy router there. That router sent them round its suspect link. Two hops on, the alarm was over, so the way to that link led back through their trail.
For each of the 12, the default route from there to its egress was clear. Rule T4 now takes that route.

| Due packets lost | b702c37 | dc19ab7 |
| --- | --- | --- |
| Six machines, with the same seed and faults | 12 of 597,049 | 0 of 585,374 |
| `rehearse.py --stalls 60 --seed 301 --routers 36 --waves 6` | 3 of 482,873 | 0 of 485,690 |

These are single runs, and the machines' stalls fall differently each time, so they do not prove a cure. The three packets in the second row were of another kind: the router that they
were addressed to was not in their trail. [Such losses remain](false-alarms.md), and [the promise](../docs/reference/promises.md) counts a stall of 45 ms as a change. The requirements do not say so.

## A route stayed just moved

Seed 220 on dc19ab7 failed `downgraded_take_the_default_route` at 5 of 500 hops. In a stable network, marked probes left a default route
that led, three hops on, into their own trail. Rule P2 looks that far ahead only for a route that has just moved. But the router forgot a move only
at the next change, here over 4 s later. Promise 2 sends a downgraded packet by the default route, so this was a fault of the router, though no mark was missing.

At first we blamed the checker, and loosened it to skip such routes (e9c7654). That left 466 hops to judge, and hid the fault.
Commit e6489ed reverted that, and made the router forget a move within 2.4 s. The check is again exactly the one that failed.
Seed 220 then passed it at all 409 hops, in one run.

## What the first version left out

It ran on one machine, and on commits da4a443 and bb3b787 it found no broken promise in 19 runs and 5 million journeys.
Listing every promise of the manual beside its checks showed these gaps.

| Promised | Then | Now |
| --- | --- | --- |
| A visible downgrade (promise 2) | 110 in nine runs. No reason was checked, and the egress's mark could not be seen. | Thousands a run, of all five reasons |
| Default routes after a downgrade | Only the address | Each hop, for probes in a stable network |
| Recovery with lossy links (promise 3) | Not tried | 20% loss, and a link that drops only long datagrams |
| Neighbours hold a restarted router's newest (promise 5) | Only at the end of the run | In every settled window, and by the digests |
| Wrong keys and replays change nothing | Not tried | Some 25,000 replayed or altered datagrams a run, and a router with a retired key |
| A key roll takes effect | Only that it lost nothing | The key id on the wire |
| Drains, bad files and new prefixes lose nothing | Only SIGTERM and costs | All |
| Order within a flow | Every packet was its own flow | Trains in lasting flows |
| Two releases on one link | Not tried | `--older` |
| Each check can fail | Shown for 6 of 14 | A doctored record for each, and a test that none lacks one |

## Provoking downgrades

More churn would have given few: flooding is quick on loopback, and only packets sent before it ends
can stray. So the `stale` ordeal drops the flooding to three busy sources for 3 s, and lets beats and data through.
That is the lag that the design exists for, made long enough to see.

- `off_path` and `port_down` then follow from costs and cuts.
- `revisit` and `wrong_hash` cannot: the same ports from the same ingress always lead to the same routers. They need rewiring, and
  `wrong_hash` also needs the wrong way to end at the right egress. Hence a ring of twin routers with like ports. Swapping cables at
  random routers gave from 35 to 1,811 revisits a run, by luck; swapping near the sources gave 1,530 to 3,565 in three seeds.
- `malformed_id` cannot be caused by any command, as `probe` refuses such an ID. The checker signs those probes itself, in a
  legacy neighbour's session.
- The egress's mark is on no link, but a probe's answer carries it.

When flooding began to use the beat port too, the muting leaked and `revisit` fell to nothing. The test that counts each
reason failed, which is what it is for.

## Several machines

The judge must know when each fault began and ended, on one clock. The first plan was to be told, as `plantain check --faults`
is. But a list from whoever made the faults has their clock and their delay, and can excuse anything. So the hosts *witness*
each other, and the judge reads faults from the captures. On six machines it found every pause, power cut, partition and spell of loss,
and bounded the clocks' error to 2 ms, before the allowance for drift. Its weakness is that a
starved witness looks like a stalled host and would excuse the routers. So witnesses run at the highest priority, the report lists
every fault found and the seconds left to judge, and on one machine a stall excuses nothing.

The first run on real machines blamed the routers for 8,000 lost packets. A one-way partition had cut off the way *into* a host
that was later replaced, and only that host's capture had shown it. Witnesses now also say whom they cannot hear.

## Planted bugs

The simulator's 14 bugs (`tests/planted/bugs.toml`) were each built into `plantaind`, shortly after a001350, and given one run at 3,000 packets a second.

| Bug | Ordeal | Caught by |
| --- | --- | --- |
| `no-trail-check`, `trail-of-one-hop` | stale | `no_revisit`: 9,456 and 1,945 |
| `no-duplicate-window` | mixed | `no_revisit`: 3,761; 5,306 delivered twice |
| `no-prefix-check`, `silent-downgrade` | stale | `exact_path`: 1,090 and 4,592 |
| `no-check-at-egress` | stale | `egress_marks_what_strayed`: 5,632. The first version could not have seen it. |
| `advertise-before-summary` | mixed | `restart`: 1. That is thin; the simulator is the better guard. |
| `no-reorigination` | stale | `restart`: 116 |
| `no-loss-detection`, `no-striking-of-paths` | stale | `recovery`: 24 and 5 |
| `no-full-size-beats` | stale | Missed at first, in `mixed`. With a link that drops only long datagrams, `recovery`: 10. |
| `dead-link-never-withdrawn` | mixed | `failed_links_unused`: 3,184 |
| `no-disjoint-pair` | mixed | `spreading`: 63 |
| `session-nonce-not-random` | mixed | 191 nonces used twice |

## The checker's own mistakes

Most of these first looked like a fault of the routers.

- **Seed 428 on 0.3.0 failed `restart`, 160 times.** A neighbour came up with an empty database, and 20 s later sent a second summary (F5). The checker took
  what that one listed as held when the link came up. Now only a session's first summary counts, as the promise says. The same capture then passes all 29,696
  advertisements, and the doctored records are still caught. The runs above on one machine and in namespaces were judged before this change.
- **Seed 224 on b702c37:** a router "died unasked", with no log line. Its host was catching up after a pause, and asked for a reload within a millisecond or so of starting it.
  Routers now start with SIGHUP blocked.
- At 300,000 packets a second of ballast the capture dropped 169,376 datagrams, and the run was refused. With a larger buffer, larger writes and
  one copy of each loopback packet, it drops none.
- **Seed 107 on 29babc8 failed `restart`, once.** A summary listed an older version than its sender had flooded 1.7 ms before.
  But the lab holds each datagram for its link's delay, 6 ms here, before the capture sees it: the summary was made first. `plantain check`
  passed the run. With `--lab`, what was sent in the 30 ms before a session no longer counts as held, which is that much looser; the summary
  still binds, and runs by hand are judged as before. The same capture, judged again, passes with as little as 3 ms.
- **Seed 116 on 29babc8:** the client fell behind and stopped reading 3 packets early, so its count differed from the capture's.
- Its made-up probes shared one counter over several links. The routers rightly took the gaps for loss.
- It took an event's start from a witness sent during the event, and saw traffic on a link 10 ms before the partition "healed".
- Hosts that started 0.33 s apart took the steps of a key roll, 0.3 s apart, out of order. 15 packets were lost.
- Flows moved in a stable network. A link that loses 20% turns from lossy to suspect and back every second or so, and that is news.
  `flow_keeps_its_path` now allows for news, and the report counts it.

## The two checkers on the same runs

Seeds 503, 507 and 511 with `--lab`:

| | From the wire | `plantain check` |
| --- | --- | --- |
| Promises broken | 0 | 0 |
| Sent | 976,798 | 976,798 |
| Delivered within 1 s | 864,370 | 864,364 |
| Stamped | 343,171 | 343,193 |
| Revisits in seed 421 on 0.3.0, a control with the trail rule off | 214 | 214 |

The small differences were not traced packet by packet. Some are expected: the wire sees what is sent into a cut link,
the traces see what a router stamps or marks and never sends, and the two use different margins before an event.

## What else it found

- **Reordering broke promise 3.** On six machines (836c2fb), 10% of packets were held for 10 ms and none was lost: all 90,891 records
  that were captured at both ends arrived. Yet routers declared links lossy 31 times in 20 s, and let them back. 26,134 packets left the
  cheapest route, and two destinations got under 99.9% (8 of 5,825 lost, and 2 of 934), 11 s after the last change. The lab's reordering
  scenario had passed, as it excuses impaired links. Rule D5 now waits three beats before a gap is a loss. `rehearse.py --reorder 10`
  showed 14 such declarations before and none after, and runs in CI. The same seed and faults then passed on six machines.
- **An ID of the wrong length is not `malformed_id`** if its ports can be read: a byte too few or too many is followed, and marked
  as `off_path` or `wrong_hash` later. `probe` refuses the same IDs. None was delivered unmarked.
- **A wrong outage in the lab's report.** When a router restarted twice, 1 s apart, the first restart's losses were
  blamed on the second, which showed as 1,020 ms. The lab's checker has been changed since.
- **A resumed router forwards what queued while it was paused**, 10 s late in these runs. No promise forbids it.
  It twice tripped this checker, which first judged a hop by when its packet was sent, and then looked for a
  default route from a router that was down. Hops are now judged by their own time.

## The capture and the socket disagreed on order

One CI run on `cdc7b5b` failed `flow_stays_in_order`, by one pair of packets in 11,206, in the rehearsal whose underlay holds 10% of datagrams for 10 ms.
The fault was the rehearsal's. The two packets set out together, and each was held once, on different links, so they reached the egress at the same moment.
The detour's CPU carried one through the host's network stack, and the sending router's CPU the other. One passed the other after the capture and before the socket.

That run's capture was not kept, so the proof is by reproduction. `close_calls.py` spaces each flow's packets by the hold, and a preloaded library logs what
the router's own `recvmmsg` calls return. Each run has about 125,000 pairs, on release 0.3.0 and six threads of a shared Zen 5.

| Switch | Routers | Pairs out of order, by run | Of those, not already swapped at the socket |
| --- | --- | --- | --- |
| Any CPU, as in that CI run | One socket; no packet spans datagrams | 115 | 0 |
| | One socket; half the packets span two | 128, 51 | 0 |
| | Ten sockets, merged | 15, 16, 11 | 0 |
| One CPU | One socket | 0, 0, 0 | |
| | Ten sockets, merged | 0, 0 | |
| | Planted bug: each batch is read backwards | 1,613 | 1,613 |

So neither the merging of sockets nor packets that span datagrams is needed, and the failed run merged none: its host allowed 4 MiB a socket.
Two earlier runs with ten sockets, on any CPU, left 3 of 11 and 11 of 13 unexplained. Their log did not name the socket, and so took the kernel's
stamps for the order even where one socket had queued two datagrams against them.

| Cure | |
| --- | --- |
| Excuse pairs that arrive close together | No. Swapped datagrams were up to 394 µs apart, and a router that swaps packets does so within a batch. |
| Judge by the log of reads | No. The check would no longer rest on the wire alone. |
| Have one CPU run the switch, as one queue of a network card would | Taken. The judge, the workload, the seed and the hold are unchanged. |

Close calls, within 50 µs, are as common as before: 2,000 to 3,400 a run, against 1,400 to 3,400. CI's own rehearsal catches the planted bug, in 155 of 11,453 pairs.
