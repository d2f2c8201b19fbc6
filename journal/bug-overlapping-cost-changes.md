# Overlapping changes of cost lose a few packets

**Found by** the outage benchmark, and an independent model-run check of clients' records. **Partly fixed.**

**How it showed.** At 15 changes a second among 14 routers, the trail rule drops a few stamped packets. Promise 1 allows that during a change.

**No regression.** One run lost 56 where 0.7.0 lost 3. In four alternating pairs of runs, of 320,000 packets and other changes each, 0.7.0 lost 0, 0, 21 and 0, and
0.8.0 lost 0, 1, 1 and 12. Given the same changes in the simulator, the two lost the same in 55 of 56 runs, and 3 against 4 in the other.

**Cause.** In the simulator, the first legacy router of a path would send the packets back to their source. By reading: a source checks its paths in the latest view and
the settled one, but with two changes under way a legacy router may have installed just one. Checking each stretch in its worst mixture of the two was not tried.

**Fix.** Such a packet was held for a newer table, but had been downgraded first, so its path was never tried again, though the second change made it good.
It is now downgraded only when it leaves. In 100 simulated runs of 150 changes and 117,000 packets, 42 packets were lost in 10 runs before, and 15 in 3 after.
They arrive up to 300 ms late instead. On real routers, with restarts too, two runs of 320,000 packets lost 8 and 0 before, 0 and 0 after, and 0 and 15 on 0.7.0.

| Also tried | Result |
| --- | --- |
| Sending it on at once, by a recent default route to its link | Lost 1 where the old rule lost 27, in 40 runs. But the simulator holds a legacy stretch to the present route, and 8 runs broke that |
| Holding for 400 ms | Saved 2 of the remaining 15 |

**Tests.** `test_a_packet_waits_for_a_router_that_has_installed_one_change_of_two`. `test_changes_of_cost_lose_nothing_however_many_overlap` shows what is left.
