# A link ran through the network itself, and stayed up

- **Found by** an independent model-run test of the edge, and by a reading of the journal.
- **It showed** when the wire under a VXLAN link was shut and its outer route fell back on the TUN device: 184 to 752 of 4,000 packets
  lost, and 90,000 to 126,000 admitted.
- **Cause.** The guard knows a link's datagrams by their outer ports, which a tunnel hides.
- **Fix.** Five times a second the router asks the kernel by which interface each link leaves and, if that is a VXLAN, where its remote
  address is routed. If into the device, the port has no carrier. The same run loses none and admits 4,000.
- **Test.** `test_a_tunnelled_link_is_down_while_its_tunnel_would_enter_the_network`.
- **Cost.** Two or three netlink requests for each port, five times a second, on a router with a device.
- **Through strangers.** A router that is neither an end of a link nor a neighbour of one does not know its addresses. It now refuses a reachable router's hellos that verify under
  the network's keys, so no link comes up that way once the network knows either end (`test_a_link_does_not_come_up_through_the_devices_of_other_routers`). The cost is that a second network
  with the same keys and ids can no longer be carried. The key alone would not do: the customer in `test_a_customers_own_plantain_runs_over_the_network` shares it.

An independent model-run test of this fix found that it took down a working tunnel which a rule routed by its port. The route is now asked for with protocol and port, and no tunnel is judged on a
host that has a rule for firewall marks (`test_a_tunnel_that_a_rule_routes_stays_up`).

## Other tunnels, marks, and links that are up

That left three cases, each shown on real routers: any tunnel but VXLAN, any tunnel on a host with a rule for marks, and a session that is up when its way
falls back on strangers' devices. The first two came of predicting the host's routing. The guard now also goes by what reaches the device.

- **Tunnels.** It looks inside those that do not encrypt, up to four deep. There it goes by session numbers and signed hellos, never by addresses, which may be a customer's
  private ones. Searching every offset would find more kinds, but would refuse sFlow and ERSPAN too. The question to the kernel stays, as it does not need to read a VXLAN that IPsec wraps.
  An independent model-run test of the edge also found that this question misses a VXLAN in a bridge, or with its remote in the forwarding database. Both now go down, and lose none of 4,000 packets.
- **Strangers.** Every beat already tells its sender's database digest, 64 bits that only this network has. A router keeps its last 128 digests, and
  refuses a session from the first beat that shows one. Nothing on the wire changes, so links between 0.7.0's routers are known too.

  | Given up on paper | Why |
  | --- | --- |
  | Drop a link's datagrams only where they pass its own ends | It recovers once it is costed out, and flaps |
  | A keyed mark in the session number | Takes bits from the nonce |
  | Flood every link's addresses or sessions | Needs a new part in advertisements |
  | Send hellos on links that are up | The neighbour counts each as refused |

  The case that found it lost 4 of 2,000 packets before, with 102,191 admitted at the stranger. It now loses and admits none, in three runs, and in three more while two routers add prefixes every few ms.
- **Tests.** `test_links_through_the_network.py`, `UnderlayGuardTest.*` and `GuardWithASession.*`. The kernel at hand has only VXLAN, so a program plays GRE and IPIP, and Geneve is tested on made-up packets alone.
- **Cost.** A mirror of a link in plain GRE or VXLAN is the same bytes as a tunnel, and is refused.
- **What was left,** until [traffic was captured by rule](capture-by-rule.md). Tunnels that encrypt, or of another form, such as L2TP (`test_a_link_in_an_encrypted_tunnel_does_not_carry_on_through_the_network`). An encrypted packet is like any customer's,
  and only the tunnel's own program knows its remote address. WireGuard would tell, but the kernel at hand has none to test with.
