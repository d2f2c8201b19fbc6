# With several workers, a full link dropped voice while bulk passed

**Found by** an independent model-run test of the links.

**How it showed.** With 4 workers on 20 Mbit/s, 8 Mbit/s of EF lost 30% beside a bulk flood.

**Cause.** The classes' weights held only within a worker. Workers raced for the pacer as equals.

**Fix.** The workers share the fair queue's tags, and within a class the oldest goes first. One whose turn it is not may send only once the line has been free for 5 ms,
so a late worker holds nobody up, and the pacer makes up the time. That run now loses no EF, and delays it by 18 ms at most.

**Tests.** `Queues.AreShortUnderOverloadAndLetOneWorkersVoicePass` and `ShareAFullLinkByWeight`, with 1, 4 and 16 workers.
**Cost.** A worker that waits for another looks again every millisecond.
