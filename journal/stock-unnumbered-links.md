# Unnumbered links at a box

**The problem.** A tunnel ran between two links' addresses, so a box whose links had only its loopback's address made none. A model-run trial of a ladder with two ways carried nothing by Plantain. It now sends 5.7 and 4.9 Mbit/s by the two, and loses none.

| Option | Verdict |
| --- | --- |
| An address for each link, routed by the stock neighbour | It alone would choose the last hop, but it changes stock routers. |
| The loopback's address | IS-IS does not say which prefix that is, and a neighbour may have a connected route to it. |
| A new introduction that names the link | Aliases in the address fields do the same, and leave ports, their stored numbers and the probes as they are. |
| **The marker, with the first hop from FRR's adjacencies** | Every box has one, and only it advertises that (rule I12). |

The kernel's routes were not enough for the first hop: a link that the IGP does not use has none, and that is the one a second path needs.

Only a box can tell its parallel links apart, so aliases go by rank, and the box deals them to its interfaces. When one link fails the last rank goes, and the failed link's takes over that interface; the others stay.
A way is sideways only if it arrives from another neighbour. By links, every member of a bundle would be, and the bundle would get one tunnel.

Tunnels between numbered links are chosen first and alone, since boxes of 0.10.0 must come to the same choice.

**Left.** The IGP chooses the last hop, so fewer pairs have a second path than with addresses. How many fewer has not been measured.
