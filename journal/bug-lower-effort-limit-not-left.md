# Legacy routers stayed on a link that limited the lower-effort class

**Found by** an independent model-run audit on real routers. Half of that class was lost for good beside a free link.

**Cause.** Such a limit [was taken to be meant](probes-and-buckets.md), so it was not reported. Or it was never found: the link's pace squeezed that class first, which ended the loss. The link was then left as shrunk, passed its probe in the default class, and came back every 3 s.

**Fix** (rule B6). It counts once the class's queue drops over a tenth, and the link is then probed in that class. Transfers that slow down for the limit drop less, and move no route.
A link whose pace squeezed the class is probed in that class first.

**What went wrong first.** PIE's probability did not tell the two kinds of traffic apart: an overfull queue drops without it.

**Tests.** `Rate.ReportsALimitOnTheLowerEffortClass`, and on real routers `test_a_link_that_polices_the_lower_effort_class…`.

**Cost.** All classes move for the sake of one, to a way that does no worse.

**What is left.** Traffic that heeds no loss, and exceeds the limit by under a tenth, loses the excess. With several workers the first probe asks only for the first worker's part, so a limit that was never found can still pass it.
