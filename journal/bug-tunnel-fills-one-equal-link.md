# A tunnel filled one of several equal links

- **Found by** an independent model-run test among stock routers.
- **It showed** with 20 Mbit/s over four links of 10: the IGP lost none, and the upgraded network 54%.
- **Cause.** A tunnel was one UDP flow for each worker.
- **Fix.** Rule I8: flows leave from up to 255 source ports. The same run loses none. Changing the port for each burst would need nothing of the link, but would reorder flows. Using the 16 lanes would overfill one of four links about one time in nine. Every tunnel has strands, since the database does not show a bundle's members.
- **Test.** `test_flows_in_a_tunnel_share_equal_links`. By hand, members with standing queues of 1 to 30 packets lost and reordered none of 24,030, with 527 repairs. A silent cut of a member lost none for two of the four. The other two took the tunnel down, and then lost the IGP's share.
- **Cost.** Packets of different flows no longer share a datagram. Three alternating runs on four shared cores, 0.9.0 first, and the new build with invariants on: eight TCP streams carried 4.9, 5.1 and 4.4 Gbit/s against 4.4, 4.7 and 3.7. 200,000 small packets in 200 flows took 3.0, 3.0 and 2.6 s of CPU against 3.8, 3.8 and 3.9, and 134 to 149 bytes each on the wire against 156 to 173. The highest rate of small packets was not measured, and will have fallen by more.

## One full link still slowed the whole tunnel

An independent model-run test of hosts then sent a flow of 27 Mbit/s and 128 small ones over four links of 20. The tunnel has one pace, so the full link's loss slowed all flows. The shares are of the small flows' packets, one figure for each run.

| | With the large flow | With one link of 3 Mbit/s instead |
| --- | --- | --- |
| The IGP alone | 14% | 10% |
| Before | 44, 49% | 67% |
| Repairs dealt over all strands (`experiments/dealt-repairs`) | 37, 45% | 22% |
| A strand moves to another port when a datagram counts as lost | 31% | 0 |
| It moves as soon as one is overtaken | 0, 0.1% | 0, 0 |
| **The same, but only within a second of a loss** | 0.4, 0.8% | 0 |

Small flows so leave the full link, and the large one goes from link to link before it has overfilled each. Moving at every overtaking would reorder flows on sound links of unequal length.

**Tests.** `test_a_large_flow_that_fills_one_equal_link_costs_other_flows_less_than_with_the_igp`, and `StrandMoves`.

**Left.** When the links together are nearly full, all flows still lose. With four links of 4 Mbit/s and 12 offered, most flows lost in 5 of 12 runs; with links of 6, in none of 12. Of 48 later runs with links of 4, on busy cores, 5 lost more of the small flows' packets than the IGP alone would (up to 15% against 8%), and 29 under 2%. So the plain test keeps links of 6. The expected failure was written with links of 4, and has links of 2.5 so that it fails every time (`test_stock_known_issues.py`).

**Cost.** A move can reorder a flow. About 15% of a flow that fits no link came out of order, where 18 to 50% had been lost. On links with room it was 3 to 5 packets of 5,000 in each of six runs; before, none in four runs, and 161 and 549 in two.

## The small flows still lose

The shares are of the small flows' packets after the first 2 s, with 12 Mbit/s offered over four links. Runs were made three or five at a time on three cores, some beside a compiler, and not alternately, so they show only that the fault stands.

| | Links of 2.5 Mbit/s | Of 4 |
| --- | --- | --- |
| The IGP alone, over all runs | 7 to 17% | 2 to 8% |
| 0.10.0, three runs beside a compiler | | 37 to 43% |
| Now, three runs | 44 to 57% | 18 to 25% |
| Now, beside a compiler | 56 to 62% | 26 to 54% |
| A flow counts as light after 30 ms without a packet, three runs | 44 to 54% | 11 to 37% |

The guess was that the queue drops the wrong packets. But packets waited up to 750 ms, and were given up whatever their flow. With links of 4, the tunnel can then deliver less in all than the IGP alone.
One earlier set, with the new light flows but without the changes for LAGs, lost only 0 to 5% there; whether that was the build or a calmer host is not known.

## Dropping large flows first

While strands lose, a queue of 60 ms takes no packet of a flow with over an eighth of the bytes. Small flows then never wait long, and count as light again. These are the shares delivered in `Lag.ALargeFlowCostsTheSmallOnesLessThanPlainHashing`, of six seeds; plain hashing's are computed.

| Links | Small flows, before | Now | Plain hashing | The large flow now | Plain hashing |
| --- | --- | --- | --- | --- | --- |
| 2.5 Mbit/s | 43 to 57% | 98.5 to 100% | 82% | 30 to 34% | 28% |
| 4 | From 70% | 99.2 to 100% | 86% | 65 to 81% | 44% |

The expected failure on real routers passes too.
