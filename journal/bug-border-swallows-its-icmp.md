# A border swallowed its host's ICMP errors

- **Found by** an independent model-run test of hosts and BGP.
- **It showed** when the sender was behind the border's own upstream: an upload carried 0 of 150,000 bytes.
- **Cause.** The router chose its own exit and wrote the error back, and Linux dropped it for its local source.
- **Fix.** With `follow_table` the device has `accept_local`. So that nobody can pose as the host, the router drops other routers' packets from the host's addresses. An independent model-run test of this fix found that it also dropped them for an operator who had set `accept_local` for a shared address. The router now tags the device when it sets that, and checks only then. Setting `accept_local` itself to 112 failed.
- **Test.** `test_the_hosts_own_packets_reach_its_own_exit_and_no_others_pass_for_them`.
- **Cost.** A look-up for each delivered packet at such a border; not measured. A new address is unguarded for up to a second.
