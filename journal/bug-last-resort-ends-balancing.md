# A lossy or drained link ended balancing elsewhere

**Found by** an independent model-run test of a recorded run, with three ways of 10 Mbit/s at 55% load. 0.7.0 has both faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With 3% loss on the only link to the egress, a clean link before it dropped 40% for good. So it did behind a drained router that all ways cross. | Detours took only clean links, so that egress had none. | They are sought in a view where every way with the least possible penalty is clean. |
| A mended lossy link dropped 1 to 2% as it returned, 3 s after the mend. | Its price had fallen while it was idle. | It keeps its price. |

**Tests.** `Repricing.ALinkOrRouterThatAllWays…`, `Repricing.ALossyLinkReturnsWithItsPrice` and `LastResorts.*`.

**Cost.** While some link has a price and some link is drained or lossy, each change costs an upgraded router up to two more route trees. That was not timed.

**What is left.** Other links that fell idle with the lossy one still lose their prices. Such an egress has no planned paths, so its flows spread only under load.
