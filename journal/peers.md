# Being fair to FRR and BIRD

A comparison is worth nothing if the harness is what makes the others slow. Two things could: the relay that
adds fibre delay (the kernel has no netem), and poor settings. All runs: Corvel, 32 quiet cores,
`bench/peers/scenarios/tuning.toml` (76 changes in 15 s), one run each.

## The relay was the limit at first

It stamps each frame on arrival and counts how late it releases it. With 200 pairs at 500 probes a second and
8 threads, 0.14% of frames were over 1 ms late under BIRD, but 30% under FRR, the worst by 162 ms (that count
included the cold start). Halving the pairs and using 12 threads gave 0.12%, worst 10 ms. Pings across single
links of 0.83, 1.38 and 3.34 ms took 1.89, 2.99 and 6.91 ms there and back.

Sweeping all pairs at 100,000 probes a second during the cold start also competed with the daemons: FRR took
23 s, and 17 s once a light sample set the time and one sweep confirmed it.

## Settings

| Probes | Stack | BFD, ms | SPF throttle | Lost | Looped | Idle cores | Note |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 pairs | FRR | 50 | 0 50 1000 | 37,748 | 13,702 | 6.1 | |
| 200 pairs | FRR | 50 | 0 50 100 | 55,321 | 27,310 | 6.1 | 82 adjacencies lost against 58 |
| 200 pairs | FRR | 50 | 0 10 100 | | | | not converged in 90 s |
| 200 pairs | FRR | 25 | 0 50 1000 | | | | not converged in 90 s |
| 200 pairs | BIRD | 50 | | 71,122 | 28,694 | 4.0 | |
| 200 pairs | BIRD | 25 | | 73,003 | 30,217 | 7.1 | |
| 100 pairs | FRR | 50 | 0 50 1000 | 18,578 | 7,948 | 7.8 | |
| 100 pairs | FRR | 50 | 0 200 1000 | 26,726 | 8,683 | 7.3 | |
| 100 pairs | FRR | 35 | 0 50 1000 | 19,431 | 8,100 | 9.2 | |

Under churn the BFD rate makes no difference that one run can show: FRR is short of CPU, and BIRD waits for its
one-second tick. An isolated cut is detected sooner with faster BFD, and outage is the figure compared, so each
got the fastest rate that had run cleanly. That costs them idle CPU, so the manual gives the 50 ms figures too.
The two failed starts were under the heavy sweep and were not tried again with the light one.

## Counting loops

Expired TTLs miss a packet that escapes a loop, and with fibre delay 64 hops can outlast a short one. So each router
also marks and counts a probe that turns back. The two counts differed by 7% at most: these loops are long-lived.

## The same machine

The first comparison set Plantain's runs beside the peers' from another machine of the same kind. Now all three take turns on one, for the same three seeds.
The peers' figures for link failures moved by up to a quarter, in both directions:

| Median / worst, ms | FRR, earlier | FRR, in turn | BIRD, earlier | BIRD, in turn |
| --- | --- | --- | --- | --- |
| Isolated `link_down` | 84 / 304 | 62 / 304 | 788 / 1,868 | 816 / 1,646 |
| Isolated `link_cut` | 126 / 390 | 118 / 304 | 978 / 2,008 | 848 / 1,736 |
| `link_down` at 5 changes/s | 486 / 1,450 | 424 / 1,782 | 778 / 2,508 | 786 / 2,528 |
| `link_cut` at 5 changes/s | 568 / 2,260 | 572 / 2,286 | 818 / 2,746 | 842 / 2,738 |

Our smallest lead, in the worst isolated cut, fell from 5.1 times to 4.4. At the median it is 2.0.

That was beside 0.4.0. Beside 0.6.0 the same lead is 4.3, and 2.5 at the median. Our worst told failures were longer than 0.4.0's: 20 ms against 7 isolated, and 50 against 25
in churn. Each is a single event, and the medians did not move.

## Timing our cold start as theirs

Theirs ran until all pairs delivered, and ours only until every router had all routes. Probing from the lab would have put 175,980 packets before time 0 of every
run, quickened the beats just before the idle figure is read, and needed the sinks' sockets. So `cold_start_bench` is a program of its own, on the lab's fleet.
It probes every pair, where the peers get a sample because a sweep slowed them. Any cost of that falls on us.
