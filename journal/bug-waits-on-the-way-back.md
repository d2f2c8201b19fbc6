# A flag for any wait refused honest repeats, and still missed returns

- **Found by** independent model-run tests of the edge and of the core.
- **It showed** in three ways. A repeat with a lower hop limit, 1.3 or 1.7 s after the first, was dropped as `handed_back`. A return that met two stalls was delivered again. So were 48 of 4,500 returns when a link on their way back was silent for 0.3 s.
- **Causes.** One bit stood for any wait from 50 ms up, and bought exactly a second. A wait in a quiet link's queue set no bit, and a repair's delay counts only from when its gap is seen.
  An idle egress also slept for a whole tick from any wake-up, so its ticks took up to 200 ms. 0.9.0 does that too.
- **Fix.** Waits to be read are added to the record's `waited`, and the egress allows for half as much again. What has waited a second in all can no longer be judged, and is dropped as `too_late`.
  A link flags a datagram's records if it first leaves 50 ms late, and its receiver flags what comes in a repair. The egress wakes for its ticks.
- **Not chosen.** A second bit for brief waits would spare repeats, but could not add waits up.
- **Tests.** `WayBack.*`, `APacketIsKnownForAboutAsMuchLongerAsItHasWaited`, `AnIdleEgressWakesForEachTickOfItsMemory`.
- **On real routers,** 40 of 40 repeats arrived, half of them through a stall of 80 ms; before, 12 of 20, and 18 of 20 on 0.9.0. No return of 4,500 was delivered twice in each of two runs with silences.
- **Cost.** A packet that two stalls kept for a second is lost, where it came late. Twelve routers on one core, offered 400,000 packets a second, delivered 30,000 to 63,000 against 42,000 to 78,000, in eight alternating steps each.
  That count includes late packets, of which 600,000 in 18 s are now dropped. Those in time were not counted apart.
- **Left.** Fibre, waits of over a second in links' queues, and waits in routers of 0.9.0 are not allowed for: `WayBack.StillBringsACopyIfItIsLongInFibre`. A repeat that is flagged is still refused for 2 s.
- **A cost found by reading,** in an independent model-run review: the wait in a TUN device is only a bound. After a stall of the ingress, its freshest packets carry the whole stall, so a repair on a long link can then drop them, and fragments wait less.
- **Tried for a return after a restart.** With `experiments/edge-cures/refuse-after-restart.patch` an egress delivers nothing in its first second, and the expected failure passes. But each of three orderly restarts then lost all of 1.1 s, about 970 packets, though the prefix had another owner.
