# Behind a half-working link, a backup prefix took over after more than 2 s

**Found by** a model-run stress test. The link passes link state but no data, and another router owns a shorter prefix.

| Case | Cause | Before | Fix |
| --- | --- | --- | --- |
| The owner loses its last sound link | Its advertisement with no links still floods, and was taken for a goodbye. | 1 s after the news | One that names down links is no goodbye. |
| The owner restarts behind that link | The handshake, 800 ms for an answer and 500 ms of grace added up. | 1.3 s and three times the link's delay | The owner says when it has given up, and the grace ends there. |

**A wrong first try.** The owner gave up after 800 ms, as it always had. That lost the grace for a short link whose data begins to pass at 950 ms, and `AnOwnerWhoseDataPassesLateIsAwaitedForAsLongAsItSyncs` failed.
So the owner now serves the grace itself, counted from its start, which only it knows. It does not while a neighbour has the link up, since routers of 0.10.0 would then add their own second.

Counting only the neighbour's 800 ms from the first offer was not built: the first answer is due so late on a 300 ms link that the sum stays at 2.1 s.

**Tests.** `HalfWorking.*`.
