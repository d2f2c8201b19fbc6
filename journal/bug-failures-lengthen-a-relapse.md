# Earlier failures lengthened the hold for a first relapse

**Found by** an independent model-run reading of the promises against the protocol.

**Cause.** Failures and relapses shared one penalty, so a first relapse held a mended link for up to 24 s, where 1.5 s is promised.

**Fix.** Each has its own. **Test.** `Relapse.CostsNoMoreForEarlierFailures`.

**Left.** After two relapses a mended link still stays out for up to 30 s. No code was tried. A link that loses only under customers' traffic looks mended to any poll, specimen or probe, so a shorter hold means more returns to such a link, which `Standing.ALinkThatLosesOnlyUnderTrafficStaysOutLongerEachTime` bounds.
The grade is no guide to the harm of a return either, since traffic leaves before the window has filled.
