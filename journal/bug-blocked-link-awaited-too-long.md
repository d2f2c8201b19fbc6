# A restart beside a long link that drops data lost packets for 3 s

**Found by** an independent model-run test of [the fix for leaks at a restart](bug-restart-before-a-long-link-leaks.md), which caused it.

**How it showed.** Packets that a shorter prefix's owner could have taken arrived nowhere for 2.5 s at 200 ms, and 3.1 s at 300 ms.

**Cause.** The neighbour is awaited for as long as its session is coming up, and a session was found to carry no data only after 800 ms and two round trips. The first answer is due after one.

**Fix.** It is found so after 800 ms, or 100 ms after that answer was due if that is later. An answer that comes after all takes the finding back, so a table that then syncs for long is still awaited.

**Tests.** `RestartOnTheWay.GivesUpALongLinkThatDropsDataWithinTwoSeconds` and `BesideACover.AnOwnerWhoseDataPassesLateIsAwaitedForAsLongAsItSyncs`.

A roaming end's data address arrives after its session has opened, so the answer is due up to a round trip later. The first version overlooked that; `Roaming.TheLongestLinkIsNotTakenToCarryNoData` covers it.
