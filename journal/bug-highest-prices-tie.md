# Two links stayed at the highest price, and only one was full

**Found by** [the drawn stories](no-loss-beside-room.md), seed 10561. A link shrank, and both it and a thin one rose to the highest price. After the mend, 27% was lost on the thin one for good.

**Cause.** Equal prices give equal shares. The mended link's share was just the rate that it had learnt, so it neither tested that rate nor looked empty enough for its price to fall.

**Fix** (rule B2). Past the price at which floors end, a link that keeps up lowers its price.

**Test.** `Room.AMendedLinkAtTheHighestPrice…`.

**Cost.** Where there is no room, such a link's price keeps moving, and it drops for moments.
