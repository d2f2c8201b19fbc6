# A faulty link was kept for a far larger overload that its traffic would miss

- **Found by** drawn stories (seeds 5601 and 10846), and kept as a known issue.
- **It showed** on a triangle: 3 Mbit/s stayed on a link of 2, and lost 40% for good, beside an idle link of 100.
- **Cause.** A router judged by its own way to its neighbour, whose first link others overloaded with 30 Mbit/s. The traffic came from beyond that link and would never cross it. A trial could not show so, since flooded figures are only good to a tenth.
- **Fix.** While a link is kept for another's sake, workers sample the ingress and egress of its packets, and the router follows their default routes without it (`SampledRoutes`). Lossy links use the same.
- **Not chosen.** Finer figures for an awaited link would only move the limit, and routers of 0.9.0 do not flood them.
- **Tests.** `Room.AFarLargerOverloadThatTheTrafficWouldMiss…`, `Room.AShrunkenLinkStaysInUseIfItsTrafficWouldCross…`, and on real routers `test_a_far_larger_overload_that_the_traffic_would_miss…`.
- **Cost.** One more test for each forwarded packet, and up to 32 route trees a second for each link that is kept. Neither was timed.
- **Left.** A sample has no prefix, so traffic to an egress that shares one counts on the way to both owners. Trials still decide there.

## A surge spoilt the trial

Seeds 20923 and 33211 lost 45 and 62% for a minute. A surge with no other owner had overloaded the thin way during the trial, and the verdict outlasted it. A trial is now repeated once the link's traffic has fallen by a fifth (`Room.ATrialThatASurgeSpoilt…`).

## An awaited link passed for a finding

The samples changed some timing, and one seed of `Room.AHeavyLossThatIsFirstGradedAsSlight…` then lost 19%. A link that lost half was also taken for shrunk, so its router awaited the thin way round. Its neighbour took that for the result of a trial, and kept the link for 4 s.
That now counts only where the traffic cannot miss the awaited link. None of 300 seeds fails.
