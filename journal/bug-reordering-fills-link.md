# A link that only reordered was filled with repairs

- **Found by** an independent model-run test of the clients' record, and by a new test of the loss meter.
- **It showed** on a link of 25 Mbit/s at 70% load that reordered within 30 ms: 8,400 repairs in 10 s, 17% lost for good, and a lossy grade. A link of 40 ms with room was graded lossy as such reordering began.
- **Cause.** An overtaken datagram was waited for 4 ms, whatever the duplicates said. And a loss was taken back only when the repair's duplicate was reported, a round trip later.
- **Fix.** The wait grows by half every 100 ms while most repairs prove needless and they are over 2% of the traffic, up to 100 ms. It halves in 2 s otherwise.
  A datagram that is acknowledged within half a round trip of its repair is taken for late at once. The first link now has 347 repairs and loses nothing.
- **Tests.** `Reordering.IsWaitedForWhileItLasts`, and `Duplicates.NeedlessRepairsAreNoLossAtAnyRate`.
- **Cost.** On a link that reorders, a true loss is repaired later by as much.
