# Flooding got a full, slow link graded lossy

**Found by** an independent model-run test of routing.

**Cause.** Prefixes took at least 10% of a link on top of the data's pace of 98%. The underlay dropped the excess, and a slight loss that lasts is charged to the link.

A table of 30,000 prefixes crossed a link of 2 Mbit/s that traffic loaded by 92%, in the simulator:

| | Graded | Customers lost |
| --- | --- | --- |
| As it was | 3 of 3 | 1.4 to 1.9% |
| Prefixes are taken from the data's pace | none | 5.3% |
| And get at least 5%, not 10% (chosen) | none | nothing |

**Test.** `SoundLink.IsNotGradedForFloodingBesideTrafficThatFillsIt`.

**Cost.** By calculation, prefixes take twice as long over a link that is over 80% full.

**Left.** A link with no `capacity_mbps` has no pace to take them from until it has been overrun.
