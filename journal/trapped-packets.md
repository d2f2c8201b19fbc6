# A path for a packet that a failure has trapped

## The problem

One lasting cut in five lost packets, all to the trail rule. A packet crosses to its site's other core, whose long link is cut. That core's new default route leads back through the first, which is in the trail.
The packet waits on the cut link, and is dropped. `fast_reroute` loses none, but sends downgraded packets and legacy routers' off the default routes, which the brief does not allow.

## What the brief allows

| The packet | At | May get |
| --- | --- | --- |
| Has no ID | An upgraded router | Any path that it then follows exactly: **built** |
| Has an ID | Any router | Its path, or a default route |
| Any | A legacy router | A default route |

With half of the routers upgraded, a quarter of the pairs are stamped at their ingress, and half of the rest are trapped at a legacy router. So about three trapped packets in eight can be saved, and one cut in twenty is out of reach.

## The search

[An earlier try](any-ends.md) stamped one of the router's own paths, and saved nothing: at rest it has paths only to upgraded egresses. So the worker now searches when it meets the packet.

A path is a few chosen links and then a default route, which legacy routers always carry. Most need one chosen link, so the trees are those of a few neighbours, and serve every egress.
The planner's complete search would add a wait for a thread at nice 10, and the packets are late already.

A router stamps only if it knows of a failure on its former route. Otherwise it may be the one that has not heard, and would spend the packet's only ID on a path into the failure.

## What it gained

Among 420 real routers, over the same 102 cuts, each lost 2.7 watched packets where 0.10.0 lost 4.8. The other changes of the release were in those runs too.
One cut in five still lost some, as before. A cut is lossless only if every packet that it traps can be stamped.

Alone it was measured only thinly. In one simulated run of Corvel with 40 watched pairs at 200 packets a second, ten cuts lost 2 watched packets with the search switched off, and none with it.

## Dropped on paper

- **An ID of one hop, left open** for an upgraded egress too, is shorter. But upgraded routers would then forward a stamped packet that they have not checked.
- **The router before keeps a copy,** and sends it again on word that the first was trapped. No router would accept a packet twice, but that is a return in all but name, and every packet would pay for the copy.
- **Costing out the link back for a moment** would make the way round a default route, in a topology that was never true.

## Two faults on the way

The first search also chose stretches of several legacy routers, by their present routes. But stretches run on steady routes, so beside a second stall such a path led back into the trail, and `stalls-small.toml` lost 3 packets with seed 2.
Now only the last part of a path is a route. A packet that must leave that part takes the same route, marked.

One of 1,500 schedules with restarts broke the second promise (seed 2941). A packet that waits for a starting router was decided twice. The first decision stamped it and completed its open ID, and the second sent it by the default route.
