# A slight loss beside another fault cost most of the traffic

**Found by** tracing the 23 failures of 3,000 fresh drawn stories. Each has a link that loses 3%, which repair hides.

| How it showed | Cause | Fix | Test, in `Room` |
| --- | --- | --- | --- |
| Traffic stayed on a shrunken link for good and lost 40 to 55%, beside the lossy link to another owner (seeds 32242, 32743). | Each waited for the other. A shrunken link is not left for a lossy one, and the lossy one was not needed since it would have drawn no traffic. | Its need is judged as if the shrunken link had been left. | `AShrunkenLinkIsLeftForASlightlyLossyWayToAnotherOwner` |
| At the grading, traffic went to a link that was left as shrunk, and lost nearly all for half a second (30119, 32298, 33145). | That link still floods its stated rate, which passed for room. | It has none. | `ASlightLossSendsNoTrafficToAWayThatIsLeftAsShrunk` |
| The same on a way that `capacity_mbps` showed to be too small (32115). | Any overload on the way round, in either direction, was taken to be of this link's own traffic. | Only one on a link that shares a default route with it. | `AnOverloadOfOtherTrafficSendsNo…` |
| A thin, lossy link came back for good, and lost a third (40264, from a later scan). | It was needed for a shrunken link that had just been left for another owner. That link's figures outlast its loss by a third of a second. | They must stand for 0.9 s then. | `ALossyLinkIsNotNeededForAShrunkenOneThatIsLeftForAnotherOwner` |

**Cost.** While a link on the way round loses, up to four more route trees at each reading of a lossy link. Not timed.

**Tried and undone.** Detours across two shrunken links did not mend seed 33872: the second is a legacy router's, which does not lead into it.
