# A restarted router delivered returned packets again

- **Found by** an independent model-run test of 0.9.0's forwarding.
- **It showed** when a border's customer routed packets back after 500 ms, and the border was restarted: about 200 of 1,950 were delivered twice.
- **Cause.** The memory of deliveries begins empty, and a router is back well within that memory's second.
- **Fix.** If a neighbour knew its last life, a router refuses for its first second whatever would both enter and leave by it.
- **Not chosen.** Keeping the memory in a shared file would cost no traffic, but would tie its layout to every later release, and fail with an empty disk.
- **Test.** `test_a_packet_that_returns_after_a_restart_is_not_delivered_again`.
- **Cost.** Traffic between two customers of one router returns 1 s after its restart, where it took as long as its links.
- **By another router.** In that second it also refuses what entered by a router that does not own the source's longest prefix: `test_a_packet_that_returns_by_another_router_is_known_after_a_restart`, an expected failure before. Honest traffic that enters so, as by `extra_sources`, returns up to 1 s later.
  An independent model-run test found that this lost 1.1 s of packets at the orderly restart of one of two owners, which had lost none. A destination with another owner is now exempt, as that owner could deliver the copy anyway: `test_one_of_two_owners_restarts_without_refusing_a_foreign_source`.
- **Left.** A copy that enters by an owner of its source, such as a packet from the Internet by a border, is delivered: `test_a_packet_from_the_internet_that_returns_by_a_border_is_known_after_a_restart` is expected to fail.
  To refuse it, the router would have to deliver nothing at all for a second after every restart. A memory in a shared file would end the router with SIGBUS when its file system is full. Neither was built.

The memory is now [kept](invisible-restarts.md), and this refusal remains only for a router that has lost it.
