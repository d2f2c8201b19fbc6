# Queues dropped bursts, and a stall's backlog, on a link with room

**Found by** independent model-run tests of the links and against a record of packets.

**How it showed.** At 64% load in bursts of 64 ms, 8 to 10% was dropped. A 200 ms stall at 88% load dropped 180 packets, and at 80% in four classes about 70 of lower effort.

**Cause.** Each queue judged alone whether the link was overloaded. It took its bytes over its oldest packet's age for its rate, which a burst's tail understates.
It spent its allowance on any sample that was no shorter than the last. And the lightest class grows while the others drain.

**Fix.** `LinkBacklog` sums all workers and classes. What gathers in a silence, or in a backlog's first 150 ms, is spared for as long as it shrinks by 2% of the
link's rate. PIE runs only once the whole stands, at the rate that the other classes leave, and stops when the link has nothing waiting.

**Failed attempts.**
- Waiting a second 150 ms before calling it an overload made the first drops later, which the balancer waits for. It is 30 ms now.
- Refusing packets by the oldest one's age drained a flooded queue to nothing and let it fill again, for a median delay of 466 ms. At a known rate the limit is in bytes.
- Under a 3% overload PIE then marked nothing for a second. The first mark now comes at once, as it costs no packet.

**Tests.** `Queues.DropNoBurst…` and `Queues.Spare…`, and `test_link_room.py`. The three cases now lose nothing.
**Cost.** A single burst of up to 500 ms is delayed and no longer cut to 75 ms. PIE begins 30 ms later. A paced link takes the workers' lock up to three more times a burst.

**Hosts that keep stalling.** On an overloaded machine the two stall cases lost 7.1% and 1.3%. With stalling hosts the model did the same, in 14 of 60 runs: what a second, short stall added
to a draining backlog passed for an overload. Now the time for which the line stands idle is spared too, and one of the 60 loses packets. **Test.** `Queues.SpareABacklogThatFurtherStallsAddTo`.

**Left.** The pacer makes up for only 10 ms, so a longer stall takes its time from the link's room. That was [mended later](bug-stalls-take-a-links-room.md).
