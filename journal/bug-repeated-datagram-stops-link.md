# Repeating one recorded datagram stopped a slow link

**Found by** an independent model-run stress test.

**How it showed.** With no key, 20,000 copies a second for 3 s cost a 2 Mbit/s link 99% of its traffic, and all of it for 16 s more.

**Cause.** A refused datagram made a report due at once, since its sender may have missed the last one. Those reports ran up the pacer's debt.

**Fix.** It still earns a report, but within [the budget](report-budget.md), and the debt is bounded. The same run now loses nothing.

**Tests.** `ReportBudget.ARepeatedDatagramBuysNoMoreThanTheShare` and `ADebtEndsWithTheCapacityThatCausedIt`.
**Cost.** While the repeats last, reports take their whole 20%.
