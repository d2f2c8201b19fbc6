# A thin second path lost packets with no fault

**Found by** an independent model-run audit on real routers. Beside a link of 100 Mbit/s, a backup of 1 got a twentieth of 25 Mbit/s, and 2.1% was lost to the end.

**Cause.** A pair's floor stopped falling at a price of 6.5.

**Fix** (rule B4). It goes on falling with the price, to one bucket of 256. A cap by the path's rate was not built: it fails where many pairs share the thin link.

**Test.** `Room.AThinSecondPathGetsNoMoreThanItCarries`. Real routers lost 13 and 10 of 33,482 packets from 5 s on, and 47 on crowded cores, which is over the limit.

**Cost.** A pair whose second path is overloaded may need far more than 300 flows to be seen spreading. An independent model-run test of this fix found 11 of 32 such pairs with 300 flows on one path, against none of 16 on 0.9.0. That is [open](bug-full-path-stops-spreading.md). None of 1,000 drawn schedules with transfers broke spreading.

**What went wrong first.** Divided among several pairs, the one bucket could round to none. Changing the draws of the test of floors had hidden that; its earlier draws are back.

**What is left.** A link of 1 Mbit/s counts its load roughly, and still overflows now and then.

**Less than a bucket.** A path with under 1/256 of the traffic's rate still lost the excess. The source now compares its samples with the flooded rates, and lets only that part of the bucket's flows through: `Room.ASecondPathGetsLessThanABucket…`.
Taking the last bucket away was dropped on paper: the idle link's price would end, and the pair's whole quarter would come back. Many pairs that each fit can still overfill one link together.
