# A worker kept the views of its last search for a way on, and the small soak failed

**Found by** a model-run replay of `soak-small.toml`: at rest one router had gained 43 to 104 live bytes a change, against a limit of 15.

**Cause.** `heaptrack` showed `WaySearch`'s views, up to 256 a worker, in routers that had been at rest for seconds. News outdates them, but only the next blocked packet freed them.
So a router kept whatever its last trapped packets had needed, which was most at edge routers.

**Wrong guesses.** Queues that keep their longest length, and pieces of records that wait to be joined.

**Fix.** A worker frees them when it installs a table with other recent costs. That also happens as the last former cost expires. No packet's route changes.

| Live bytes a change, at rest | Mean legacy | Mean upgraded | Worst router |
| --- | --- | --- | --- |
| Before | +7.6 | +2.3 | +52.6 |
| After | -0.1 | -0.3 | +2.2 |
| Again | -0.1 | -0.1 | +2.7 |

**Test.** `TrailRule.ASearchForAWayOnKeepsNothingPastTheNextNews`.

**Left.** The small soak's figure under load counts link buffers, which come in blocks of 64 KiB. In those two runs it lay between -18 and -2 bytes a change, so chance may yet take it over its limit of 8.
