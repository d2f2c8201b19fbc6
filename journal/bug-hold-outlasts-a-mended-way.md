# Holds outlasted the dips that had caused them

**Found by** an independent model-run test on real routers. After its way round had dipped three times, legacy routers stayed on a shrunken link for 9 to 60 s beside that way, and lost 63%.

**Cause.** Each failed trial lengthens a hold, which only flooded room could end. But a link that passes its probe withdraws its figures, so the best evidence ended nothing.

**Fix** (rule B7). Their withdrawal ends the hold too.

**The same mistake elsewhere.** A link that had itself dipped four times stayed out for a minute or more, as one whose probes mislead. It is now probed during that hold, and a pass counts once two probes have failed (rule B6). A policer's bucket has filled again by the second, so it cannot do that.

**Tests.** `Room.AShrunkenLinkIsLeftAgainAfterItsWayRoundHasDipped…` and `WatchedLink.ItReturnsAfterEveryDip…`.

**What is left.** Dips of under about 3 s leave no time for two probes: `WatchedLink.StillStaysOutAfterItsFourthDip`. If the first link is lossy and not shrunk, the same test saw loss for 3 to 5 s after the later mends; that was not traced.
