# Several OSPF areas, or IS-IS levels

**The problem.** A box kept to one area, and a border's marker reaches its other areas only as a summary. A model-run trial with edges in areas 1 and 2 carried nothing by Plantain, even with all four borders upgraded. It now sends 4.9 and 5.7 Mbit/s by the two ways.

| Option | Verdict |
| --- | --- |
| A marker for each area | An address is in one area, so each border would need more interfaces and ids. |
| Join an area at any border that is a box, and compare distances with the IGP's at the ingress | The ingress cannot see the far area's stock borders. Where they tie, all traffic would take one border of two. |
| **Take a summary of no cost for the border's own marker, once every border has one** | Each box in the area sees the same, and an area that is not ready is as before (rule I14). |

Plantain's own graph stays flat, so nothing outside `core/igp` and its agent knows of areas.

**Left.** While one border's `plantaind` is down, or of 0.10.0, the area's carried traffic takes the others, though the IGP would use that one too. To part the area from the rest then would also do so when a border dies, which is when the second path is wanted. The same holds for a border that is reached only by a LAN.
An outer area's summaries are read at each change, and the cost of that in a large network has not been measured.

## What a second, model-run trial found

Stub areas, NSSAs and a virtual link worked. An area with `no-summary` stayed with the IGP, but was told to upgrade borders that were boxes already. These were faults:

| Case | What happened | Now |
| --- | --- | --- |
| Two borders with an unnumbered link in each of two areas | Both links had one alias, and each area dropped the other's tunnel. All traffic went round by an edge router. | The alias and the adjacency have the area. |
| A stock edge router between two borders, on a link of 1 Mbit/s | The backbone's 4.8 Mbit/s spread over it, and lost 17%, 8%, 0 and 0.3% in successive 3 s. The IGP lost none. | No tunnel between borders crosses an outer area's stock routers. |
| An IS-IS area with as many boxes as level 2 | Its borders kept to level 1. Upgrading an edge cut the area off, and far boxes' tunnels went unanswered. | A box uses both levels. |
| An IS-IS area with a stock border | Nothing kept the area's traffic from all going to the one that was a box, and no advice was given. | Borders and inner boxes forget each other's markers until all borders are boxes. |

In level 1 a border is a router with the attached bit. FRR 8.4 sets that for any level 2 adjacency, so in a flat network that runs both levels every router is a border. Simply dropping the borders' markers would have ended level 1's tunnels there; hence the parting into two sides.
A mixed single area is parted needlessly, and its inner boxes cannot know that. FRR passes nothing from level 1 to level 2, so the test redistributes an aggregate.

**Left.** The backbone's traffic can still cross a *box* of an outer area. A surcharge on a border's tunnels would mend only default routes, since the second path is taken for being disjoint. Naming the area as a stock router would bar the way by rule I6, but also the way between two of its own edges. The cure is for the path search to know areas.

Maps tell areas and unnumbered links by tags, so every reader of maps still takes them. `plan` treats level 1 as an OSPF area, which leaves out its tunnels between borders.

## A third, model-run trial

It drew 44 networks of 11 routers, with two outer areas, parallel and unnumbered links, stub areas, NSSAs, links in both levels, and some boxes of 0.10.0. In 20, a link failed, and a border's `plantaind` was killed, unmarked and brought back. In 24, a border lost its backbone links, then its area's, then a third of all links failed, and then the border was overloaded.
From 5 s after each step, every pair of boxes that the IGP served got all its carried packets, once each. The traffic was light, so this says nothing of capacity.
