# Did 0.3.0 lengthen outages?

## The problem

The figures published for 0.2.0 and for 0.3.0 came from different machines. At 200 changes a second p99 had gone from 139 to 261 ms for
a cut, and from 114 to 176 for a told failure. An isolated pause had gone from 94 to 109. We suspected the probation after a cut (D9),
the holding of packets (P4), the checker, and the hosts.

## In the simulator

The events and watched pairs of `churn200`, seeds 1 to 3, with the background traffic cut to 2,000 packets/s. A run takes about six minutes.

| | Watched packets lost | `link_down`, p99 / worst, ms | `link_cut` | `cost` |
| --- | --- | --- | --- | --- |
| 0.2.0 | 63,778 | 28 / 73 | 66 / 112 | 33 / 57 |
| 0.3.0 | 63,767 | 33 / 60 | 68 / 161 | 34 / 110 |
| 0.3.0 without D9 | 63,767 | 33 / 60 | 68 / 161 | 34 / 110 |
| 0.3.0 without P4 | 63,776 | 23 / 39 | 67 / 113 | 37 / 58 |

D9 does nothing here, since no cut is shorter than 0.5 s. P4 adds up to 10 ms at p99 and loses no more packets. A packet held in vain is dropped
100 ms later, and if another event has touched its path by then, that event's outage begins with it. The checker could date such a loss at the
start of the hold. That would shorten the figure and save no packet, so we left it. P4 stays for [what it saves](false-alarms.md).

## On real routers

The two releases in turn on one machine (32 Zen 3 cores), seeds 1 to 4, each judged by its own checker. `links` had `--seconds 50` and `routers` 90.
Outages are median / p99, in ms.

| | Events | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `links`: `link_down` | 119 | 4 / 26 | 3 / 28 |
| `links`: `link_cut` | 120 | 55 / 85 | 53 / 92 |
| `routers`: `crash` | 179 | 25 / 60 | 23 / 52 |
| `routers`: `pause` | 180 | 66 / 102 | 59 / 86 |
| `churn200`: `link_down` | about 720 | 12 / 1,525 | 7 / 100 |
| `churn200`: `link_cut` | about 780 | 71 / 1,700 | 62 / 208 |
| CPU per change in `links`, ms | | 156 (126 to 184) | 149 (60 to 195) |
| In `routers` | | 758 (635 to 804) | 570 (541 to 697) |
| In `churn200` | | 90.5 (89.5 to 91.7) | 86.4 (85.3 to 86.5) |
| Largest router in `churn200`, MiB | | 5.2 (4.7 to 6.0) | 2.9 (2.5 to 3.2) |

The host took CPU during the third seed, from both. It took up to 22% in 0.3.0's `links`, and 25% in 0.2.0's `churn200`. 0.2.0's `routers` fell 2 s behind and could not be judged. So here are the first
two seeds alone, in which the host took at most 0.4%. With 90 events or fewer, p99 is the worst.

| p99, ms | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `links`: `link_down`, `link_cut` | 26, 69 | 20, 74 |
| `routers`: `crash`, `pause` | 54, 102 | 54, 86 |
| `churn200`: `link_down`, `link_cut` | 190, 209 | 100, 194 |

On a Zen 5 machine, which `churn200` kept 96% busy, three seeds in turn gave 1,538 and 1,608 ms for 0.2.0, and 278 and 409 for 0.3.0. One run of each could not be judged.

## What we concluded

There is no regression. Isolated link changes are level, and pauses and heavy churn are better. The tails of `churn200` measure the machine: in its slowest
outages most lost packets had been sent long before the event, up to 600 ms, and hops that take 1 ms in fibre took tens. Only runs that alternate on one machine can be compared.

## 0.5.0

It changes the search for hard pairs, and gives idle workers' memory back. 0.4.0 and commit `ced3d2b` took turns on one Zen 3 machine, with `--series churn --seconds 40` and seeds 1 to 3.
The host took at most 2%.

| | 0.4.0 | `ced3d2b` |
| --- | --- | --- |
| 100 `link_down`, median / p99 / worst, ms | 4 / 24 / 31 | 3 / 23 / 39 |
| 90 `link_cut`, median / worst, ms | 54 / 83 | 54 / 76 |
| Packets undelivered | 0.060% | 0.061% |
| CPU per change, ms | 144 (143 to 150) | 125 (112 to 164) |

They are level. The full series on `323766e` ran on other machines than 0.4.0's, and their p99s lie within 5 ms of those for each kind of failure, isolated or in `churn`.
`failures_in_churn` read 55 and 89 ms for crash and pause on 0.4.0's router, and 49 and 86 on `323766e`.
CPU per change at 80% upgraded read 147 ms for a link, against 126, and 698 for a router, against 654. Those were not run in turn, so the machine may explain them.

One of nine runs of `churn200` on `323766e` withdrew one end of a healthy link. We had kept only the count, and six further runs, with their reports kept, did not repeat it.
0.3.0 did so once too, on an overloaded machine. To catch it, run the series with `--reports` and read `false_alarms`.
