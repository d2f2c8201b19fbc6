# A route that lived for 20 ms made a later restart drop traffic for good

**Found by** an independent model-run test of the routing core: 2,000 of 2,000 packets were dropped as `restarting`.

**Cause.** The route opened a part, and went before the 50 ms for which good news waits. The part was then as empty as one that had never been advertised, so it never was. Part 0 still named it, and a router that started later waited for it.

**Fix.** The originator advertises every part that the layout has opened. Notes had a guard of their own against this, which is gone.

Owners of 0.8.0 and 0.9.0 still do it, so the reader needed a bound too. Once such an owner's parts have added up to their checksum, it counts as whole when no new part has come for 1 s.

**Options.**
- A deadline for every newcomer. Behind a slow link a full table takes a minute, and its packets would go to a shorter prefix's owner meanwhile.
- The bound above for every owner. The first parts of a table that grew also add up, so a second's gap in flooding would misdeliver where 0.9.0 did not. A feature bit now says that each named part exists, and such parts are awaited until they come.
- Waiting until digests agree. They never do under churn, and a neighbour may lack the part too.

**Tests.** `BesideACover.RoutesThatGoBeforeTheyAreAdvertisedLeaveNothingToWaitFor`, `BesideAnOlderOwner.APartIsAwaitedUntilNoneHasComeForASecond`, and `test_routes_that_came_and_went_at_once_do_not_hold_up_a_later_restart` on real routers. Each fails on 0.9.0. The first case now loses 0 of 2,000.

**Cost.** One empty part is flooded. Beside an older owner with such a part, a restart drops those packets for 1 s. If an older owner's parts really pause for over 1 s just where they add up, the rest go by shorter prefixes until they come.
