# A shrunken link lay idle while its way round overflowed

**Found by** [the drawn stories](no-loss-beside-room.md). An upgraded router with 7 Mbit/s for a legacy one had a link that shrank to 4 and another of 6, and used only the second.

**Cause.** The cost that moves default routes off a shrunken link also put it beyond every detour's bound.

**Fix** (rule B3). When the best detour is full, one more is sought that may cross such a link. It counts as 6 units of price long.

**Test.** `Room.WhatIsLeftOfAShrunkenLinkIsUsedIfItsWayRoundIsTooSmall`.

**Cost.** One more search for each egress whose best path is full, while any link has shrunk. Not measured.

**What went wrong first.** The detour overran the link for a moment, which made it a last resort, and idle again. A late overrun must now last about 2 s for that.

**What is left.** It takes over 2 s, since the way round must first reach a price of 5. A link inside a stretch of legacy routers cannot be reached.
