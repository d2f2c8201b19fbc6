# A router with a default route admits forged sources

- **Found by** a reading of the journal, and shown by an independent model-run test: 100 of 100 packets with another router's customer's source entered.
- **Cause.** Any prefix of the router's own admits a source, and a default route holds them all.
- **Not fixed, since the router cannot know.** A customer of router a that also has another provider sends from a's prefix, and those packets
  arrive from the upstream at the border. They are the same bytes, by the same device or port, as forged ones. The destination is no help:
  the customer may be writing to a neighbour in that same prefix. 0.6.0 refused both, which lost honest traffic
  ([source-check](source-check.md)), and `test_feasible_and_extra_sources_are_admitted_and_no_others` holds the router to admitting it.
- **The same goes for** a part of an aggregate that another router advertises, and the source of an ICMP error about an admitted address.
- **What can be known is refused:** a source outside all of the router's prefixes, a local or group address, and a packet that it has just delivered.
  Only the host sees which circuit a packet came by, so `rp_filter` or a filter on that circuit must do the rest.
- **Test.** `test_a_router_with_a_default_route_refuses_a_forged_source` is expected to fail.
