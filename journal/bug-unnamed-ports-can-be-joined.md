# A stranger can join two ports that name no neighbour

- **Found by** a model-run review of sessions.
- **It shows** when someone holds the addresses of two absent routers, and passes datagrams between their neighbours.
- **Cause.** Without `neighbor_id`, an address is all that a port knows of its neighbour, and no tag covers addresses.
- **Tried, and undone.** With `experiments/edge-cures/met-neighbors.patch`, two ports that have both met only other routers at those addresses refuse each other. That stopped the stranger in its test, and kept relays and replaced routers working.
  But an independent model-run reading found honest links that it keeps down for good: cables that are swapped where every wire has the same addresses, and pairs behind floating addresses. That is worse than the bug.
- **Fix.** A port that names nobody states the address that it sends its hello to, and another such port refuses a hello that reached a different one. It keeps no state, so swapped cables and floating addresses work.
- **Cost.** A link through a relay or a static NAT needs `neighbor_id` at one end. The log and `show neighbors` say so. Requiring that setting everywhere would have refused stored files that were never at risk.
- **Tests.** `Keys.LetNoStrangerJoinPortsThatNameNoNeighbor`, and `test_relays.py` for both versions of IP.

No fix can keep such links unnamed. Take two routers whose operator put a relay at the two addresses, and two whose absent neighbours' addresses a stranger holds. Their files, state and every datagram can be the same, so the link comes up in both or in neither.

By the same argument two cases are left to `neighbor_id`. Where several wires have the same pair of addresses, a stranger between two of them looks like a swapped cable.
And a neighbour at a loopback address is a program on the router's own host, such as a tunnel's end or a test's wire, which no other host can pose as. A router of 0.10.0 states no address and checks none.
