# The test that stock routers do not loop in a stable network failed on a late host

- **Found by** a run of the test on four cores that were 86% busy: 143 revisits in 61,080 journeys.
- **Cause.** Three false alarms moved default routes, and routers without the trail rule rightly loop then. The network was not stable, so the test was wrong.
- **Fix.** Its routers wait 2 s before an alarm. The traffic and the assertions are the same. It no longer fails on false alarms.
- **Test.** `test_stock_routers_do_not_loop_in_a_stable_network`.
