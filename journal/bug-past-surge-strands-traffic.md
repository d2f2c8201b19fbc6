# A surge that had passed kept traffic on a bad link

**Found by** an independent model-run audit on real routers. Others overloaded a way round for 2 s. Traffic returned to a shrunken link, and still lost 43% after 40 s. A lossy link was kept likewise.

**Cause.** The way's router kept flooding its worst figures while it was awaited. Only a probe for the whole surge could end them, and that never fits.

**Fix** (rule B7). A past overrun gives only the link's rate. Its room follows its present load, and it is probed for the room that the awaiting router says it wants.

The same mistake was in four more places. A learnt rate outlived the probe that disproved it, in the load report and in the price. A price that had outlived its load passed for a full link of 0.8.0.
Returns for a surge counted as failed trials, which held traffic for up to a minute. And a link with no stated rate got its traffic back for good after 10 minutes, though it still lost it.

**Tests.** `Room.AShrunkenLinkIsLeft…`, `Room.ALossyLinkIsLeftAgain…`, `Room.AWayRoundIsProbed…`, `WatchedLink.ARateThatNobodyStatedCounts…` and `test_a_shrunken_link_is_left_again_after_a_surge_and_after_a_restart`. On real routers the link is left again 1.3 s after the surge.

**Cost.** An awaited link floods its room up to twice a second. The wanted room is a new item, which older routers ignore.

**What went wrong first.** Voiding the learnt rate in the report alone made things worse: the price still went by it, so the way looked full for a minute.
