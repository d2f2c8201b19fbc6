# The memory of deliveries was never freed, and old entries came back

- **Found by** an independent model-run review of the unreleased 0.8.0, which also missed a test of the ticks' wrap.
- **It showed** as a router that kept the memory of its highest rate. The restored test found two more faults. After 65,535 ticks, which is 109 minutes of traffic, an entry that had
  not been overwritten seemed new for a second, and could refuse an exact repeat. And at the wrap, entries were forgotten a tick early.
- **Cause.** Nothing was ever erased, and a trickle of packets kept the largest table in use. Tick 0 is skipped, but was counted.
- **Fix.** At each tick a sample of the table in use says whether the next smaller would do. A table with nothing recent gives its pages back but stays mapped, so readers need no lock.
  A writer waits only if it needs that very table meanwhile. Tables in use are swept, four times in each round of the ticks.
- **Tests.** In `RecentDeliveries`: `TheMemoryOfABurstIsGivenBackThoughATrickleGoesOn`, `NothingReturnsOrGoesEarlyWhenTheTicksComeRound` and `ABurstIsAllKnownThoughAnotherWorkerFreesTheLastOnesMemory`.
- **Cost.** Each new burst faults its pages in again.
- **Given up on paper.** Stepping down at every tick keeps three or four tables recent, and each costs a lookup a cache miss. A wider tick takes bits from the key, so more fresh packets would collide.
