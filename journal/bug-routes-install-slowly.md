# A border used its upstream while routes installed

**Found by** an independent model-run test of the borders. Beside 60,000 IPv4 prefixes, a restarted border had installed 18,000 after 18 s and said that it had converged. All packets for the last prefix left by its own upstream.

**Causes.** Each route had its own gateway. `fib_info_hashfn()` leaves the gateway out, so each addition walked all earlier ones. And the host gave whatever was not installed to BGP's table, so any delay was a leak.

**Fix.** Routes [share a gateway](bug-gateway-names-the-wrong-router.md). The [table of held prefixes](held-prefixes.md) leads everything into the device while routes may be missing. Convergence waits for the installer.

**Test.** `test_a_starting_border_leaks_nothing_and_converges_only_with_every_route_in`, with 100,000 prefixes. The finder's case now gives 1,000 of 1,000 packets to the owner.

**Cost.** A starting border's local traffic passes through the router, which drops it for up to 1 s if a neighbour is absent (rule T9). Not measured.
