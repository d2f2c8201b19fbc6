# Failures among stock routers

## Falling through to the IGP

Deploying a box must not lose what the IGP could deliver. With fixed capture routes, the prototype dropped everything while the egress was dead or the ingress frozen.

A dead egress is simple: the host gets routes only for prefixes that can be reached. Waiting for the links to be withdrawn would take 800 ms of the second allowed, so a route goes as soon as only suspect links are left.

A frozen ingress cannot remove anything. The kernel has to do it.

| Option | Why not |
| --- | --- |
| A second process that watches | Whatever freezes a service or a process group freezes it too. |
| A timer that sends SIGKILL | It turns a pause into a crash. |
| Routes or addresses with lifetimes | IPv4 routes have none, and addresses count in whole seconds. |
| An nftables element that expires, renewed by netlink | Each renewal is a new generation of the firewall, which every other reader of it must then read again. |
| **The same, renewed by a datagram to the router's own port** | One lookup for each packet that the host receives or sends. |

Only the last was built. Renewing is one send that never waits, so the control thread does it itself, and only if the workers are on time.

A graceful stop at first lost packets at its very end, 668 ms in: the host still routed into the device as it closed. A stopping router now removes its routes first.

## Cuts

24 drawn routers, six upgraded, no fibre delay; the same eight cuts, with 500 packets a second each way.

| | Packets lost | Cuts with a packet over 300 ms late | The other cuts' worst |
| --- | --- | --- | --- |
| As between `plantaind` routers | 12 | 6 | 15 ms |
| **With `fast_reroute`** | 6 | 2 | 38 ms |

A pair's flows wait 300 ms for a possible false alarm, to keep the fourth promise, and a blocked packet may take only a default route, to keep the second. Neither is exact across stock routers anyway, so `[igp]` turns `fast_reroute` on.

What remains is on rings. A box in the middle of a path loses its tunnels onward, and its others lead back to the ingress. Its packets can only be dropped, or wait for the mend.
Sending them back would save them, and would be a packet that visits a router twice. We kept the first promise. The benchmark counts such cuts as `dead_ends`, and leaves their losses in its total.
