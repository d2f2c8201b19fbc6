# Lanes agreed in the hello

**The problem.** Linux hands a lane to the worker whose number it equals, and a link had one lane for each of its sender's workers, chosen by the routers' ids. Four one-worker neighbours with ids equal modulo 4 kept one of a hub's four workers busy.

| Option | Verdict |
| --- | --- |
| At least four lanes on every link | A prototype lost 13% of TCP between one-worker routers, which gain nothing. |
| Steering by port as well as lane | It evens a hub's load, but one link still reaches one worker. Not built. |
| Handing packets to other workers in user space | A copy and a wake-up for each batch. Not built. |
| One `DataLink` that sends on several lanes | Its monitor, witness and grants all assume one. Not built. |
| **A `DataLink` for each lane, and as many as the larger end has workers** | The rules for several workers already share a link's pace and evidence. Equal ends are as they were. |

The lanes are consecutive and do not wrap, or with counts such as 4 and 5 some worker would have none. Both ends use the same ones, so acknowledgements still ride on data.
Each router salts the hash that deals flows. Otherwise all that reached one of two workers would take one of its two lanes to a router of four.

**A wrong turn.** Each lane first left from its own port, to keep Linux from joining two lanes' datagrams. A firewall that admits only the usual port would then have taken down a link that 0.10.0 carried.
Lanes then differed in their hop limits, as a roaming end's do, and a filter that admits only the usual hop limit shut them out in turn. [Separators](#separators) replace both. A card's receive queues still get a port for each sending worker, and [strands](one-port-over-a-lag.md) when one of them lags.

An independent model-run test found that eight lanes cost TCP up to a third of a link of 20 Mbit/s. A link that states under 1,000 now agrees on none.

## Separators

Any difference in the headers is one that some filter can refuse. But GRO also ends a run at a datagram of another length, so the sender puts one of 24 bytes between two lanes.
It rides on the end of a full burst in the same call. Otherwise it is sent only if the next lane begins with a datagram no longer than the last.

| Option | Verdict |
| --- | --- |
| Keep hop limits, and fall back to the lanes that are answered | On paper. A lane that is shut out looks like one whose worker has stalled, until the link is already suspect. Moving its flows would reorder them at every false alarm. And the larger end's workers have one lane each, whose answers are what is filtered. |
| Open a new session without lanes | On paper: an outage, and a guess at its cause. |
| Hand what was joined to its worker | On paper: it would pass that lane's other datagrams all the time. |
| **Separators** | No state that can be wrong, and no timing. |

We first meant them to be two bytes long. Linux's `udp_gro_receive_segment()` lets a packet that Ethernet has padded go by without ending the run, which veth would never have shown.
Without them `test_a_card_that_joins_datagrams_never_joins_two_lanes` fails. A lost one can cost the run behind it: with 1% of loss and GRO, two runs lost 19 and 1,988 datagrams, and one more each at the wrong worker.
They add packets: 3% to bursts of 40, and 59% to a link that carries only lone small packets.

## Figures

32 virtual EPYC threads, with 0.10.0 and this in turn, three runs of a second each: median (range). The hypervisor took a tenth or more in the third pair. These were taken with a port for each lane.
The hub's neighbours sent each packet twelve times, since they could not otherwise fill it. No run reordered a packet, but two of each version's twelve in transit lost some: 28 and 52, and now 177 and 526. Their cause was not recorded.

| | 0.10.0 | Now | |
| --- | --- | --- | --- |
| IMIX in transit, millions a second: one worker | 2.35 (1.72-2.47) | 2.45 (2.22-2.46) | |
| Four, whose neighbours' ids collide | 2.14 (2.05-2.52) | 5.88 (5.77-6.80) | 2.7x |
| Four, whose ids do not | 5.95 (5.76-6.74) | 5.94 (5.80-6.14) | |
| Eight, whose ids collide | 2.26 (2.06-2.28) | 10.3 (9.8-10.6) | 4.2x one worker |
| IMIX at the edge, thousands a second: one worker into four | 233 (226-234) | 551 (517-584) | 2.4x |
| TCP, Gbit/s: one worker at each edge | 6.1 (5.0-6.6) | 5.8 (4.4-6.0) | |
| Eight | 39.2 (38.9-39.7) | 36.0 (34.9-39.3) | 6.2x one worker |
| One into four | 5.7 (5.7-6.0) | **4.6** (3.2-4.8) | 0.8x |

**The roofline** is the workers' number times one worker's rate. In transit every worker is busy, and each carries 1.5 million of four and 1.3 of eight, where one alone carries 2.45. 0.10.0 falls as far with four, so lanes are not the cause.
The workers were pinned to consecutive threads, which may share cores; that was not checked.

**The cost.** TCP from one worker into four is limited by its ingress, which now feeds four receivers and hears from four. We did not find which of those costs the fifth.
It has since gone. With separators and [frames](frames.md), 13 and 15 runs on Zen 3 gave 6.9 Gbit/s (5.4-7.8) against 0.10.0's 6.2 (3.8-7.8), and 6.8 (5.5-7.4) with every flow kept to one lane.
With lanes by hop limits, and a link that cuts every burst, four runs gave 4.1 Gbit/s (3.4-4.2) against 3.7 (2.6-4.9) with lanes off.

## Sixteen reordered packets

One run of a hub with `capacity_mbps` had delivered 16 packets out of order. We stopped one neighbour of 0.10.0's hub for 0, 30, 80 or 200 ms, twice each with and without that setting, on four crowded cores.
Five of the 16 runs reordered packets, three of them without the setting. Each of the five had overflowed a link's socket, and none of the eight that overflowed nothing reordered any.
So the likely cause is a stall, in which a socket drops a burst that the link then repairs, [late](../docs/reference/limits.md). With eight copies of each packet, 16 are about one burst. That run's own counters were not kept.
