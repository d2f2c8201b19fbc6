# A restarted owner drew packets before it had its prefixes

- **Found by** independent model-run tests of the edge and of the operator's tools.
- **It showed** when the nearer of two owners of 300,000 kernel routes started again: it dropped 120 to 133 packets as `foreign_destination`, in four restarts of four.
- **Cause.** The others still held the prefixes of its last life, and used them as soon as its link was up. It had yet to read the kernel's table.
- **Open.** 0.7.0 does the same. The loss lasts about 0.25 s there, and up to 0.85 s with 950,000 routes.
- **Tried, and undone.** The router withheld its prefixes until all were in its own table, for 1 s at most, and four restarts lost nothing. But a router that withholds owns nothing.
  An independent model-run test of that fix found a default route's owner delivering 841 to 1,369 packets of a sole owner's configured prefix, where it had delivered none after a joint start and about 120 after a restart.
  A wrong egress is worse than a drop. Nor did it help a border that returned with an empty table.
- **Not built.** A flag that makes a router the last of equal owners would do, but 0.7.0 would not read it. Keeping its links down would hold up transit too. Delivering whatever arrives would be wrong for a prefix that has gone meanwhile.
- **Test.** `test_a_restarted_owner_draws_no_packets_before_it_has_read_the_kernels_table` is expected to fail.

**Later.** [Prefix groups](prefix-groups.md) mended what this left open.
