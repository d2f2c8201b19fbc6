# Several workers reorder a flow of which only some datagrams are fragmented

- **Found by** an independent model-run test of the core: 327 of 8,000 datagrams with four workers, and 400 on 0.9.0.
- **Cause.** Fragments are dealt to workers by their addresses, and whole packets by their ports too.
- **Open.** Three cures were given up on paper.
  - Dealing all UDP by addresses would put a whole VXLAN tunnel on one worker. The order would still be lost wherever there are two paths, since those are chosen in the same way.
  - Later fragments could follow their first by a table in the kernel. One sender's fragments would then reach the far host in several workers' batches, too far apart for Linux to join them.
  - Dealing by addresses only for pairs that have lately sent fragments would reorder their other flows at each switch.
- **Test.** `test_a_flow_stays_in_order_though_only_some_of_it_is_fragmented` is expected to fail.
