# BIRD missed a loopback's change while it wrote a full table

- **Found by** its log beside 200,000 routes: "Kernel dropped some netlink messages, will resync on next scan".
- **It showed** when an edge's links flapped for 0.7 s: BIRD knew the exit again after 59 s. A second cut during a rewrite took 23 s to reach it. Now those take 0.1 to 0.3 s.
- **Cause.** Linux tells BIRD of each route that BIRD itself writes, faster than it reads. The recipe had it learn the loopbacks from the main table, which it scans once a minute. 0.10.0's recipe polled a small table each second, and that was lost when the two tables became one.
- **Fix.** A border copies the routes of configured prefixes to table 200000 plus its id, which no rule uses, and BIRD polls that. Copying 100,000 networks too made a border's start outlast a test, so of an owner with over 1,000 only single addresses are copied.
- **Not chosen.** A buffer for all notices would need over a gigabyte for a full table, and the loopback's would still wait behind them. Scanning the main table often keeps BIRD busy.
- **Test.** `test_bird_hears_of_a_cut_though_it_misses_the_notice`.
