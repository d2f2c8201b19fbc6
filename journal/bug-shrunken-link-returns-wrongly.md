# A shrunken link came back when it should not, and stayed out when it should

**Found by** [the drawn stories](no-loss-beside-room.md).

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1165 | 2% lost, as the link returned for half a second | Its way round overflowed for 0.3 s. The figures stood for a second more, and passed for a lasting loss. | A heavy loss is taken back a third of a second after it ends. |
| 82 | 27% lost for good | No detour reaches a legacy router's link that default routes avoid, though both ways were needed. | [It returns to be shared](bug-shrunken-link-not-shared.md). |
| 908 | 4% lost for good | A detour's first traffic was averaged with idle readings, so the link seemed to have shrunk again, and became a last resort. | The last reading counts too. |

**Tests.** `Room.AMomentsOverloadOfItsWayRound…`. The third has none of its own.

**Built, and undone.** The link returned for 4 s each minute while its way round stayed overloaded behind an upgraded router. That mended seed 82.
An independent model-run review pointed out that the upgraded router may never see the traffic, all of which then takes the shrunken link. Nor can it steer past `max_detour`.
