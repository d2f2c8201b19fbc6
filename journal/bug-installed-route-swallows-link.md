# An installed route took a link's own datagrams

**Found by** an independent model-run test of the kernel's tables. With `install_table = 254`, another router's default route replaced the host's, and a sound link raised 3 alarms in 9 s.

**Cause.** Links are routed by the main table. A rule for their mark cannot help, since suppressing a route does not bring up the table's next best.

**Fix.** With `[capture]`, the main table gets no default route, nor any prefix that is as long as the host's own route to a link's far end and holds it. Those are [held](held-prefixes.md) instead. Leaving out default routes alone would have missed aggregates.

**Test.** `test_no_route_that_is_installed_in_the_main_table_takes_a_links_datagrams`.

**Cost.** Uncaptured traffic of the host no longer takes those routes. The far ends of tunnels other than VXLAN are not known, so they are spared only from default routes.
