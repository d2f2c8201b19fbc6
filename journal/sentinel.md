# Who removes a dead or frozen router's routes

A persistent device keeps its routes. FRR uses them without a carrier, and a frozen router's device keeps even that. Among stock routers a lease in nftables covers a freeze, but a firewall's reload removes it.

| Option | Verdict |
| --- | --- |
| BFD between borders | Built, and [undone](bug-bfd-flaps-under-overload.md) |
| `ExecStopPost` | Only under systemd, and nothing for a freeze |
| A device that ends with the process | Its addresses would go too |
| Routes with a lifetime | IPv4 has none |
| An address with a lifetime, whose end takes the routes | The operator's own address would have to be the one |
| A timer that kills the frozen process | A pause would become a crash |
| A second process | Chosen |

The others were given up on paper. The router runs its own program again as `plantain-watch`, so that holds no keys. A thread of its own sends the signs of life: a router whose control thread is merely late still forwards, and must keep its routes.
After a crash the process stops as soon as the device has a carrier again, since the routes are then a successor's.

**Tests.** `test_sentinel.py`, and `test_a_firewalls_reload_leaves_a_frozen_boxs_traffic_with_the_igp`, which was an expected failure.

**Cost.** 1 MB of memory, 6.4 MB with the shared libraries. BGP now sees every crash, also one that is followed by a restart at once.

**Left.** Freezing a whole control group stops both processes. [A border has a backstop for that](bug-frozen-service-draws-traffic.md).
