# Captured IPv6 packets took the host's default route

**Found by** an independent model-run test of hosts: 2,000 of 2,000 packets, for good, and with 0.9.0 too. It took only two routes that share a next hop object, as FRR writes them, or one "too big" for the host's own packet.

**Cause.** The rules pass over the main table's default route by `suppress_prefixlength 0`. For IPv6, Linux judges that by the route that it has cached. Routes with one next hop object share that cache, and a path MTU's entry has a length of 128.

**Fix.** The table that leads round a default route that discards now leads round any IPv6 default route, and throws the longer ones. Beside an IGP, each box's IPv6 prefix stands there.

**Tests.** `test_an_ipv6_default_route_takes_no_captured_packet_though_a_longer_one_shares_its_next_hop` and `test_a_boxs_rules_do_not_grow_with_the_lengths_of_prefixes_nor_yield_to_a_cached_route`. The path MTU's case has only the finder's script, which lost nothing.

**Cost.** A throw for each IPv6 route of the main table. A new one takes captured packets only once the router has read it. With 200,000 of them the router took 75 MB instead of 54, and 1.4 s to stop instead of 0.85.
At first a route by source got no throw, and so lost its packets (`test_a_hosts_ipv6_route_by_source_keeps_its_captured_packets_beside_a_default_route`).

**Left,** with expected failures. Beside `follow_table` the same table would send all IPv6 through the router, also between a border's own circuits, so it was not used there. And a longer route can still be taken for the default one whose object it shares.

An independent model-run reading of the fix found that the throws went first when the default route did, so the device took their packets meanwhile. They now go last (`test_the_way_round_an_ipv6_default_route_goes_before_its_throws`).
