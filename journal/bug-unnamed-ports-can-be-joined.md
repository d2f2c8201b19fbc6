# A stranger can join two ports that name no neighbour

- **Found by** a model-run review of sessions.
- **It shows** when someone holds the addresses of two absent routers, and passes datagrams between their neighbours.
- **Cause.** Without `neighbor_id`, an address is all that a port knows of its neighbour, and no tag covers addresses.
- **Fix, for ports that have met their neighbours.** A hello says if its port has met only other routers at that address, and a port of which the same is true refuses it. A router that replaces another has started or been edited since, so it says no such thing, and relays go on working.
  Setting `neighbor_id` at either end overrides it. Test: `Keys.AStrangerCannotJoinPortsThatHaveMetTheirNeighbors`.
- **Not fixed where either has met nobody since its start.** A hello could state the address that it was sent to, for the receiver to compare with its own. But a relay or a static NAT sends exactly the bytes that the stranger does, and links through those work today without `neighbor_id`. Requiring that setting would refuse every file of 0.8.0. Either cuts working links at an upgrade. `config generate` writes it.
- **Test.** `Keys.StillLetAStrangerJoinPortsThatNameNoNeighbor`, which is expected to fail.

No fix can keep relayed links. Take two routers whose operator put a relay at the two addresses, and two whose absent neighbours' addresses a stranger holds. Their files, state and every datagram can be the same, so the link comes up in both or in neither.
