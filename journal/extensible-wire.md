# An extensible wire, and sequences that cannot run out

**Problem.** 0.6.0 refused a whole datagram for one unknown link condition, fixed the size of a hello, and had nowhere in an advertisement to
say anything new. And one advertisement or summary at the highest sequence silenced its subject until every router had been down at once.

## Room to grow

Items lie before the links, not inside them, so links stay 8 bytes and are still read in place. An item names the port that it concerns and may lie in any
part, since part 0 of a router with 95 links has under 300 bytes to spare. An advertisement over 1,100 bytes is refused at once: it would
otherwise be stored and then stick at the first small link.

An unknown condition counts as the next worse known one. Rounding the other way could put traffic on a link that its owner had condemned.

Eight degrees of loss cannot each outweigh any path of the degree before, as that takes 8 bits a degree. They double, from 2^41 to 2^48, and
suspect moved to 2^56 so that it still outweighs 255 of the worst.

## Sequences

All routers share a key, so a false advertisement can say whatever the true one can. A fixed, total order over finitely many values therefore has a top
that anyone can take.

| Option | Why not |
| --- | --- |
| More bits | There is still a top. |
| Refuse a large step | A router with an empty disk has nothing to step from. It must take anything, and is then refused by its neighbours. |
| A ceiling that follows the clock | A router whose clock says 1970 would refuse the answer for decades. |
| Purge at the top and start again, as OSPF does | The victim is gone meanwhile, and the purge must age out. |
| RFC 1982 throughout | Honest values, from wrong clocks and old disks, could form a cycle. |
| A line that ends in a circle | Chosen. Honest routers stay on the line, so promise 5's argument and 0.6.0's state files are untouched. |

A circle allows three versions that are each newer than the last, which is what stopped the ARPANET in 1980. We forged such triples at random places and times in
a ring of 12 with a chord, and counted the seeds of 1,000 that had not come to rest and agreed after 5 s:

| | Subject alive | Subject gone |
| --- | --- | --- |
| No damping | 1 | about 35 |
| No replaced version is taken again for 1 s | 0 | 9: all timers ran out together, and the spiral turned once a second |
| Only a version replaced across the top is barred | 0 | 4, at rest but unequal |
| And a neighbour's older copy ends the wait for its newer one | 0 of 2,000 | 0 of 2,000 |

Barring one edge of the cycle leaves a line, which settles. The last row was a wrong assumption in flooding, that a neighbour which has moved on from an awaited
version has moved past ours too. This is evidence, not proof; and a key holder that keeps forging keeps a router busy, as it always could.
