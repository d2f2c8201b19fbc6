# A box with a full table behind a discarding default lost a prefix for seconds

- **Found by** an independent model-run test among stock routers. It came with [the overlay](bug-one-address-spoke-for-a-length.md).
- **It showed** with 500,000 routes, `unreachable default` and another box's 0.0.0.0/0. A prefix that only Plantain had was lost for 3.6 to over 8 s after a pause or a restart. A stop left 449,125 routes, and the rules.
- **Causes.** The overlay throws each of the host's routes inside the other box's default. Every route waited for all throws, and those were removed and written again whenever the default left for a moment. A route that `plantain-watch` had removed came back only at the next check of the whole table, which rests fifty times as long as it works.
- **Fix.** A route waits only for its own throws. They outlast it by a minute or two. The routes are put back as soon as a loss is known. `plantain-watch` removes the throws that an exit had no time for, and a box removes its rules as it stops.
- **Given up on paper.** A `throw` in the main table in front of the discarding route needs no copies, but would outlive a crash in the operator's own table.
- **Result,** one run of the finder's script: the last loss came 0.2 s after a pause, and 1.4 s after a restart, which is the reading of the main table.
- **Tests.** `test_a_box_with_many_routes_behind_a_discarding_default_resumes_at_once_and_leaves_nothing`, which failed before, and `OverlayTable.NoRouteWaitsForAnothersThrowsNorTwiceForItsOwn`.
- **Left.** After a start, the other box's default route itself waits until its throws are written.

**A fault of the fix,** found by an independent model-run test of it. `plantain-watch` knew a successor by the device's index, so where the router makes its own device, it went on removing the successor's throws, and for up to 2.2 s some packets left by the wrong box. It now also looks by name. Only that test's own script has shown this; the project has no test of it.
