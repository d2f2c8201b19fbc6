# A shrunken link lay idle beside a way that was too small

**Found by** [the drawn stories](no-loss-beside-room.md): seeds 5008, 5352, 6628 and 82. They lost 1 to 27% for good, though the two ways together had room and an upgraded router could have used both.

A way round was either worse or fine. One that delivered more than the link, and still too little, counted as fine.

| Cause | Fix (rules B3, B6, B7) |
| --- | --- |
| No detour can enter a legacy router's link that default routes avoid. | Such a way is *short*. The link stays while prices work, or returns for them. |
| A link that was a last resort stayed one while its way round lost 4%. | It becomes only dearer again. |
| It had become one for a moment's overrun, 1.5 s after the leaving had relieved it. | After relief, prices get their 2.4 s. |
| That overrun came from a probe: the link took what data got beside a train for its rate. | Rounds with a train in them count as paused. |
| A planned path over the link kept its floor and got nothing more at any price: it counted as 16 million long. | It counts as 6 units long, as a detour does. |

**What an earlier attempt got wrong.** It took any upgraded router on the way round for one that could share. Now that router's default route must cross the link, and a failure is not repeated for 10 minutes.

**Tests.** `Room.ALegacyRoutersShrunkenLinkIsShared…`, `Room.APairKeepsUsingAShrunkenLink…`, `Room.AnUpgradedRouterThatWouldNotSee…`, `WatchedLink.OneThatUpgradedRoutersCouldShare…` and `WatchedLink.ALastResortIsOnlyDearer…`.

**Cost.** If the traffic does not come by that router, or `max_detour` bars the way, the link is left up to 2.4 s later and tried once more. The network then loses for good either way, but more for those seconds.

**What is left.** Three thin ways can push load back and forth for over 5 s: 3 of 30 runs of `Room.StillSettlesLateAmongSeveralShrunkenLinks`, against 5 of 20 before.
