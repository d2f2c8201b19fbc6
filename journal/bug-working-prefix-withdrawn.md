# A working prefix was withdrawn for good

- **Found by** independent model-run tests of the edge and of a carrier's set-up.
- **It showed** after `ip route append`, as in make before break: 200 of 200 packets lost in four cases. Also for a route that came
  while a leak had the table over a million prefixes.
- **Cause.** The copy was a set of next hops, where Linux keeps an ordered list of routes. The prefix over the limit was discarded by the
  layout of advertisements, while the copy counted it as reported.
- **Fix.** `apply_notice` follows the kernel's rules for adding, appending and replacing in each IP version. `KernelTable` keeps the limit
  itself, and prefixes wait there for room.
- **Tests.** `test_a_route_that_shares_its_metric_stays_when_the_other_goes`, `test_random_changes_are_followed` and
  `KernelTable.PrefixesOverTheLimitWaitForRoom`.
- **Cost.** The copy holds more for each route, and an index by interface.
- **A trap.** An IPv6 dump passes over a route without a gateway that lies between two siblings, so a reading keeps such a route if it is known.
