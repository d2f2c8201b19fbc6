# A lossy link was needed too soon, or given up too soon

**Found by** [the drawn stories](no-loss-beside-room.md), and the first row by an independent model-run test on real routers.

| How it showed | Cause | Fix (rule B7) |
| --- | --- | --- |
| A loss of 1%, which repair hid, cost up to 99 packets seconds later. | The way round was tried, though its stated rate was too small. | [A harmless link stays](bug-harmless-link-left-for-a-small-way.md). |
| Seed 2397 lost 27% for good. | The link returned 0.2 s before its shrunken way round would have been left for a third. | It waits 0.45 s for that. |
| Seed 2316 lost for 0.4 s every few seconds. | When one need ended, no other was looked for. | It looks ahead again, as at the grading. |
| Seed 800 lost 37%. | The link lost more than its way round. Each trial ended that overrun, so the next one counted as new. | The link's own loss is remembered for a minute. |
| A second, useless trial | The end that gave up first cut the other's trial short. | Both take the finding. |

**Tests.** `Room.ALossyLinkIsNotNeededForAShrunkenOne…` and `Room.AnOverloadThatALossyLinkCannotRelieve…`. The third and fourth have none of their own.

**Built, and undone.** The trial was spared where all of the router's own routes cross the small link. An independent model-run review pointed out that a router further back may have another way, which the traffic then never took.

**What is left.** Several lossy links are needed and given up together, so the one that would help may never be used alone.
