# A link ran through the network itself, and stayed up

- **Found by** an independent model-run test of the edge, and by a reading of the journal.
- **It showed** when the wire under a VXLAN link was shut and its outer route fell back on the TUN device: 184 to 752 of 4,000 packets
  lost, and 90,000 to 126,000 admitted.
- **Cause.** The guard knows a link's datagrams by their outer ports, which a tunnel hides.
- **Fix.** Five times a second the router asks the kernel by which interface each link leaves and, if that is a VXLAN, where its remote
  address is routed. If into the device, the port has no carrier. The same run loses none and admits 4,000.
- **Test.** `test_a_tunnelled_link_is_down_while_its_tunnel_would_enter_the_network`.
- **Cost.** Two or three netlink requests for each port, five times a second, on a router with a device.
- **Given up on paper.** Looking inside tunnels for a link's datagrams would also refuse a customer's mirror of them, and miss encrypted ones.
- **Through strangers.** A router that is neither an end of a link nor a neighbour of one does not know its addresses. It now refuses a reachable router's hellos that verify under
  the network's keys, so no link comes up that way once the network knows either end (`test_a_link_does_not_come_up_through_the_devices_of_other_routers`). The cost is that a second network
  with the same keys and ids can no longer be carried. The key alone would not do: the customer in `test_a_customers_own_plantain_runs_over_the_network` shares it.
- **What is left.** Other kinds of tunnel: the kernel at hand had no GRE, IPIP or Geneve to test with. And a session that is up when its way falls back on
  strangers' devices (`test_a_link_that_is_up_does_not_carry_on_through_the_devices_of_other_routers`), since only its ends have its keys.
  Dropping its datagrams when they pass its own ends would make it flap, as it recovers once it is costed out. A keyed mark in the session number would
  take bits from the nonce. Flooding every link's addresses would do it, and needs a new part in advertisements. None of these was built.

An independent model-run test of this fix found that it took down a working tunnel which a rule routed by its port. The route is now asked for with protocol and port, and no tunnel is judged on a
host that has a rule for firewall marks (`test_a_tunnel_that_a_rule_routes_stays_up`).
