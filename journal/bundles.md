# Parallel links of equal cost

**The problem.** Two legacy routers joined by 4 x 20 Mbit/s delivered 37% of 48 Mbit/s, where plain Linux delivers all. A default route took the lowest port.
They now deliver 100%, with 12.8 to 13.6 Mbit/s on each member.

## What a path ID says of a bundle

| Option | Verdict |
| --- | --- |
| The source names a member, and legacy routers obey | They would be following IDs. Eight paths cannot cover bundles in a row. |
| A new ID that hashes routers and not ports | Routers of 0.10.0 would mark every such packet, so sharing would wait for the last of them. |
| Name the bundle by its lowest port ever seen | A router that has just started has not seen the links that are down, and would differ for good. |
| **Name it by its lowest working port, and write that name in the trail** | The wire is unchanged, and 0.10.0 checks it as before. The trail no longer shows the member; traces and captures do. |

The name changes when the first member fails. That struck the path out, and all its flows would have left for 0.4 s or more. Such a change alters no distance, so it now settles at once, and sources rename the path in place.
That alone marked the packets under way, which bore the other name, and on a ring the trail rule then dropped them (`sim --random 1 --seed 321 --bundles`). So a legacy router repeats the ID's name if that port has lately been a member. It reads the ID only for that, and forwards as it would without.

A path takes only members with the same tags and risk groups, since a class or a pair chose it for those. The checker has its own code for all of this. So has `tests/wire`, which passed one run of 16 routers with nine links tripled.

## Upgraded routers

They share unstamped and downgraded packets too, or upgrading a router would cost it capacity. Three things then went wrong.

- **Searches find the lowest ports,** and spare the first link from penalties. So every source used the same two members. Paths are now dealt among the members, in an order for each pair. One pair still uses at most eight.
- **Any price stamped all of an egress's flows,** the default route's too, which put them on one member. That route's flows now stay unstamped, and it has its dearest member's price.
- **Detours by single members** took a step meant for a whole link. Twelve members at 87% then delivered 39, 84 and 85% in three rollouts, though those detours were credited only with the difference in price. Without them, over 99.95%.
  But then a thin member of unstated rate kept its half for good, where 0.10.0 had steered round it. Weighing them by 1/(n - 1)² held for 2, 3, 4 and 8 members, and still gave 56% for twelve. So they stay, with that weight, for up to four.
  With one of four members a quarter as fast, 99.1% is delivered from 2 s on, where 0.10.0 delivers 99.8%. Large flows are placed on single members of any bundle.

Detours and classes' paths are searched anew when a bundle's name changes.

## Capacity

`plantain plan` on `scenarios/capacity-50.toml` with each link made a bundle of four, in Gbit/s. These are its model's figures; 0.10.0's are by its own model.

| | All legacy | Half upgraded | ECMP |
| --- | --- | --- | --- |
| 0.10.0 | 353 | 790 | 1,426 |
| Now | 1,413 | 3,050 | 1,426 |
| Now, without bundles | 1,416 | 3,115 | 1,428 |

Measured later, with `bench/capacity/bundled.py`. A load of 1 is what default routes just carry over whole bundles, and `plan` gives ECMP 1.01. Each is one run.

| Run | Load, and the share delivered |
| --- | --- |
| Simulator, bundles of two, half upgraded, `--thin 5`, 16 s | 1.75 and 2.1: 100%, and every promise held. No higher load was tried. |
| Real routers, bundles of four, all legacy, 150,000 packets a second, 25 s | 0.9 and 1: 100%. 1.1: 99.998%, but recovery broke. 1.2: 99.5%. |
| The same, half upgraded | 1: 97.1 to 99.7% in five runs. 1.25: 98.2%. 1.5: 90%. 1.75: 81%. |

The last row broke recovery every time. Its 420 routers kept about 26 of the host's 32 cores busy over whole runs, raised 1,000 to 5,500 false alarms, and lost most of their packets on links that were not full. So it probably measures the host, but that is not shown.
The simulator needs about 30 core-minutes for each load with bundles of four, and no such run has been finished.

A scenario's `load` still counts a bundle's traffic on one member. Sharing it there changed what stored scenarios with parallel links offer, by their number.

## Members of unequal, unstated rates

Parallel links of 10 and 1 Mbit/s, with one cost and no `capacity_mbps`, lost 29% of 4 Mbit/s for good, where 0.10.0 lost none because it left the second idle. And a large flow that fitted a member lost a third beside its share of the small ones.
The bundle's own router now moves weight off a full member (rule T14), so it works with any ends.

| Option | Verdict |
| --- | --- |
| Use the first member alone until it is full | Never worse than 0.10.0, but bundles with room would not share, and each would overflow once for each member. Not built. |
| Weigh by learnt rates alone | A member that was never full has none, and equal members beside a large flow stay equal. Not built. |
| Lower a full member until it is 80% full | 4 Mbit/s lost 0 to 2 ms of traffic. A transfer took 2 to 11 s to leave a thin member. |
| **Lower it until it is as full as the bundle** | The transfer takes 1 to 2 s. Once it still took 11 s, during which the weights did not answer. |
| Count bytes in buckets of flows, and move chosen buckets | It alone could keep a large flow in place. It costs the packet path, and `show flow` would need every table flooded. Not built. |

On real routers the first case now loses none of 11,500 packets. In the simulator, a sudden 4 to 60 Mbit/s on six kinds of unequal bundles loses under 0.1 s of traffic, once.
0.10.0 loses none of that if its lowest port is thick enough, and most of it otherwise. Over 10 + 3 x 2 Mbit/s, 16 transfers get 13.8 against 8.7, and a first lone one got 4.3 against 8.8 in its 6 s, since it tried the thin members first.

With 24 Mbit/s of small flows and one of 7.5 on six members of 10, these are the seconds' worth that the large flow lost in 20 s, in three runs each:

| | Stated, legacy source | Stated, upgraded | Unstated, legacy | Unstated, upgraded |
| --- | --- | --- | --- | --- |
| Even shares | 6.3 to 6.4 | 2.6 to 3.0 | 6.2 to 6.4 | 2.3 to 3.0 |
| With weights | 0.04 to 0.07 | 0.06 to 0.14 | 0.24 to 0.63 | 0.01 to 0.12 |

**Left.** Weights cannot part a large flow from small ones. One that needs nearly all of a member may find no weights that leave it alone there, and then goes from member to member. A lone transfer can also stay on a thin member, with the chance that its rate gives it.

One reading's queue behind a stated rate at first counted as full, so a stall could lower a weight for ten minutes. It now takes two.

## Drawn schedules

Of 10,000 fresh ones with `--bundles`, from seed 3,000,001, 8 broke recovery and one had a window with nothing to judge. About 10 fail without bundles. No other promise broke.
Six were traced, each to a link impaired to 1 or 2 Mbit/s, and only one of those was a member. Seed 515 had such a member, which kept its share, and now holds. Seed 1000834 holds too, but did so before the weights, and its false alarm was never explained.
Shortly before release, of 4,000 more from seed 7,000,001, 3 broke recovery, and nothing else broke. They were not traced. A run of 10,000 from that seed was not finished; it had found two more by seed 7,006,545.
A simulation of Corvel with bundles of four was given up: it played 2.4 s in four minutes.
