# News that changed forwarding travelled a hop a beat

**Found by** two independent model-run tests of the core. On a ring of 90, a crashed router kept its prefix for 2.8 to 3.3 s. On a line of 50, a raised `mtu_bytes` took as long to reach the ingress.

**Cause.** Rule F6 took both for no news. Each neighbour's withdrawal of a suspect link alone cuts nobody off, so the two crept round the ring until they met. The largest packet was missing from the items that are compared. By reading, so was the end of a `restarting` notice.

**Fix.** A withdrawal wakes all if only suspect links lead to either of its ends. A new largest packet does too, and so does a notice that ends without a link. On the ring, the last loss is now at 0.86 s (one run).

Waking all for every change of a notice would be simpler, but each router makes one in a cold start.

**Tests.** `LongRing.ADeadRouterYieldsItsPrefixEverywhereWithinTwoSeconds` and `Urgency.WhatChangesForwardingWithoutChangingALinkIsPressing`.
The first version of the ring's test passed on 0.9.0, because the fake network reads quiet news at once. The second failed with the fix too, because it delayed the datagrams behind that news.

**Cost.** A crash wakes each router once more for each of the dead router's links. Not measured.

**A restarted router's news** that changes no route was prompt for only 3 s. A neighbour that came within reach later, by a long way round, could miss promise 5.
The router now says in its advertisement that it is returning, until each of its ports has been up for 3 s, and its news is prompt for as long.

- Waking the default route to each neighbour does not do, since a router that has restarted need not know who is behind a port that is down.
- Prompt news for any port that is down would also cover neighbours that were long within reach, which the promise does not ask. Every flap of a link would then wake all routers about three times as often.

Its test is `Restart.NewsThatChangesNoRouteIsPromptWheneverANeighborComesWithinReach`. It replaces an expected failure in which the neighbour had never been out of reach.
