# Another box's default route took what the IGP had a longer route for

- **Found by** an independent model-run test among stock routers.
- **It showed** as traffic that crossed two routers twice, and as swallowed ICMP errors, so TCP hung.
- **Cause.** Beside an IGP the rules asked only the router's table.
- **Fix.** For each prefix length in that table, a rule first asks the main table for a longer one. `throw` routes would have had to follow the main table, and would be late.
- **A wrong guess** was that IPv6 rules pass over a suppressed black hole. A discarding aggregate then hid prefixes that the IGP lacks. The main table is now not asked before such a prefix, so for its length the first fault remains (`test_a_discarding_aggregate_hides_no_ipv6_prefix_that_the_igp_lacks`).
- **Test.** `test_a_covering_prefix_takes_nothing_that_the_host_has_a_longer_route_for`.
- **Later** those rules [gave way to throws](bug-rules-grow-with-circuits-and-lengths.md).
- **Cost.** Two rules for each circuit and length; their time was not measured. A box that lists only an aggregate of what the IGP advertises gets that traffic by the IGP.
