# A removed `capacity_mbps` was flooded for another minute

**Found by** an independent model-run test of the operator's tools. After a capacity of 1 was removed from a way round, legacy routers stayed on a shrunken link for 55 s and lost 70%. `plan` went by the old figure too.

**Cause.** A flooded rate is kept for 60 s after the link has forgotten it. That is meant for learnt rates.

**Fix** (rule B1). Any change of `capacity_mbps` voids the rate that was flooded.

**Test.** `LoadGauge.ARateThatIsNoLongerStatedIsNoLongerTold`.
