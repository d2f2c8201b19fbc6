# A restart behind a slow link waited for every prefix

**Found by.** Independent model-run tests of routing and of a carrier's use.

**How it showed.** Behind 2 Mbit/s, with 150,000 prefixes in the network, a restarted router was unreachable for 3.7 s.

**Cause.** A link came up only when all that the summary listed had come.

**Fix.** A router that has just started waits 400 ms, and then brings a link up once it has the whole summary and all the parts with links.
Transit and its own prefixes need no more. Its other links wait meanwhile, so that no neighbour takes part of the prefixes for all. What it
may advertise, and when, is unchanged.

**Test.** `tests/control/prefix_order_test.cpp`. The script now shows the last loss at 0.7 s.

**Cost.** Its own customers still send nothing until the table is whole.

**Tried, and left.** Emptied parts stay in every database, so prefixes that were withdrawn still slow a restart: 16,000 parts make a summary
of 257 kB, 2 s at 1 Mbit/s. Forgetting them, or leaving them out of a summary, would let a restarted router pass on an older, full version,
against promise 5. `test_link_state_known_issues.py` shows it.
