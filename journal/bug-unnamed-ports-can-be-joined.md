# A stranger can join two ports that name no neighbour

- **Found by** a model-run review of sessions.
- **It shows** when someone holds the addresses of two absent routers, and passes datagrams between their neighbours.
- **Cause.** Without `neighbor_id`, an address is all that a port knows of its neighbour, and no tag covers addresses.
- **Tried, and undone.** With `experiments/edge-cures/met-neighbors.patch`, two ports that have both met only other routers at those addresses refuse each other. That stopped the stranger in its test, and kept relays and replaced routers working.
  But an independent model-run reading found honest links that it keeps down for good: cables that are swapped where every wire has the same addresses, and pairs behind floating addresses. That is worse than the bug.
- **Not fixed.** A hello could state the address that it was sent to, for the receiver to compare with its own. But a relay or a static NAT sends exactly the bytes that the stranger does, and links through those work today without `neighbor_id`. Requiring that setting would refuse every file of 0.8.0. Either cuts working links at an upgrade. `config generate` writes it.
- **Test.** `Keys.StillLetAStrangerJoinPortsThatNameNoNeighbor`, which is expected to fail.

No fix can keep relayed links. Take two routers whose operator put a relay at the two addresses, and two whose absent neighbours' addresses a stranger holds. Their files, state and every datagram can be the same, so the link comes up in both or in neither.
