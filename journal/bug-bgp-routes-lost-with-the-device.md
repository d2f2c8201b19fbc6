# BGP's routes did not return after the device bounced

**Found by** an independent model-run test of the borders: FRR's IPv4 routes stayed away after 1 to 4 bounces. A second one lost BIRD's too, by removing the device's address and adding it again.

**Cause.** Linux deletes a device's IPv4 routes without notice. The router put back identical ones, so the daemon saw no change of its next hops, and believed that its own routes still stood.

**Fix.** After a bounce, a lost address or any route that had to be put back, the metrics are up to 4 higher for a second. A route that Linux has already dropped is added and deleted again, so that the daemon hears of it. The two were not tried apart.
The recipe sets `keep_addr_on_down`, or the device loses its IPv6 address.

**Test.** `test_bgps_routes_return_after_linux_deletes_them_with_the_devices`. The finder's case held through 100 bounces.

**Cost.** The router and BGP each write their routes twice after such a loss.

## FRR still missed two kinds of change

An independent model-run test of the borders then left FRR without a customer's route for good, in two ways.

- **The device bounced while zebra stood still for 1.5 s.** It read the shift and its end together. After a bounce it now lasts 10 s, and a zebra that stands still for longer would still miss it. A shift that stayed was built first, and undone: a second independent test lost a prefix for good to a floating route 5 above the cost. Test: `test_frrs_routes_return_though_it_stood_still_while_the_device_bounced`.
- **An installed route went and returned within a millisecond,** as two borders restarted. Zebra refused BGP's route in between, and BGP saw no change. Such a route is now 1 higher for a second. A lasting change of one route would decide ties for good, and a change of all would rewrite every table at each flap. Test: `InstalledTable.GivesARouteThatReturnsAtOnceAnotherMetricForAWhile`.

## A zebra that stood still for over 10 s

It still missed the shift: after 11 s, BGP's routes stayed away. The shift now also lasts while `follow_table` has lost all its IPv4 routes by the device. A floating route within 4 of the cost wins for as long, also if BGP has withdrawn those routes for good.
A lasting change of the gateway was given up on paper: FRR compares only that and the metric, and two bounces would bring the first one back.

The same test now has a stall of 11 s too, which failed before.
