# The recipes' BFD turned one customer's overload into everybody's outage

**Found by** an independent model-run test of hosts and BGP. While one customer overloaded a border, 42 to 56% of the packets in the opposite direction were lost. With BIRD, a border that had been away for 40 s also stayed cut off for over 30 s more.

**Causes.** BFD's packets share the customers' queues, so five in a row were lost every few seconds. After BFD had ended a session, BIRD left its new connection to TCP's doubling waits.

**Fix.** The recipes have no BFD. It was there because FRR goes on using a crashed router's routes, and [a second process](sentinel.md) now removes those. BIRD tries to connect every 2 s. The finder's scripts then lost nothing, in one run of each of five cases.

**Tests.** `test_a_border_that_stays_crashed_draws_no_traffic` keeps its limit of 3 s, and with FRR fails without that process. So does `test_a_border_that_stands_still_draws_no_traffic`, with both daemons. `test_seconds_of_loss_between_the_bgp_daemons_cost_no_other_traffic` failed with the old recipe for BIRD, but not with that for FRR, in one run. BIRD's retry has no test.

**Cost.** As in 0.9.0, an iBGP session outlives an outage shorter than its hold time, and TCP's waits double meanwhile. So news from that time can come late.
