# A retired router that returned was left out of graphs

**Found by.** An independent model-run test of routing.

**How it showed.** With ports from 96 up, 8 to 16 of 56 pairs got nothing 8 s after its return.

**Cause.** The part that took it back counted as no news, so its links overtook it, and that part had no link of its own to ask for a new
graph.

**Fix.** The retired flag counts as news, and part 0 of a router that is not in the graph brings in the links of its other parts.

**Test.** `tests/control/flooding_faults_test.cpp`.

**Cost.** None measured.

**A lead that showed no bug.** An independent model-run check of clients' records once reported a false advertisement after `retire` and a restart with an old clock.
Six random runs with such faults did not. It does, when a router is retired on one side of a partition and restarts on the other: that checker takes the highest version
on any wire, here the tombstone, for the router's own word. No neighbour held the tombstone, and after the partition healed the advertisement was true. The first record was not kept.
