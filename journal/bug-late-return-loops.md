# A handed-back packet looped while the router's device was full

- **Found by** an independent model-run test of the customers' side.
- **It showed** when a customer routed packets back to its border, and also flooded it with segmented UDP, at a `txqueuelen` of 30,000. Over 2,400 of 4,000 packets were delivered again, up to seven times. Now none is.
  Reading found two more triggers, which tests confirmed: a packet is handed in at another router, and that one or one in transit is paused for 1 to 1.5 s.
- **Cause.** Deliveries were forgotten after a second by the clock. A packet could wait 1.5 s in a socket, and any time at all in a device that was still being read.
- **Fix.** Each worker says how far it has read its inputs, and deliveries are kept for as much longer as the slowest lags. An ingress drops what may have waited 0.9 s, since another router's memory cannot know of that wait. A link's socket keeps a datagram for 1 s.
  `DeviceBacklog` bounds the wait in the device, which stamps nothing.
- **Given up on paper.**
  - Remembering everything for 2.5 s is simpler. But it would refuse a dual-homed sender's honest repeats for as long, and take 2.5 times the memory.
  - Discarding until the device is empty never ends under a flood that is quicker than discarding. Counting frames against the queue's length does end, and spares a full queue that turns over quickly.
- **Tests.** `tests/e2e/edge/test_late_returns.py`, `device_backlog_test.cpp`, and `APacketIsKnownForAsMuchLongerAsTheRoutersInputsLag`.
- **Cost.** A pause of about 0.9 s now empties the ingress's device, where it took 1.5 s. Workers of a router that has several wake ten times a second when idle.
- **A fault of the fix.** An independent model-run test found it discarding fresh packets: beside 128 TCP streams, at a `txqueuelen` of 10,000, voice lost 3 to 4%. A short queue that never empties cannot be told from a full one.
  The first bound was also up to twice too high, and a standing queue was allowed only 0.6 s. Both are mended. The rest has [its own entry](bug-fresh-packets-taken-for-stale.md).

## A return by another router

A packet whose whole way back took over a second looked new, though its customer had kept it for less.

- **Fix.** A router flags a packet that has waited 50 ms in its input, that it holds, or that joins a standing queue. An egress keeps deliveries for 2 s, and consults the second one only for a flagged or repaired packet. So honest repeats pass after a second as before, unless they have waited too.
- **A fault of the fix,** found by an independent model-run test: an idle ingress took its own sleep for the packet's wait in the device, and half of some honest repeats were refused. A bound of under 150 ms there now counts as none.
- **Not chosen.** Adding all waits to the record's `waited` would be exact. But routers drop a packet once that reaches a second, so two stalls would lose what they now deliver.
- **Tests.** `test_a_packet_that_a_customer_kept_for_half_a_second_is_known_after_a_stall`, an expected failure before, and `OnlyAPacketThatHasWaitedIsKnownForTwoSeconds`.
- **Cost.** The memory of deliveries is twice as large.
- **Replaced.** The flag gave way to [the waits themselves](bug-waits-on-the-way-back.md).

## Why a datagram may wait 1 s in a socket, and not 1.5 s

The limit fell with this fix, and the docs followed a few commits later. No test was eased for it. To restore it would deliver nothing more, or break promise 1:

- A wait in the socket is added to each record's `waited`, a byte of 4 ms units. At 1,020 ms every router, those of 0.10.0 too, drops the record as `too_late` (`WayBack.BringsNoCopyHoweverLongItWaitsToBeRead`).
- If the wait were not added, a packet that a customer kept for 0.9 s would reach its egress 2.4 s after its delivery. That remembers for 2.1 s at most.
- With the default timers, the neighbour has ended the session after 0.8 s of such a stall, and has given the datagram up after a second.

## The way back in fibre

A record is now flagged as delayed when its n-th link's round trip is 50/n ms or more, so the egress allows it a second: `LongWayBack.BringsNoCopyThoughItIsLongInFibre`. Shorter links add up to under 75 ms in ten hops, of the same order as the waits that are not counted.
The cost is that on such ways an exact repeat with a lower TTL is refused for 2 s, as behind a repair.

A way back of over a second still brings a copy: `WayBack.StillBringsACopyIfItTakesOverASecond`. A memory of any length has such a case, unless the network drops whatever is older. That is possible, and was given up on paper:

| Option | Why not |
| --- | --- |
| Count fibre and queues in `waited`, and so drop at 1 s | A packet's third repair on a link of 300 ms would come too late. At 20% loss that is 0.8% of packets, where promise 3 allows 0.1%. |
| Count a repair's whole age | Its sender cannot write that, since a repair must have the same bytes, and its receiver counts only from when it saw the gap. It needs a new field. |
| Remember for longer | It moves the bound and no more. Each second costs half as much memory again, and refuses honest repeats for that long. |

## Counting the whole age

That was wrong about the first option: fibre need not count as much as a repair. Fibre, a link's queue and a hold now add *half* their time to `waited`, and set the flag. So a flagged record is at most twice as old as it says, and every router, 0.10.0's too, drops it at about 2 s. The egress allows it a second and its `waited`, and remembers for 3 s.

- A wait that has counted whole stands for as long again, so a repair is charged for its link's fibre only beyond that. The third repair on a link of 300 ms counts what it did.
- A repair cannot carry its age, since it must have the same bytes. Its receiver bounds the time before it saw the gap: a round trip, the link's silence in the last second, and the time since a poll showed the loss.
- **Not chosen.** Units of 8 ms need a capability, and 0.10.0's egress would allow half the age. Bounding a repair by its own stream's last datagram would drop sparse traffic on two lossy links.
- **Tests.** `LongWayBack.*` and `WayBack.BringsNoCopyThoughEachOfItsLinksIsSilentInTurn`. They replace an expected failure that let 1.3 s pass unseen by any router.
- **Cost.** The memory of deliveries is half as large again. A packet that has been 2 s on its way is dropped.
- **Left.** Routers of 0.10.0 count no fibre or queue, and as an egress remember for 2 s.
