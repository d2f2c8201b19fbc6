# Repair fell behind heavy loss

**Found by** a reading of the journal, and shown by independent model-run tests of the links and against a record of packets.

**How it showed.** At 50% loss, 60 Mbit/s and a round trip of 40 ms, 64% of the packets were lost.

**Cause.** A report lists the oldest 100 gaps, and nothing later is repaired until those are. That is 100 gaps a round trip, whatever the rate.

**Fix.** A further item maps the next 1,536 counters, a bit each. The list stays true by itself, so 0.7.0 skips the item and needs no capability.
The same run now loses nothing. Bytes that are acknowledged late for want of room in a report no longer count towards a rate.

**Tests.** `Repair.KeepsUpWithHeavyLossOnALongFastLink`, and `UntrustedNeighbor.CannotMapAGapThatItLeavesUndescribed`. **Cost.** Up to 200 bytes more in such a report.

**Left.** The limit is higher, not gone: it returns once one worker has more than about 1,500 datagrams in a round trip at such a loss.
And a 1 Mbit/s link that loses 20% in bursts of 30 datagrams still lost 97 of 3,440 packets, against 115 and 192 before. Only polls go into a burst, 6 to 15 ms apart, so a long one outlasts
the 500 ms that a queue holds. Polling faster would break the polls' share: `Repair.StillLosesPacketsToLongBurstsOnASlowLink`.
