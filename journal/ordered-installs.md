# Planned changes that lose nothing

## The problem

The trail turns a loop into a drop, so the first promise holds whatever the tables say. But every
would-be loop is then a lost packet, and a cost change, a repair or a drain should lose none. There are
two sources of loss:

1. Default routes: a router that has heard hands a packet to one that has not, or the reverse.
2. Stamped packets: a legacy stretch stops being the default route while packets for it are in flight.
   They are downgraded off their path, and the way to the egress may lead back through their trail.

## Options

**Two-phase updates with a view number in each packet.** Routers keep their last few tables and forward
on the one that the ingress named. It fixes both sources for one change. With 5 changes a second, routers
see changes in different orders and never hold the same intermediate view; a failure must be patched into
every kept table; and a legacy router would no longer be a plain one-table router. Dropped on paper.
The cheaper relative, which only compares versions, is measured in [trail-or-versions.md](trail-or-versions.md).

**RFC 6976 as written.** A router's rank is the depth of its branch in the tree towards the link. That is
one more shortest-path computation per change, and a second change aborts to unordered convergence, which
at our churn is most changes.

**Hop-distance turns** (chosen). Any order works in which a router moves before those downstream of it
(bad news) or after them (good news). Since a part of a default route is a default route, the hop count to
the link along a router's own tree is such an order, and it is already known.

- A fixed step per hop needs the diameter, and 58 hops at 20 ms is over a second. So turns are geometric:
  the share 1 - 0.9^h of 300 ms. Neighbours' turns always differ, by 30 ms next to the change and by
  10 ms ten hops out.
- Each link's change waits on its own, so changes do not abort each other. Turns are recomputed from the
  present tree after each install. Fixing them on arrival was our first idea; a failure in between would
  have left two routers in the wrong order for up to 300 ms.
- Sources strike out broken paths 50 ms before any table moves, and use a path only if it is carriable
  both with and without the waiting changes. That removes the second source.
- A drained router penalises only its outgoing links. They share one near end, hence one turn. Penalising
  the incoming ones too would have moved traffic *to* it from link to link, out of order.
- We planned a start-up drain for booting routers, and found it needless: links *into* a router that is cut
  off are installed at once, and those *out of* it wait their turn like any repair.

**The previous port** is a second net. If the new route would turn a packet into its trail, the router
uses its previous route, as if it had heard a little later. It costs one byte per destination. It saves
packets where order cannot: a link that was wrongly suspected, or turns closer than a link's delay.

## Evidence

On a ring of 15 the tables loop during a cost change without ordering, and at no moment with it
(`tests/control/ordering_test.cpp`). The simulator's figures for each net on and off are in
[ordering-and-fallback.md](ordering-and-fallback.md); real routers' are in
[past-runs.md](past-runs.md#outages-and-control-plane-cost).

## What it costs

A planned change takes up to 350 ms to reach the tables and 400 ms to be used by paths. During that time
some flows ride the default route unstamped. A repair that reconnects something does not wait.
