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

## On 40 routers

[The benchmarks](earlier-benchmarks.md#stock-routers) have the last row. All ran on three cores that other builds and tests were using too, and none was left to reach 100 cuts.

| Run | Cuts, OSPF / IS-IS | Lost away from dead ends | Lost at them | Median cut's lateness away from them, in ms |
| --- | --- | --- | --- | --- |
| Fibre delay | 25 / 24 | 0 / 0 | 105 / 168 | 174 / 57 |
| Delay for OSPF only, beside compilers | 29 / 29 | 325 / 0 | 184 / 125 | 275 / 86 |
| Delay, with real-time priority, at a load average over 200 | 59 / 61 | 921 / 0 | 644 / 715 | 98 / 41 |
| No delay, with real-time priority | 52 / 49 | 0 / 6 | 95 / 65 | 24 / 23 |

The last leaves out one IS-IS cut, during which the run was interrupted; it lost 856 carried packets, and 860 more plain ones than a cut does. The 6 are from one cut, and are not explained.

In the slow cuts that we looked at, the logs show up to 47 false alarms within 300 ms, on tunnels far from the cut. Our reading, not yet tested: a suspect tunnel has all that share any link with it polled,
which on a host with no CPU to spare raises more alarms and more polls. Each false alarm then adds to every router's hesitation (rule L4), and one late box has as many alarms as it has tunnels.
Counting them once for each box is the next thing to try.

That was tried (`experiments/false-alarms/once-for-each-router.patch`), with 24 IS-IS routers, eight of them upgraded, beside six busy loops on two cores. In two runs of 12 cuts the median cut was 72 and 54 ms late with it, and 38 and 296 without; the second pair shared its cores with a compiler.
That shows no gain, so it was left out. The worst packet was 660 ms late, and none was lost away from dead ends.

## A firewall's reload while everything is frozen

`nft flush ruleset` removes the lease's table, and a frozen service has no process left to withdraw its routes. Its customers' packets then went into the device until it woke.

| Option | Why not |
| --- | --- |
| Mark packets while the router lives, and capture only those | Every packet of a sound box would bear a mark, which breaks an operator's rules that compare whole marks. |
| A table with the flag `owner`, which a flush spares | A saved `nft list ruleset` loads today (we tried), and would be refused whole. Before Linux 6.9 the table also goes at a crash, when it is needed. |
| An address with a lifetime, as the routes' source | Linux then removes only routes of the main table. |
| A timer that sends SIGCONT | It wakes no frozen cgroup. |
| **A `tc` program on the device, which returns packets to the host once a time in shared memory has passed** | It needs `CAP_BPF`, so it backs up the table and cannot replace it. |

Only the last was built; the others were ruled out by reasoning. The packet comes back as if the router had delivered it, so it takes the host's own routes, with its TTL one lower.
A filter outlives a killed router on a persistent device, and would turn back every packet of the next program there. So the filter only jumps through a program array, which Linux empties when the process ends.
The host's own captured packets are not saved, since it refuses its own source addresses at the device. Tests: `test_device_lease.py`.
