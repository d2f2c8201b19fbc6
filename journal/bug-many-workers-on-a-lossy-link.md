# Many workers throttle a long lossy link when traffic begins (open)

**Found by** an independent model-run test of the links' fixes. 0.7.0 does not have it.

**How it shows.** Routers of 8 or 16 workers share an unlimited link of 80 ms that loses 10 to 15% at random. When 6 Mbit/s begins, their queues drop for 1 to 3 s: 7 to 55% of a 4 s run.
That happened in 5 of 10 runs at 15% and 3 of 20 at 10%, also with `capacity_mbps`, and never with one worker.

**Likely cause,** from reading. With many workers, each acknowledgement covers tens of milliseconds. `RateFinder::note_delivery` leaves out one from before the trial only if it
has a loss, so old clean ones count, and random loss looks cured. The first rounds also miss the bytes whose answers are still held, so the trial's pace is too low.

**A fix that was not built or run.** Give `Delivery` the time at which its first datagram was sent, and leave out every one that began before the round, with a loss or without.
There is no test of it yet.
