# A restarted router delivered returned packets again

- **Found by** an independent model-run test of 0.9.0's forwarding.
- **It showed** when a border's customer routed packets back after 500 ms, and the border was restarted: about 200 of 1,950 were delivered twice.
- **Cause.** The memory of deliveries begins empty, and a router is back well within that memory's second.
- **Fix.** If a neighbour knew its last life, a router refuses for its first second whatever would both enter and leave by it.
- **Not chosen.** Keeping the memory in a shared file would cost no traffic, but would tie its layout to every later release, and fail with an empty disk.
- **Test.** `test_a_packet_that_returns_after_a_restart_is_not_delivered_again`.
- **Cost.** Traffic between two customers of one router returns 1 s after its restart, where it took as long as its links.
- **Left.** A copy that is handed in at another router in that second is delivered. To refuse it, the router would have to deliver nothing at all.
