# A restart in front of a long link sent packets to a shorter prefix

**Found by** an independent model-run test of the core. 0.9.0 does the same.

**How it showed.** A router with one short and one long link was restarted. Packets for the owner beyond the long link were delivered by the owner of a covering prefix: for 0.04 s at 90 ms one way, and 1.3 s at 300 ms.

**Cause.** Routers behind a restarting one were expected until 500 ms after it could be reached, which is by its quickest link. A link takes about six crossings to come up. The restarted router itself waited 1 s.

**Fix.** A router that is back says which known neighbours' sessions are coming up, in the item that already names restarting routers. When it is reached, others move their wait on to the next router on the old route, and hold it on that word. It does so itself too.

We first thought of waiting for as long as it names itself as restarting, which needs no new words. But then one slow link would hold the packets for a router that has died on another.
The first version still leaked at 1.7 s on the longest link: the near end was up, the far end's news was under way, and the second that such a link is allowed had been counted from the start of the wait.

**Cost.** If the far router died during the restart, its packets go to the shorter prefix 1 s after the return, and not 0.5 s.

**Tests.** `RestartOnTheWay.*`, where 10 of 54 cases leaked before, and `test_nor_does_a_router_that_restarts_before_a_long_link_to_the_owner`. The finder's script leaked nothing in 5 restarts.

It [made another wait too long](bug-blocked-link-awaited-too-long.md).
