# A link that repair made whole was left for a way that was too small

**Found by** [the drawn stories](no-loss-beside-room.md). A link that loses 3% costs customers nothing, but each trial of its way round did. A slight grade comes late and lapses, and each end grades alone, so trials kept coming.

| Seed | Cause | Fix (rule B7) |
| --- | --- | --- |
| 5970 | The way round was tried, though its stated rate was too small. | A harmless link stays. Traffic may not need that way, but keeping the link costs nothing. |
| 5048, 5983 | One end had found the need. The other graded the link seconds later, and tried again. | It takes any link that its neighbour awaits as reason enough. |
| 5522 | The other direction was overloaded, which counted against keeping the link. That traffic had no other way. | Only an overflow with a way round counts. |
| 6863 | A thin link stayed for a minute after its way round was mended, as if its traffic had paused. | Not while it overflows. |
| 6379 | A link that lost 40% returned for a later overload that it took nothing off. | That overload is tested as a bystander too. Comparing its load with the one before the return failed: an overrun's first figures are a third too high. |

**What went wrong first.** Six of 2,500 stories newly lost 11 to 28%. In five, a thin link before or after the lossy one lost the traffic, and the way round to the neighbour crossed that link backwards. So the benefit of the doubt ends while any link on the way round loses.
A lossy link also overflows for moments when it slows down, which then started the trial seconds late and failed a test on real routers. Such a loss must now last 2 s.
And a link that lost half was first graded harmless. Its ends then took each other's doubt for a finding, and kept it: 9 of 40 runs lost 10%. A doubt is now not flooded.
Never leaving a harmless link was dropped on paper for the same reason, and since repairs delay packets.

**Tests.** `Room.ASlightLossSendsNoTraffic…`, `Room.ASlightlyLossyLinkIsLeftIf…`, `Room.AThinLossyLinkIsLeftOnce…`, `Room.AnOverloadWithNoWayRound…` and `Room.ALaterOverloadThat…`.

**Cost.** A harmless link stays in use beside a thin spare that its traffic would not have taken, and its repairs come late.

**What is left.** A way with no stated rate is still tried: `Room.StillTriesAWayOfUnknownRate…`.
