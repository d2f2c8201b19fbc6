# A stalled exit's packets took another upstream

**Found by** a model-run review of the documented limits.

**Cause.** An exit behind suspect links yielded to shorter routes, though BGP still chose it. A flooded prefix never did that.

**Fix.** It yields only to routes of the same prefix. Shorter ones take over when it cannot be reached, which is also when BGP loses its next hop.

**Test.** `FollowedRoutes.AnExitThatStallsYieldsOnlyToRoutesOfTheSamePrefix`.

**Cost.** With no other route for the prefix, a killed border's packets are lost until its links are dead. By the timers that is 800 ms, where about 40 had been measured. A lost carrier still fails over at once.
