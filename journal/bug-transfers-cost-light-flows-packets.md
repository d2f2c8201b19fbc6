# Transfers cost light flows their packets

- **Found by** the drawn schedules with transfers, of which 89 in 1,000 failed.
- **It showed** as a few lost packets of light flows on a link that a transfer was filling. Of 32 failures in 400 fresh schedules, 30 broke recovery, nearly all by drops at such a queue.
- **Cause.** PIE drops from all flows alike. A light flow's loss slows nobody, and the checker excuses it only while the link is 95% busy.
- **Fix.** A packet whose flow has nothing else in the queue is spared, and the next packet of a heavier flow is dropped or marked in its place. PIE's rate of drops is unchanged.
- **Wrong first tries.** Sparing 16 packets lengthened the queue of a 1 Mbit/s link by 130 ms, so the debt is now bounded by half the target. And sparing under a flood made one mend of a long link late, so nothing is spared while over half is dropped.
- **A fault of the fix,** found by an independent model-run reading: among many light flows, one heavy flow paid for them all. Nothing is now spared unless heavy flows have over half the packets.
- **Tests.** `Pie.SparesLightFlows…`, and the gate for schedules with transfers.
- **Cost.** A hash for each packet, and 8 KiB, while a queue is guarded.
