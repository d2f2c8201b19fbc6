# A link stays out for a guess that is no longer true

**Found by** an independent model-run test of the fixes to the links.

**How it showed.** A shrunken link is rightly left, since its traffic misses a large overload on the way round. Later the same traffic enters at the link's own router, and must cross that overload.
On real routers it then lost 87% for as long as the run lasted. 0.9.0 never leaves the link, and loses 39% both before and after.

**Cause,** by reading. An overload that the traffic has surely missed counts as missed for the whole absence, and a link that is out has no traffic to sample.

**Not fixed, and no fix was tried.** The rule stays, since without it the first, commoner half of the story loses 39% beside a way with room.
`Room.StillKeepsALinkOutOnceItsTrafficBeginsToCrossAFarLargerOverload` shows it. A repeated trial whenever that overload grows may cure it.
