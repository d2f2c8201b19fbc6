# Two shrunken links hid an idle third

**Found by** an independent model-run audit on real routers. With three parallel links, traffic went back to the first when the second shrank too, and lost 65% to the end.

**Cause.** Each link judged only its cheapest way round, which was the other.

**Fix** (rule B7). An overrun says whether its link has shrunk. Such a link is looked past, for up to three further ways, and has 2 s of traffic in which to be left. The further ways' culprits are awaited too, or their figures would end and the trial would repeat.

**Test.** `Room.TwoShrunkenLinksAreBothLeftForAThird`. On real routers, none of 12 networks now breaks, against 5 of 12.

**Cost.** Up to three more route trees for each reading of a shrunken link. If the second link is not left after all, the trial lasts 2 s and not 0.4.
