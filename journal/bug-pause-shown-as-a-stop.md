# `show events` blamed a pause on an operator

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a pause of 2 s, the paused router said of each neighbour "stopped, or its port was removed or edited" (18 of 18 pauses). Others said that it "stopped: it was told to" (2 of 18).

**Cause.** Two goodbyes had two meanings each. A session ends with the same flag after a silence as after a stop. And an advertisement with no link is that of a router that stops, or of one that has lost all its sessions.

**Fix.** The status has no flag to spare, but it carries the sender's verdict on the link, which is suspect after a silence. Older routers mostly say so too, and a router now always does. The receiver gives the cause as `neighbor_gave_up`.
A router that has lost its links [names them as down](bug-map-hides-failed-links.md), and one that stops does not.

**Tests.** `test_a_paused_router_does_not_blame_its_neighbours_operator`, an expected failure before, and `Past.ARouterThatHasLostItsLinksHasNotStoppedThoughOthersStillListThem`.
