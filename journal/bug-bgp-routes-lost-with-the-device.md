# BGP's routes did not return after the device bounced

**Found by** an independent model-run test of the borders: FRR's IPv4 routes stayed away after 1 to 4 bounces. A second one lost BIRD's too, by removing the device's address and adding it again.

**Cause.** Linux deletes a device's IPv4 routes without notice. The router put back identical ones, so the daemon saw no change of its next hops, and believed that its own routes still stood.

**Fix.** After a bounce, a lost address or any route that had to be put back, the metrics are up to 4 higher for a second. A route that Linux has already dropped is added and deleted again, so that the daemon hears of it. The two were not tried apart.
The recipe sets `keep_addr_on_down`, or the device loses its IPv6 address.

**Test.** `test_bgps_routes_return_after_linux_deletes_them_with_the_devices`. The finder's case held through 100 bounces.

**Cost.** The router and BGP each write their routes twice after such a loss.
