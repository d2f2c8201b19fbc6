# A lossy or drained link ended balancing elsewhere

**Found by** an independent model-run test of a recorded run, with three ways of 10 Mbit/s at 55% load. 0.7.0 has both faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With 3% loss on the only link to the egress, a clean link before it dropped 40% for good. So it did behind a drained router that all ways cross. | Detours took only clean links, so that egress had none. | They are sought in a view where every way with the least possible penalty is clean. |
| A mended lossy link dropped 1 to 2% as it returned, 3 s after the mend. | Its price had fallen while it was idle. | It keeps its price. |

**Tests.** `Repricing.ALinkOrRouterThatAllWays…`, `Repricing.ALossyLinkReturnsWithItsPrice` and `LastResorts.*`.

**Cost.** While some link has a price and some link is drained or lossy, each change costs an upgraded router up to two more route trees. That was not timed.

**What is left.** Other links that fell idle with the lossy one still lose their prices.

## Such a pair spreads only under load

**Found by** reading, during the fix above. **Cause.** Planned paths take only clean links.

**Tried and undone.** Planning them in the same view as detours. Flows then spread, and packets were lost that the default route delivers:

| Planned over | What it lost | Why |
| --- | --- | --- |
| Lossy links | With 20% loss at 30 ms beside 30% at 150 ms, 6 of 30 seeds broke promise 3, against none. | One grade covers a doubling of loss and says nothing of the round trip, so repair may hide one link's loss and not the other's. |
| Drained links alone | A router that stopped beside a drained one lost 10 to 91 packets each way, over links of 40 to 100 ms, against none. An independent model-run test of routing found it. | A router that is about to stop looks like any drained one, and kept its quarter of the flows to the end. |

Delivery comes first. `test_a_pair_that_only_last_resorts_join_spreads` is expected to fail.

Its lossy case spreads by chance on a few seeds: 5 of 100 on 0.9.0, and 2 since. So one seed that changed its outcome was no regression.

**Tried later.** Never costing out a link whose loss repair hides (`experiments/links-and-prices/`). Pairs then spread over two links that lose 6%, in one real network of two from the start. But three stories lost 24 to 29% for good, where only leaving the lossy link reaches the way with room.
