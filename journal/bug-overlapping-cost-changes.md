# Overlapping changes of cost lose a few packets

**Found by** the outage benchmark, and an independent model-run check of clients' records. **Open.**

**How it showed.** At 15 changes a second among 14 routers, the trail rule drops a few stamped packets. Promise 1 allows that during a change.

**No regression.** One run lost 56 where 0.7.0 lost 3. In four alternating pairs of runs, of 320,000 packets and other changes each, 0.7.0 lost 0, 0, 21 and 0, and
0.8.0 lost 0, 1, 1 and 12. Given the same changes in the simulator, the two lost the same in 55 of 56 runs, and 3 against 4 in the other.

**Cause.** In the simulator, the first legacy router of a path would send the packets back to their source. By reading: a source checks its paths in the latest view and
the settled one, but with two changes under way a legacy router may have installed just one. Checking each stretch in its worst mixture of the two was not tried.

**Test.** `test_changes_of_cost_lose_nothing_however_many_overlap`.
