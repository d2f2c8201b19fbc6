# The checker cut outages off at about 64 ms, and read a risk group's as 0

**Found by** an independent model-run reading of the checker, after three large runs all had a median of exactly 64 ms, and by an independent model-run test of the lab.

**Cause.** A late packet was blamed on an event only if its own path, or its flow's last, had the link. A held packet shows only its new path, so only each flow's first late packet counted: 64 flows at 1,000 packets a second.
Each link of a risk group was an event. One got the losses, and the others entered the percentiles as harmless.

**Fix.** The last path that carried the flow in time counts too. A group's events are blamed as one. Four cuts of 48 to 50 ms now have a median of 48.4.

**Tests.** `Outage.DisruptionCountsEveryPacketOfAFlowThatWaitedForItsNewPath` and `Outage.TheLinksOfARiskGroupThatFailTogetherAreOneEvent`. Both fail on 0.9.0.

**Left.** The published figures are marked as lower bounds, and have not been measured again.
