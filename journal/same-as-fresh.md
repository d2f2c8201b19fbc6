# Comparing what routers keep with what they would build afresh

**Problem.** Graphs, routes and prefix tables are kept piece by piece, and nothing compared them with the database. Two faults of 0.9.0 stayed unseen until some router restarted.

**Options.**
- An invariant in each router that rebuilds after every change. Test builds also run 420 real routers against deadlines, and each change would cost each of them a whole graph. It would also miss a fault in what the originator advertises. Not built.
- A twin network that starts in the final conditions (chosen). It needs no code in the router, and covers the originator.

`SameAsFresh` draws port numbers, drains, costs, standby links, default routes, shared and short-lived prefixes, one-way cuts and restarts on six routers. It compares each router's costs, routes, egress for 301 addresses and idleness with its twin's, restarts one, and compares again.

**Result.** 19 of 40 seeds fail on 0.9.0, and none of 520 with the fixes.

**Not covered.** Path sets, classes and half-up links are not drawn.
