# Sudden reordering got a link graded lossy

**Found by** a test of classes, whose jitter was then made to keep order.

**Cause.** A loss counts when its repair leaves, and is refunded when the neighbour has had both copies. With little traffic, the losses whose refund was still on its way were enough for a grade.

**Fix.** Once datagrams have come late, the losses of the last round trip and 200 ms count less towards the beginning of a grade. Discounting them fully after one late datagram would have put off every grade of a long link by 0.8 s, so the discount follows the share that came late.
With 60 ms of reordering at 0.1 Mbit/s, 7 of 200 seeds were graded, and now none.

Writing the opposite test showed that reordering also hid real loss: what was only overtaken counted towards the 20% above which a loss is left to the rate controller. It no longer does.

**Tests.** `Grades.TakeNoSuddenReorderingForLoss` and `Grades.FindLossAmidReordering`.
