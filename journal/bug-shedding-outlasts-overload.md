# A router refused its customers for 11 s after a neighbour's overload

- **Found by** an independent model-run test of the clients' record. The [cure for overload](bug-overload-collapse.md) had brought it.
- **It showed** on a link of 40 ms that lost 0.5% and carried transit, after its far end was short of CPU for 1.5 s.
- **Cause.** The backlog was measured from the oldest unresolved datagram. One that awaits repair is a round trip older than the rest, so shedding renewed itself.
- **Fix.** The backlog is what the neighbour has yet to reach. Nothing is now lost after the first second.
- **The same mistake elsewhere.** The test still failed, since its link had been shorter a few seconds before, and the shortest round trip was remembered for 30 s. That is now 2 to 4 s, except after a complaint.
- **Test.** `Shedding.TakesNeitherARepairNorAGrownDelayForABacklog`.
- **Once more, in a test on real routers.** A link refused a light flow 3 s after an overload, when its slow neighbour hiccuped. The fading memory of refusals had kept the overload going, so the hiccup was allowed
  100 ms, not 600. Only actual refusals now prolong it (`Shedding.TakesAHiccupSoonAfterAnOverloadForAHiccup`).
  A neighbour whose turns on a core were over 133 ms apart kept it going too. So the limit now eases while the neighbour does not complain.
