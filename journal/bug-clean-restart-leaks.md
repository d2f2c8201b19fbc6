# A clean restart sent an owner's packets to a default route

**Found by** an independent model-run test of the borders: about 138 packets of each stream reached an upstream. A second model-run test lost 64 to 71 that way with no BGP.

**Causes.** A router was expected only once a neighbour saw its new session. After a goodbye there is no old session to replace, so it never was. And awaited prefixes were not installed, so a border's host took BGP's default route.

**Fix.** A router that becomes unreachable after saying goodbye is expected for 1 s, with those behind it. Awaited prefixes are [held](held-prefixes.md).

The first fix also took a drain for a stop, which delayed recovery from a drained router's failure, and was too short for distant owners. [Both were mended](bug-waits-for-a-restart-too-short-or-long.md).

**Tests.** `OwnerBeyond.ARouterThatStopsIsGivenASecondToStartAgain` and `test_an_owner_that_stops_and_starts_leaves_nothing_to_another_borders_upstream`. Both finders' cases now leak nothing.

**Cost.** If the router stays away, a shorter prefix takes over 1 s later. Other owners of the same prefix do not wait. A longer wait would endanger recovery within 2 s, so a slower restart counts as a failure.
