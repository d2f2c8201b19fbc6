# After a stall, a router dropped traffic between its own customers

**Found by** an independent model-run test of the core. The fault came with the wait after a stall, and 0.9.0 does not have it.

**How it showed.** A router was stopped for 0.5 s beside a link that dropped data. For 2.1 s it then delivered nothing from one of its customers to another, in 8 runs of 8.

**Cause.** The wait after a stall reused the wait at a start. A starting router is no egress, since it does not know who has longer prefixes. A woken one does know.

**Fix.** A woken router only expects the routers that it cannot reach.

**Test.** `Waking.ABorderThatWaitsForANeighbourStillDeliversWhatIsItsOwn`, seen failing first. The finder's script lost nothing in four stalls.
