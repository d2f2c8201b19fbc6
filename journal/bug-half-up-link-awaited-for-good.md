# A router behind a half-up link was expected for good

**Found by** an independent model-run test of the routing core. One of two workers got no answer, so only the far end listed the link. A restarted ingress then dropped 2,000 of 2,000 packets that a shorter prefix's owner should have had.

**Cause.** An expectation (rule T10) was renewed for as long as a reachable router listed a link to the absentee. A router that restarted behind such a link also said for good that it was restarting, which every other router believed.

**Fix.** Half a link is worth 1 s. It is worth [more](bug-waits-for-a-restart-too-short-or-long.md) while something says that the other half is coming: either end says that the router is restarting, both list the link, or the router's own advertisement has yet to arrive.
A router whose only sessions carry no data no longer says that it is restarting.

One bound of 1.5 s for all was the proposed cure. It would give a restarting owner's packets to a default route whenever its sync took longer, as over a slow link.

**Tests.** `BesideACover.AnOwnerWhoseLinkReturnsAtOnlyOneEndIsGivenUp`, `BesideACover.SoIsOneThatRestartsBehindSuchALink` and `BesideAnOlderOwner.OneThatSaysForGoodThatItIsRestartingIsGivenUp`. Each fails on 0.9.0. On real routers the first case now loses 0 of 2,000.

**Cost.** An owner that needs over 120 s to sync loses its packets to shorter prefixes from then on. One of an older release that restarts behind such a link is awaited for the whole 10 s.

**A restarted router's own half-up link** was awaited twice: for the second in which it waits for its neighbours, and then for another. The check against a fresh network found that in 9 of 10,000 drawn histories, once it drew such links.
The half link's second now runs from when the router listed it. `Restart.GivesUpAHalfUpNeighborWithinTwoSeconds` fails without that.
