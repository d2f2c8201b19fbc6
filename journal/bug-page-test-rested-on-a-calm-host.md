# Two tests of the report's page rested on a run with no false alarm

**Found by** stopping single routers for 20 to 150 ms, five times a second. In one run of two, a false alarm sent a legacy router's packets the other way round the ring.
The page rightly listed both paths, and `test_clicking_two_routers_picks_their_pair` wanted one.

**Fix.** The two tests that demand exact lists read the page of the same scenario in the simulator, with their assertions unchanged.
A new test demands that the real routers' page lists both paths of the upgraded pair.
An independent model-run check read the change. It is as strict about the page, but the real run no longer shows that there is no third path.
