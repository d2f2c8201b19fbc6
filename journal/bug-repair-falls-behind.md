# Repair fell behind heavy loss

**Found by** a reading of the journal, and shown by independent model-run tests of the links and against a record of packets.

**How it showed.** At 50% loss, 60 Mbit/s and a round trip of 40 ms, 64% of the packets were lost.

**Cause.** A report lists the oldest 100 gaps, and nothing later is repaired until those are. That is 100 gaps a round trip, whatever the rate.

**Fix.** A further item maps the next 1,536 counters, a bit each. The list stays true by itself, so 0.7.0 skips the item and needs no capability.
The same run now loses nothing. Bytes that are acknowledged late for want of room in a report no longer count towards a rate.

**Tests.** `Repair.KeepsUpWithHeavyLossOnALongFastLink`, and `UntrustedNeighbor.CannotMapAGapThatItLeavesUndescribed`. **Cost.** Up to 200 bytes more in such a report.

**Later.** A listed gap takes the room of 64 mapped counters, so where gaps are close together the list now gives up its room to the map. A report of the same size describes up to 7,800 counters, and every reader of maps takes it.
That also lets a fast link of 600 ms prove its rate behind a flooded policer, for which we had expected to need the receiver's count of bytes: `FullLinkTiming.ProvesTheRateBehind…`, `Repair.KeepsUpWithLossOnAFasterAndLongerLink`.

**Left.** The limit is higher, not gone.
And a 1 Mbit/s link that loses 20% in bursts of 30 datagrams still lost 97 of 3,440 packets, against 115 and 192 before. A later run lost 289. There are two causes.

Only polls go into a burst. A link that has lately lost, and holds up data, is now polled every 3 ms, also within the reports' unused share. At 40% loss in bursts of 30, 6 of 100 runs of the model
lose over three packets, against 21. Doing so on any quiet link left 3, and mended `Repair.StillLosesPacketsToLongBurstsOnASlowLink`. That was not kept: it polls every stalled host up to five times as often, and could not be tried on crowded ones.

And each burst ends an unconfirmed pace, so that the backlog overflows a short queue. Keeping a pace that had cured a flood lost 40% fewer packets, but in 13 of 60 runs against 14, and made a seed of the campaign fail. It was not kept.

Polls on any quiet link were [tried again](../experiments/polls-into-bursts/README.md), and again not kept.
