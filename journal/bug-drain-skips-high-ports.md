# A router's drain skipped its ports from 96 up

**Found by** an independent model-run test of the routing core, and by drawn schedules (seeds 5500362, 5501491 and 92004443).
After a drain, a restart and an undrain, another router's restart lost 1,600 of 1,600 packets to the trail rule, while all said that they had converged.

**Cause.** Only part 0 says that a router is drained, and `GraphBuilder::list` repriced only the links of the part that it had read. A router that built its graph afresh priced them all, so views differed for good.

**Fix.** A change of the drain reprices the links of every part. The case now loses 0 of 1,600.

**Tests.** `GraphBuilder.ARoutersDrainCoversTheLinksOfItsLaterParts`, `test_a_drain_and_its_end_cover_high_port_numbers` on real routers, and [`SameAsFresh`](same-as-fresh.md). Each fails on 0.9.0.

**Cost.** Not measured. At most 160 more links are priced, once for each drain.
