# Several workers reorder a flow of which only some datagrams are fragmented

- **Found by** an independent model-run test of the core: 327 of 8,000 datagrams with four workers, and 400 on 0.9.0.
- **Cause.** Fragments are dealt to workers by their addresses, and whole packets by their ports too.
- **Fix.** Only TCP is dealt by its ports. Everything else goes by its addresses and protocol, as fragments do.
- **Not chosen.**
  - Later fragments could follow their first by a table in the kernel. One sender's fragments would then reach the far host in several workers' batches, too far apart for Linux to join them.
  - Dealing by addresses only for pairs that have lately sent fragments would reorder their other flows at each switch.
- **Test.** `test_a_flow_stays_in_order_though_only_some_of_it_is_fragmented`, an expected failure before.
- **Cost.** One worker reads all the UDP between two hosts, such as a whole VXLAN tunnel. Its flows still spread over paths.
- **A fault of the fix,** found by an independent model-run test: that worker's queue overflowed in stalls of 100 ms at 40,000 packets a second, and lost 3.8%. The stock queue is now as long as all workers' were together, up to eight, and two runs lost none:
  `test_one_pair_of_hosts_has_as_much_room_as_all_workers_would_give_it`. That needs `CAP_BPF`: without it, an independent model-run test of a flood at eight workers saw the worst delay double to 0.9 s, and recovery come up to a second later.
  With it, that flood's worst delay for bystanders was 243 ms against 186, and they lost nothing (one run each).
- **Left.** Paths are still chosen by ports, so a flow's fragments can take another path than its whole packets, as with any router that hashes ports.
