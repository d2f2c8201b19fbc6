# A border that woke from a pause sent others' packets upstream

- **Found by** an independent model-run test of 0.9.0's forwarding.
- **It showed** when a router with a default route was paused for 1.5 s. On waking it delivered 740 to 1,467 packets for a far router's prefix by its own default route. Now it delivers none. 0.8.0 did the same.
- **Cause.** Its neighbours had ended their sessions, so for a moment it reached nobody, and took every other prefix for withdrawn. A router that starts waits for its neighbours (rule T9), but did so only once in its life.
- **Fix.** After a stall of half of `dead_ms` it waits again, for each neighbour whose link has changed since the stall began and that it cannot reach: 1 s, or 2 s while the link is coming up.
- **Test.** `tests/control/waking_test.cpp`.
- **Cost.** If a neighbour really went during the stall, the router is no egress for its own customers for 1 s after it wakes, and drops what is for routers that it cannot reach.
