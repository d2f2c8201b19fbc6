# A stranger's hellos took links down

**Found by.** An independent model-run stress test.

**How it showed.** Forged hellos of 60 KB, 20,000 a second at each of two ports, took both links down and lost two thirds of transit.

**Cause.** The tag was checked before the sender, whatever the size, and the junk shared the neighbours' socket.

**Fix.** A hello over 1,280 bytes, or from the wrong address, is refused before it is hashed. The control and beat ports have two sockets
each, and the kernel picks by source address. The strangers' are read for 64 datagrams every 10 ms, so they are still counted and logged.

**Test.** `LinkSocketsTest.AStrangerWhoOverflowsItsQueueCostsANeighborNothing`. The script that found it now loses nothing.

**Cost.** Two more sockets. Past 6,400 a second at a port, strangers' datagrams count as overflows. One who forges a neighbour's address
still shares its socket.

**Tried, and left.** Whoever holds the addresses of two routers can still join their neighbours, by passing hellos between them. That looks
exactly like a relay or a translator of addresses on a proper link, and no configuration names the router at the far end, so no rule can
tell the two apart. Signing the addresses would break every such link. `test_link_state_known_issues.py` shows it.

| Tried on paper | Why it fails |
| --- | --- |
| Any rule on today's configurations | The test's two files, and every datagram that the routers see, are those of a proper link through a relay, which other tests require to work. |
| Remembering a port's last neighbour | A router that is replaced, or a cable that is moved, looks the same, and rule S5 allows both. A first start has nothing to remember. |
| A key for each link | A router signs everything with its first key. |
| Naming the neighbour in the port's settings | It would work, but is a new setting: no existing file has it, and 0.7.0 refuses files that do. |

The stranger gains what a tap on a link gives: it can read, delay or drop what is routed there, and can forge nothing.
