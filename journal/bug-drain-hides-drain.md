# Draining a router put its traffic back on its drained link

**Found by** independent model-run tests of routing and of the operator's tools: 200 of 200 packets.

**Cause.** A link was as bad as the worst that was said of it, so all links of a drained router looked alike.

**Fix.** A drained router counts the drain twice on its own drained links. Other routers count it once, as 0.7.0 does. If all counted it twice, an old and a new router could each prefer the way through the other.
The drained router cannot disagree with them so, since its way to any neighbour has a drain too.

**Test.** `test_a_drained_router_keeps_to_the_nearest_owner_and_off_its_drained_link`. The wire checker's model follows the same rule.

**Cost.** Another router's `show routes` may name the drained link for a last resort through a drained router, which takes the other.

**What is left.** An advertisement has one condition for a link, so among equally lossy links a drained one is not told from the rest.
