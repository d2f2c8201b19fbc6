# A border that had been frozen lost packets for seconds after it resumed

**Found by** an independent model-run test of [the backstop](bug-frozen-service-draws-traffic.md), as 3.2 to 3.7 s of loss beside FRR. It was 4.7 s after a freeze of 16 s.

**Causes,** from bgpd's log and source. A new session waits 1.1 s for others before it sends its routes. And the backstop's reset does not reach the peer, which refuses the new connection as a collision until its own TCP, which has backed off, draws a reset. Each refusal doubles the wait of the border that resumed.

Each row counts from the waking to the last packet lost, over freezes of 2.3 to 5 s on four busy cores.

| Recipe | Freezes | Over 2 s | Worst |
| --- | --- | --- | --- |
| As it was | 16 | 10 | 4.5 s |
| **`coalesce-time 0`** | 40 | 11 | 4.3 s or more |
| That, and `bgp fast-convergence` | 8 | 1 | 2.1 s |
| That, and graceful restart with no time | 16 | 1 | 2.0 s |

`fast-convergence` ends the peer's session as soon as its next hop goes. Every restart of a router would then have both ends send their tables again, so it was not taken.
With graceful restart, a new connection replaces the old one, and it was in the recipe until bgpd was killed. Zebra sweeps stale routes only from the main table (`zebra_gr_delete_stale_route`), so those in table 102 stayed.

**Test.** `test_a_new_session_sends_its_routes_at_once`.

**Left.** The second cause, which `test_a_frozen_service_keeps_its_ibgp_sessions_for_its_return` stands for. BIRD took 0.8 and 1.2 s after freezes of 9 and 16 s.
