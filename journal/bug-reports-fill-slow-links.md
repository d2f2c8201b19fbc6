# Reports and polls filled a slow link, and left a debt

**Found by** three independent model-run tests: of the links, under stress, and against a record of packets.

**How it showed.** The 1 or 2 Mbit/s way back of a fast link lost 99% or more with 8 or 16 workers, and for 16 s after the fast way had been lossy.
A 1 Mbit/s link between routers with 4 to 16 workers lost half its traffic for good after one surge. Each showed `up`, or `lossy` through its own polls.

**Cause.** Each lane reported every 2 to 4 ms, and at once after a gap. The limit on polls was for each worker and class, and void without a known rate.
Both were charged to the pacer, whose debt had no bound and outlived a corrected `capacity_mbps`.

**Fix.** [A budget](report-budget.md) for the whole link. The pacer owes at most 50 ms and one datagram at the present rate.

**Tests.** `SlowWayBack.*` and `ReportBudget.*` in the model, and `test_link_room.py` on real routers. All five cases that showed it now lose nothing.
**Cost.** See the budget.
