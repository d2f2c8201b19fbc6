# Packets waited for a paused neighbour though their route had moved

- **Found by** the wire check of the lab: `flow_stays_in_order` broke once in 26,302.
- **It showed** as a packet that left its ingress 700 ms late, by the path that later ones had long taken.
- **Cause.** A suspect link kept its queue if the route to its neighbour stayed on it. That is also so when the neighbour has stopped, and its other links were suspected first.
- **Fix.** The queue is kept only if no route has left the link for another.
- **Test.** `LegacyEnds.WhatWaitsForAPausedNeighborLeavesWithItsRoute`.
