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

Left: with a legacy end and over four members, small flows stay on a member that is thin or overfilled, as in plain Linux, since the search's best answer is another member. Detours and classes' paths are searched anew when a bundle's name changes.
`show flow` knows other routers' capacities only as flooded, so it can name the wrong member where all have learnt unequal rates and state none.

## Capacity

`plantain plan` on `scenarios/capacity-50.toml` with each link made a bundle of four, in Gbit/s. These are its model's figures; 0.10.0's are by its own model.

| | All legacy | Half upgraded | ECMP |
| --- | --- | --- | --- |
| 0.10.0 | 353 | 790 | 1,426 |
| Now | 1,413 | 3,050 | 1,426 |
| Now, without bundles | 1,416 | 3,115 | 1,428 |

A scenario's `load` still counts a bundle's traffic on one member. Sharing it there changed what stored scenarios with parallel links offer, by their number.

## Open: members of unequal, unstated rates

Parallel links of 10 and 1 Mbit/s, with one cost and no `capacity_mbps`, lose 29% of 4 Mbit/s for good, where 0.10.0 lost none because it left the second idle. Each gets half, as in plain Linux.
The thin member learns its rate, but shares follow only stated ones. A cure would weigh a member that has a learnt rate by that, and one without by more than it carries, and keep the weights after the rate is forgotten.
