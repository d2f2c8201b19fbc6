# A neighbour that ran in turns was taken for a full link

**Found by** the test of a router that is offered twice what it can carry, which failed in about one run of six. The [deep queue's fix](bug-deep-queue-collapse.md) caused it.

**How it showed.** The hub's neighbours paced an unlimited link at 62 to 120 kB/s, and dropped in their queues for up to 2.4 s after the overload.

**Cause.** With a backlog in the hub's socket the delay stands, so its gaps passed for bursts behind a queue and no longer ended the guess.

**Fix.** That excuse lasts only until paced datagrams are answered, since those arrive evenly. From then on a gap longer than two of them take ends an unconfirmed pace.
While the neighbour says that it overflows or is behind, nothing is learnt of the rate.

**Test.** `Rate.ABacklogInTheSocketOfANeighborThatRunsInTurnsIsNoQueue`. In six runs on real routers delivery was back in 0.1 to 0.6 s five times, and once in 1.8 s.

**Cost.** While a neighbour's socket keeps overflowing, a full link to it is not found full, and a confirmed pace is not retested.

**Left.** One stall of either host now ends an unconfirmed pace, also behind a queue that is real. After this fix the [deep queue's case](bug-deep-queue-collapse.md) was run once, on
an overloaded machine: 4.4 of 10 Mbit/s arrived in time, and the link went down four times. It was not run again on a calm one. The model's deep queue, with no stalls, passes.

Doubling the pace at such a gap, instead of lifting it, failed: with two stalls a second the model's link was graded lossy. Probably each stall cancels the trial before the queue has drained.
Not tried: ending the guess only when gaps take a large share of the time, which tells a host that runs in turns from one that was late once.
