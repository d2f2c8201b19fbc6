# The checker said FAILED of runs that held

**Found by** an independent model-run test of the tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 7 stamped packets that a `link_down` caught on their way. | Only links taken and default routes counted as the way. | So do the stamped path's links, and one that the packet was taken back from. |
| 14 untraced packets on a 280 ms link when it failed. | Their flight was taken as 250 ms. | A lost one is also excused if a link of its default route, or of the path beside it, changed within 250 ms and the fibre's delay. A third, slower path is not covered. |
| In 1 of 16 runs of `overload-small.toml`, a traced packet that left 5 ms before the overload and waited for the slow hub. | A loss on a link was dated by the last sighting. | On a healthy link it is excused if an overload began within 250 ms, as an untraced one is (`AnOverloadExcusesOnlyPackets…`). |
| Restart violations between hosts whose clocks could not be compared. | The neighbour's end of a session was looked for by time. | Failing that, by the session alone. A note says that clocks were not compared. |
| A saved run whose map, seed or sink's trace was changed or lost. | Nothing was compared with `run.json`'s hash, and traces were not listed. | The first two are refused, and the third is `not_judged`. Older runs have the hash, but no list. |

**Tests.** `Recovery.ExcusesAPacketWhoseStampedPath…` and `ExcusesAnUntracedPacket…`, each with a case that must still fail, and `Hosts.AFolder…`
and `ClocksThatCouldNotBeCompared…`. `Restart.FindsTheNeighborsEnd…` has a case that must fail too. **Cost.** None.
