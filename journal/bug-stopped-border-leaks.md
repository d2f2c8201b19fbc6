# A stopped border's host sent the backbone's packets upstream

**Found by** an independent model-run test of the borders, and kept as a known issue: all 40 packets left by BGP's default route.

**Cause.** With the installed routes gone, the host had only BGP's.

**Fix.** A table of `unreachable` routes, the fence, mirrors the installed prefixes and outlasts the router. It must not hide a customer of this border that lies inside another router's aggregate. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Put the fence in BGP's table | Exact, but it would also refuse packets that the running router delivers |
| Throw BGP's longer routes | Nobody updates that while the router is away, which is just when BGP moves customers to their backup circuits |
| Two rules for each prefix length | Exact, but up to dozens of look-ups for every packet of a healthy border |
| One rule that lets BGP's routes pass from the fence's shortest length up | Chosen. It refuses nothing that BGP has as long a route for |

**Tests.** `test_a_stopped_border_gives_its_upstream_none_of_the_backbones_packets` and `test_a_border_that_starts_again_refuses_no_prefix_that_has_left_the_backbone`.

**Cost.** Twice the routes. In three alternating runs with 100,000 prefixes, against the build before, removing them after a cut took 2.3, 2.4 and 2.4 s against 1.2, 1.3 and 1.6. Putting them back took 2.8, 4.3 and 2.3 s against 1.5, 1.1 and 1.6. The two further rules were not timed.
While the router is away, its upstream no longer stands in for prefixes of the backbone's that it could reach.

**Left.** A BGP route whose length lies between the backbone's shortest prefix and the packet's own still takes it until [the borders' redesign](borders-name-the-egress.md).
The rules for each length were then built by hand (`experiments/fence-ladder`). They refused that packet. But with 25 lengths a healthy border took 4.4 µs for each packet instead of 2.5, and with 50 circuits 42 instead of 8, so they were left out.

**At a switch to or from 0.9.0,** an independent model-run test counted one packet of each IP version at the upstream. That is this bug in 0.9.0, which has no fence and removes a later release's rules for it. It lasts while no router runs, and has an expected failure.
