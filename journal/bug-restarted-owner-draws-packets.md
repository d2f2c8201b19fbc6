# A restarted owner drew packets before it had its prefixes

- **Found by** independent model-run tests of the edge and of the operator's tools.
- **It showed** when the nearer of two owners of 300,000 kernel routes started again: it dropped 120 to 133 packets as `foreign_destination`, in four restarts of four.
- **Cause.** The others still held the prefixes of its last life, and used them as soon as its link was up. It had yet to read the kernel's table.
- **Fix.** It withholds its prefixes until they are in its own table (T10). That is one flag, which overtakes the prefixes, and which 0.7.0 reads. Four restarts lost nothing, two of them beside 0.7.0.
- **Not chosen.** Keeping its links down would hold up transit too. Delivering whatever arrives would be wrong for a prefix that has gone meanwhile.
- **Tests.** `BehindAGateway.ARestartedOwnerDrawsNoPackets…` and `test_a_restarted_owner_draws_no_packets_before_it_has_read_the_kernels_table`.
- **Cost.** All of its customers wait for the whole table, 1 s at most. A table that takes longer than that to read can still lose packets for the rest of the reading.
