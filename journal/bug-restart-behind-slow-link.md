# A restart behind a slow link waited for every prefix

**Found by.** Independent model-run tests of routing and of a carrier's use.

**How it showed.** Behind 2 Mbit/s, with 150,000 prefixes in the network, a restarted router was unreachable for 3.7 s.

**Cause.** A link came up only when all that the summary listed had come.

**Fix.** A router with one port that has just started waits 400 ms, and then brings its link up once it has the whole summary and all the
parts with links. Packets for its own prefixes need no more. What it may advertise, and when, is unchanged.

**A first version made two new bugs**, which an independent model-run test of the daemon found. It served routers with any number of ports,
and held their other links down so that no neighbour took part of the prefixes for all. So one slow neighbour kept a fast link down for
11.4 s, where 0.7.0 took 0.2 s. And the prefixes gave way to the data that the early link let in: 21.1 s before the router's customers could
send, against 2.7 s. Now only a router with one port comes up early, and its first table is not paced: 0.2 s and 4.4 s.

**Test.** `tests/control/prefix_order_test.cpp`. The script now shows the last loss at 0.7 s.

**Cost.** Its own customers still send nothing until the table is whole, and that shares the link with incoming data. A router with several
ports, all slow, waits as before.

**Left.** Live prefixes must cross the link, about 18,000 a second at 1 Mbit/s, since no database is kept on disk and part of a table misdelivers.
Bringing several links up early would hand that part to a neighbour that has just started. `test_a_restart_is_over_in_two_seconds_behind_a_slow_link` shows it.

## Prefixes that were withdrawn long ago

**How it showed.** After 900,000 prefixes had come and gone, a restart behind 1 Mbit/s took 5.5 s on 0.7.0, and 4.7 s with the fix above.

**Cause.** The 16,000 emptied parts were listed, and then sent, one by one. Forgetting them, or leaving them out of a summary, would let a restarted router
pass on an older, full version, against promise 5.

**Fix.** Emptied parts share a sequence (R12), and a run of them travels as one part and a count (F10). Databases, digests and rule R1 are as they were. The restart takes 0.1 s.

**Test.** `Restart.PrefixesThatWereWithdrawnInAnyOrder…`, `Restart.PassesOnNoPrefixes…` and `test_prefixes_that_were_withdrawn_cost_a_restart_nothing`. The last used to count
parts stored, and now allows the bytes of as many.

**Cost.** Emptied parts still take memory. After scattered withdrawals they are advertised once more, which a neighbour of 0.7.0 is sent one by one.

**Wrong guess.** The script that found this stopped reaching its end, which looked like a regression. It allowed 20 s for 5 MB of prefixes to cross a link declared to carry 1 Mbit/s,
which only 0.7.0's disregard of that rate could meet. The figures above are with a longer wait.

**Later.** [Prefix groups](prefix-groups.md) mended what this left open.
