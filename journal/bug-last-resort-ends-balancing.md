# A lossy or drained link ended balancing elsewhere

**Found by** an independent model-run test of a recorded run, with three ways of 10 Mbit/s at 55% load. 0.7.0 has both faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With 3% loss on the only link to the egress, a clean link before it dropped 40% for good. So it did behind a drained router that all ways cross. | Detours took only clean links, so that egress had none. | They are sought in a view where every way with the least possible penalty is clean. |
| A mended lossy link dropped 1 to 2% as it returned, 3 s after the mend. | Its price had fallen while it was idle. | It keeps its price. |

**Tests.** `Repricing.ALinkOrRouterThatAllWays…`, `Repricing.ALossyLinkReturnsWithItsPrice` and `LastResorts.*`.

**Cost.** While some link has a price and some link is drained or lossy, each change costs an upgraded router up to two more route trees. That was not timed.

**What is left.** Other links that fell idle with the lossy one still lose their prices.

## Such a pair spread only under load

**Found by** reading, during the fix above. **Cause.** Planned paths took only clean links.

**Fix.** They are planned in the same kind of view, for drained links alone. **Test.** `test_flows_spread_where_both_ways_are_drained…`. Of 2,500 drawn schedules 10 failed before, and 10 after.

**Cost.** While any link is drained, each change costs an upgraded router up to two more route trees.

**Tried and undone.** Planning over lossy links too. One grade covers a doubling of loss and says nothing of the round trip, so repair may hide one link's loss and not the other's.
With 20% loss at 30 ms beside 30% at 150 ms, 6 of 30 seeds broke promise 3, against none. Delivery comes first: `test_a_pair_that_only_lossy_links_join_spreads` is expected to fail.
