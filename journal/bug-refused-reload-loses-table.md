# A refused reload lost `follow_table`

**Found by** an independent model-run test under a limit on threads. A reload that added the table was refused, and the next said "reloaded". But 200 of 200 packets still took a default route.

**Cause.** `CustomerSide::reconfigure` noted the new setting before it started the follower's thread, so the second reload saw no change.

**Fix.** It starts its threads before it changes anything. The finder's case now sends all 200 to the right exit. It costs nothing.

**Test.** `CustomerSide.AReloadThatCouldNotStartTheFollowerChangesNothing`.
