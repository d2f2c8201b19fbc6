# A loose source filter ended the surviving tunnel

- **Found by** an independent model-run test among stock routers: 20 s of total loss after a box's other link failed, beside IS-IS with FRR's default timers.
- **Cause.** The box had no route to the tunnel's far end until the IGP recomputed, and the guide's `rp_filter=2` needs one. That setting also refused sources that the IGP alone had carried.
- **Fix.** A rule lets the filter find the tunnels' own table. The guide sets 2 only where the filter was strict.
- **A wrong guess** was that one rule would do. Linux shows the filter a packet's ports only if some rule names a protocol and not the loopback interface, so there is another that does nothing.
- **Test.** `test_a_loose_source_filter_ends_no_tunnel_while_the_igp_has_no_route_back`, which failed with the one rule.
- **Cost.** Linux now reads the ports of each packet that a box routes. That was not timed.
