# Traffic tried a shrunken link every ten minutes

**Found by** reading the design against promise 3. In a quiet network, traffic lost for about a second each time.

**Cause.** Every verdict expired, in case something kept probes from passing. The control plane heard only of probes that passed.

**Fix** (rule B6). Workers count probes that fail, and each renews the verdict. It expires only after 10 minutes with none.
A slower probe as a control was dropped on paper: any pass voids the link's learnt rate, and so its price.

**What went wrong first.** An independent model-run review found two probes that a sound link may never pass: one for a flood that was shed, and one worker's guess at a class's rate. The first is lowered after 10 s, and the second asks only for what that worker was offered.

**Tests.** `Room.TrafficDoesNotTryALinkThatKeepsFailingItsProbes` and `WatchedLink.OneThatKeepsFailingItsProbes…`.

**Cost.** A link that was made smaller on purpose stays out until `capacity_mbps` says so, or until it is needed, even if its traffic would now fit.
