# The checker blamed routers for a diverted packet that the next event caught

**Found by** `test_the_trail_rule_drops_those_packets_instead`, while single routers were stopped for 20 to 150 ms, four times a second.

**How it showed.** Recovery broke for three destinations, by seven packets. All were sent in the last 9 ms before a link went down.

**Cause.** A false alarm had turned them the long way round the ring. The link that then failed was their only way on, so the next router dropped them for their trail.
The promise excuses a packet that the next change catches. But the checker looked for that change only on true shortest routes from the routers that had the packet, and those led back.

**Fix.** For a packet that was dropped for its trail, it also looks on the shortest way on that uses none of the links already taken. The saved run now holds.

**Test.** `Recovery.ExcusesADivertedPacketWhoseOnlyWayOnTheNextEventBroke`, which failed before. An event on any other link still excuses nothing.
An independent model-run check read the change and found it sound.
