# Where tags and risk groups are flooded

Every router must know each link's tags and risk groups, through routers of 0.8.0. A link across stock routers will have dozens of groups, and a router up to 200 such links.

| Place | Why not, or why |
| --- | --- |
| Items among the links | A part is 1,100 bytes. With 95 links, a name and alarm counts, about 130 are left. Every failure would also flood the names again. |
| Hashes there, in place of names | Still no room, and `show paths` could not name a group. |
| The part for loads | It is full on a busy router, and changes several times a second. |
| New parts, numbered down from 65,534 | This was the first plan. To 0.8.0 they are parts for prefixes, and it takes a newcomer's prefixes for whole once it has read a part as high as the last one named, and the checksums agree. One high part defeats the first test for good. This came from reading its source, and was not run. |
| **Parts lent by the prefixes' layout** | To 0.8.0 they are parts whose prefixes have gone. They carry the checksum, and count towards the last part. |

An item is a name and the ports that bear it, not a port and its names, since many links across stock routers share each group.
The standby flag changes default routes, so it must arrive with its link. It is one bit a port among the links.

In the graph, labels belong to the shape. Every copy and view of a graph then has them, and all that is cached by shape is renewed when they change.
The price is that a relabelling costs what a new link does, and that labels can arrive a little after their links at a cold start.

## Polling a group's other links

Two idle links with no end in common are cut together, and only the first loses its carrier. Over ten phases of the idle poll, the second is
suspected after at most 127 ms without a common group, and 36 ms with one (`Labels.TheOtherLinksOfAGroupAreCheckedAsSoonAsOneFails`).
Links are only polled, never taken out on suspicion: a link can fail for its own optics, with the trench whole.
