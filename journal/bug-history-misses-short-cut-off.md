# `show events` missed a short cut-off

- **Found by** a model-run reading of the history's design.
- **It showed** as links' events with no `unreachable` or `reachable`, for a router that was cut off for under 200 ms, just after another change of routes.
- **Cause.** Reach was compared every 200 ms at most, so a loss and a return between two comparisons cancelled.
- **Fix.** A table that takes back a change which has not been compared yet forces the comparison. Other changes are still gathered into one event.
- **Tests.** `Past.TellsOfARouterThatIsCutOffOnlyBetweenTwoComparisons` and `Past.EachChangeOfReachWithinOneTurnIsHandedToTheLogOnce`.
- **Cost.** One pass over the routers for each table that follows another within 200 ms. It was not measured.
