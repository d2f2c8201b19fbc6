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

**Tried, and left.** Emptied parts stay in every database, so prefixes that were withdrawn still slow a restart: 16,000 parts make a summary
of 257 kB, 2 s at 1 Mbit/s. Forgetting them, or leaving them out of a summary, would let a restarted router pass on an older, full version,
against promise 5. `test_link_state_known_issues.py` shows it.
