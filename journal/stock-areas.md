# Several OSPF areas

**The problem.** A box kept to one area, and a border's marker reaches its other areas only as a summary. A model-run trial with edges in areas 1 and 2 carried nothing by Plantain, even with all four borders upgraded. It now sends 4.9 and 5.7 Mbit/s by the two ways.

| Option | Verdict |
| --- | --- |
| A marker for each area | An address is in one area, so each border would need more interfaces and ids. |
| Join an area at any border that is a box, and compare distances with the IGP's at the ingress | The ingress cannot see the far area's stock borders. Where they tie, all traffic would take one border of two. |
| **Take a summary of no cost for the border's own marker, once every border has one** | Each box in the area sees the same, and an area that is not ready is as before (rule I14). |

Plantain's own graph stays flat, so nothing outside `core/igp` and its agent knows of areas.

**Left.** While one border's `plantaind` is down, or of 0.10.0, the area's carried traffic takes the others, though the IGP would use that one too. The same holds for a border that is reached only by a LAN.
An outer area's summaries are read at each change, and the cost of that in a large network has not been measured. IS-IS's levels are as they were.
