# An independent check of the promises

The lab's checker believes the routers' own traces, and was written beside them. A router that sent one thing and
recorded another would pass. So `tests/wire` was written without reading the router's source, from the list of
promises and the manual, and takes a packet capture as its record of what clients sent and got back.
[docs/wire-check.md](../docs/wire-check.md) has the method.

## Result

Commit 29babc8: 21 runs, all listed here. **No promise was broken.** Two runs failed, both through
[mistakes of the checker](#the-checkers-own-mistakes). The one machine was a shared 32-core EPYC with a load average of 65 to 130.

| Where | Runs | Passed |
| --- | --- | --- |
| One machine | `repeat 12 101`: 30 routers, at 20, 50 and 80% upgraded | 11 of 12; seed 107 failed `restart` |
| | Seeds 113 (`mixed`) and 114 (`stale`), every third router from a001350 | 2 of 2 |
| | Seed 116, 56 routers, 20,000 packets a second | Failed `clients_agree_with_the_capture`; passed once the client was mended |
| | Seed 118, 420 routers | 1 of 1 |
| Five namespaces | `rehearse.py`: seed 115 with `--reorder 10`; seed 117 `stale`, with no outside fault | 2 of 2 |
| Six machines | 36 routers: seed 120 `stale`; seed 2 `waves`, for 230 s with the faults below | 2 of 2 |

The six were two-core virtual machines at an MTU of 1,500, with the stock `net.core.rmem_max`. For 10 s each, one was paused,
one lost power, two were partitioned off, one was cut off one way, and one lost 20% of what it sent. One had its clock set back an hour,
lost power and booted with no disk. For 20 s all got 2 to 4 ms of delay, 5% duplication and 10% reordering. One was destroyed
with its record, and replaced 45 s later. That left 95 s to judge recovery in, and 56 s for spreading.

| Judged | One machine | Namespaces | Six machines |
| --- | --- | --- | --- |
| Packets that clients sent | 5,290,206 | 685,811 | 1,421,557 |
| 1: journeys | 5,118,583 | 734,421 | 1,378,465 |
| 2: stamped packets and probes | 2,893,124 | 345,013 | 467,743 |
| packets downgraded for `off_path` | 49,855 | 11,746 | 6,531 |
| for `port_down` | 34,828 | 6,494 | 6,513 |
| for `revisit` | 15,525 | 1,207 | 4,367 |
| for `wrong_hash` (inferred, and checked against counters) | 5,881 | 130 | 613 |
| probes marked `wrong_hash` | 14,396 | 2,306 | 2,015 |
| probes marked `malformed_id` | 16,800 | 12,298 | 10,897 |
| 3: packets due in settled windows, none of them lost | 1,627,399 | 227,341 | 449,290 |
| hops in those windows | 7,133,303 | 1,125,783 | 2,229,751 |
| 4: pairs | 768 | 83 | 146 |
| 5: advertisements | 93,932 | 25,526 | 63,390 |
| Packets during planned changes and before them | 1,269,632 | 53,825 | 80,260 |
| Packets in order within a flow | 1,097,600 | 58,266 | 102,054 |
| Replayed or altered datagrams | 327,648 | 317,784 | 725,577 |
| Datagrams with the right tag, nonce and size | 24,919,875 | 2,875,184 | 5,675,453 |

The same seeds on one machine and on namespaces, but for the 420 routers, passed 17 of 17 on 92819eb, one fix earlier.

Not judged: TUN devices, an IPv6 underlay, overload, duplicate ids, shared or moving prefixes, hung or full state folders, more than
36 routers on several machines, rates near the peak, and the outage and throughput figures. Only the routers' own traces and tests cover those.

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

- **Seed 107 in the final check failed `restart`, once.** A summary listed an older version than its sender had flooded 1.7 ms before.
  But the lab holds each datagram for its link's delay, 6 ms here, before the capture sees it: the summary was made first. `plantain check`
  passed the run. With `--lab`, what was sent in the 30 ms before a session no longer counts as held, which is that much looser; the summary
  still binds, and runs by hand are judged as before. The same capture, judged again, passes with as little as 3 ms.
- **Seed 116 in the final check:** the client fell behind and stopped reading 3 packets early, so its count differed from the capture's.
- Its made-up probes shared one counter over several links. The routers rightly took the gaps for loss.
- It took an event's start from a witness sent during the event, and saw traffic on a link 10 ms before the partition "healed".
- Hosts that started 0.33 s apart took the steps of a key roll, 0.3 s apart, out of order. 15 packets were lost.
- Flows moved in a stable network. A link that loses 20% turns from lossy to suspect and back every second or so, and that is news.
  `flow_keeps_its_path` now allows for news, and the report counts it.

## The two checkers on the same runs

Seed 1 with `--lab`:

| | From the wire | `plantain check` |
| --- | --- | --- |
| Sent | 325,607 | 325,607 |
| Delivered within 1 s | 295,089 | 295,089 |
| Stamped | 104,500 | 104,506 |
| Downgraded | 13 marked, 6 left for the egress | 20 |
| Pairs judged for spreading | 49 | 50 |
| Revisits with the trail rule off | 124 | 123 |

The small differences were not traced packet by packet. Some are expected: the wire sees what is sent into a cut link,
the traces see what a router stamps or marks and never sends, and the two use different margins before an event.
With seed 4, each checker's own search found one uncarriable pair.

## What it found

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
