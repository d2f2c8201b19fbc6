# BGP kept a dead border's routes

**Found by** two independent model-run tests of the borders. With a default route in the backbone, BIRD never used a customer's backup. With `10.0.0.0/8` by a management port, FRR sent the customer's packets there. That FRR kept a crashed border was a known issue.

**Cause.** The daemons resolved the dead loopback by the shorter route. FRR also uses routes that have no carrier.

**Fix.** In the recipes, BIRD rejects default routes for resolving. FRR has a black hole for the loopbacks, which its route map rejects. Both [run BFD](bgp-tables.md#a-crashed-border-beside-frr).

**A failed attempt.** FRR's route map first permitted only the device and connected networks. That failed over, but FRR applies the same map to the import check of `network`, and withdrew a static customer about 5 s after it started.

**Tests.** `test_no_shorter_route_of_the_backbones_or_the_hosts_resolves_a_stopped_border` and `test_a_border_that_stays_crashed_draws_no_traffic`.

**Cost.** Operators must change their daemons' files. An outage of 1.5 s resets iBGP.

An independent model-run test then measured 1.4 s of loss after a pause of 2.5 s, against 0.02 s without BFD. With BIRD it doubled with each pause, to 6.5 s, since BIRD counts BFD's verdict as an error. The recipe's wait after an error no longer grows.

**Later** BFD was [taken out again](bug-bfd-flaps-under-overload.md).
