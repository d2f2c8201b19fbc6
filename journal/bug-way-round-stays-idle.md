# A way round that had been full stayed idle for good

**Found by** an independent model-run test of balancing. In a triangle of 10 Mbit/s links, an upgraded router lost 34% of 14 Mbit/s for as long as it was watched, after a surge on its way round had ended.

**Cause.** Only a rise in price started a search for detours, and the router's own price was at its cap.

**Fix** (rule B3). While a path is full, any fall of a price starts a search, as a fall of a cost did. Good news that comes during a search is kept until that ends. Before, the stale search passed for its answer.

**Test.** `Room.AWayThatWasFullWhenFirstWantedIsTakenOnceItIsFree`. The first case now loses nothing on real routers.

**Cost.** More searches while paths are full, at most one in 200 ms. Their CPU was not measured.

**What is left.** The surge's price falls only once its queue has drained, so in the simulator the loss ends between 2 and 2.5 s after the surge.
