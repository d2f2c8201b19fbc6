# A planned stop lost the packets of distant sources

- **Found by** an independent model-run test of the operator's tools.
- **It showed** four hops of 70 ms from the source: `SIGTERM` lost 316 packets.
- **Cause.** The router left 0.6 s after its drain. The news, the source's turn and the last packet's way back took longer.
- **Fix.** It waits up to 1 s more while transit packets arrive (R7), and that case loses none. The simulator's routers, which left after 0.4 s, now stop by the same code.
- **Test.** `test_a_router_that_stops_loses_no_packets_of_distant_sources`.
- **Cost.** A later exit in such networks, and one more counter for each forwarded packet.
- **Left.** A router that is the only clean way to a neighbour keeps to 0.6 s. Its transit may never end, and traffic that then moves to a lossy link needs the rest of the 2 s.
  `test_a_stop_loses_no_packets_of_distant_sources_though_it_cuts_another_router_off` is expected to fail.
  Transit of under ten packets a second can go unnoticed. And a router serves its own prefixes to the end, so packets on their way to it are lost even if a prefix has a second owner:
  `test_a_stop_loses_no_packets_for_a_prefix_that_has_another_owner`. Withdrawing them first would cut off those that have none for longer, and was not tried.

**Later.** [Prefix groups](prefix-groups.md) mended what this left open.
