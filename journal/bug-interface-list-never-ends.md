# A list of interfaces never ended on a host where they come and go

- **Found by** an independent model-run test of the edge.
- **It showed** with 12,000 interfaces, 25 of them made or deleted each second: a failed circuit stayed advertised for as long as that went on.
- **Cause.** Every doubt listed all interfaces, and an interrupted list began again without bound.
- **Fix.** Interfaces are listed only at the start and after lost notices, and once. One that the list misses, or that a route names
  first, is asked for singly. An interrupted list of next hop objects removes none, and is tried again at the next turn.
- **Test.** None at that size, which holds the kernel's one routing lock against all other tests; the finder's script was not rerun either.
  `test_random_changes_are_followed` and `test_a_kernel_table_is_followed_through_lost_notices` cover the new paths.
