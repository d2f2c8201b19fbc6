# BGP's news reached a returning border as late as it had been away

- **Found by** an independent model-run test of hosts and BGP: after a cut of 30 s, packets followed a withdrawn route for 26 s.
- **Cause.** iBGP's segments for the absent border left by BGP's default route, so TCP took them as sent and doubled its waits.
- **Fix.** In the recipes the host refuses those segments itself. TCP then has none in flight, and sends at the next write, which a keepalive of 1 s provides. The finder's script had its first packet 0.01 to 0.15 s after the return, in one run each of BIRD and FRR, cut and stopped.
- **Not used.** `tcp_rto_max_ms` needs Linux 6.15, and would shorten every connection's life on the host.
- **Test.** `test_no_packet_for_a_border_that_is_away_leaves_tcp_waiting` checks the refusal, since the delay takes half a minute to show.
