# A neighbour that ran in turns was taken for a full link

**Found by** the test of a router that is offered twice what it can carry, which failed in about one run of six. The [deep queue's fix](bug-deep-queue-collapse.md) caused it.

**How it showed.** The hub's neighbours paced an unlimited link at 62 to 120 kB/s, and dropped in their queues for up to 2.4 s after the overload.

**Cause.** With a backlog in the hub's socket the delay stands, so its gaps passed for bursts behind a queue and no longer ended the guess.

**Fix.** That excuse lasts only until paced datagrams are answered, since those arrive evenly. From then on a gap longer than two of them take ends an unconfirmed pace.
While the neighbour says that it overflows or is behind, nothing is learnt of the rate.

**Test.** `Rate.ABacklogInTheSocketOfANeighborThatRunsInTurnsIsNoQueue`. In six runs on real routers delivery was back in 0.1 to 0.6 s five times, and once in 1.8 s.

**Cost.** While a neighbour's socket keeps overflowing, a full link to it is not found full, and a confirmed pace is not retested.

**What it broke.** One stall of either host then ended an unconfirmed pace, also behind a real queue, and the backlog flooded it. On an overloaded machine the
[deep queue's case](bug-deep-queue-collapse.md) delivered 4.4 of 10 Mbit/s in time, and went down four times. With stalling hosts the model delivered under 70% in 28 of 60 runs, a quarter on average.

Doubling the pace at such a gap, instead of lifting it, failed: the link was graded lossy. Now a pace that has met a queue of 100 ms, or is being tried against a loss of half, ends only once gaps take 30% of the time.
That tells a host that runs in turns from one that was late. By itself it left 3 of the 60 runs, at 65%, whose hosts stood still for a third of the time. **Test.** `TrueRate.*/DeepQueueAndStallingHosts`.
