# A shrunken link came back when it should not, and stayed out when it should

**Found by** [the drawn stories](no-loss-beside-room.md).

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1165 | 2% lost, as the link returned for half a second | Its way round overflowed for 0.3 s. The figures stood for a second more, and passed for a lasting loss. | A heavy loss is taken back a third of a second after it ends. |
| 82 | 27% lost for good | No detour reaches a legacy router's link that default routes avoid, though both ways were needed. | It returns when its way round stays overloaded behind an upgraded router. So does a last resort. |
| 908 | 4% lost for good | A detour's first traffic was averaged with idle readings, so the link seemed to have shrunk again, and became a last resort. | The last reading counts too. |

**Tests.** `Room.AMomentsOverloadOfItsWayRound…` and `Room.WhatIsLeftOfALegacyRoutersLink…`. The third has none of its own.

**Cost.** If prices cannot move the returning traffic, it loses as before the leaving, for 4 s in each minute.

**What is left.** Sharing the two ways takes up to 6 s.
