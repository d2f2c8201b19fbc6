# Linux names a border's exits

**Problem.** A border kept a copy of BGP's table, because a TUN device drops the gateway that Linux chose. The copy took 268 MiB and 4 to 243 s to read. Eight private tables and up to nine rules a circuit imitated one longest match.
Ten known issues and eleven more finds came from those two, and every restart made BGP rewrite its table: up to 364,000 changes for 200,000 routes.

## Naming the egress

From a prototype on 0.10.0, on two cores, with FRR 8.4.4 and BIRD 2.0.12:

| Option | Stock daemons | Extra bytes | TCP, Gbit/s |
| --- | --- | --- | --- |
| TUN | Need the copy | 0 | 4.9 to 5.4 |
| **TAP, with a neighbour entry for each router** | Work | 0 | 5.4 to 6.4 |
| VXLAN over TUN, likewise | Work | 50 | 2.1 to 2.6 |
| `encap ip` on the loopback's route | FRR drops it, and BIRD resolves nothing | | |

Only a router with `install_table` gets a TAP, so other hosts change nothing. Single addresses used to be their own gateways. Linux before 7.0 refuses such an IPv6 one when the main table covers it, so every gateway now names a router.

## One table

| Option | Verdict |
| --- | --- |
| BGP in its own table, with the flooded prefixes beside it | No host would change its BGP set-up. But the main table must still be tried first, which keeps the black holes' bypass and the cached-route fault of `suppress_prefixlength`. Not built. |
| The links in a network namespace of their own | Moves the backbone's interfaces away from the host. Not built. |
| **The main table, and rules that keep what is not captured off the device** | Chosen. `[capture]` keeps its meaning. |

The prototype kept only marked datagrams off the device, so a link's tunnel could fall in. The last rules now take every packet that is not captured. They end in a `goto` past the main table's rule, and not in `unreachable`, so the table `default` can hold the host's own default route.
At first captured packets with no route fell to that table too. They would have left by a management port, and a `throw` route lost its meaning, so they now go to the flooded prefixes.

## The backup

BGP moves 200,000 routes in 1.2 to 4.1 s. Without a backup the prototype lost 0.8 to 2.5 s at a cut, so borders flood default routes, from `advertise_table`. That table also delivers what the main one would send back, so one route says both things.

The prototype sent any suspect router's packets to the default route, which gives a stalled edge's customers to an upstream. 0.10.0 went to the other extreme: commit 7cff0024 stopped a stalled exit from yielding to a shorter route, and a stall then lost 0.8 to 1 s.
Now a router that may return yields only where it shares the flooded prefix, default routes included. That gives the eased check back (`NamedEgress.AnExitThatStallsLeavesItsPacketsToTheOthersDefaultRoutes`), and spares the edge.

## Steady routes

This, and not the TAP, ends the rewriting: 0.10.0 with static loopback routes changed none either. A route goes 1.5 s after its owner, a metric changes after 2.5 s, and a new life adopts the old routes.
One delay for all was chosen over a longer one for exits, which would have kept their customers waiting too.

An iBGP hold time of 3 s was meant to replace the watcher. It withdrew a crashed border after 2.6 to 3.4 s, where a test asks for 3, and it cannot outlast 2.5 s of loss, as another asks. So the watcher stays, and waits 1.5 s for a successor.
A hold time of 6 s then replaced the nftables backstop, which doubled the time for which a frozen or killed service drew traffic. (With 4 s, one stall of 2 s in two made BIRD drop a peer's routes.) So the backstop is back, with the usual hold time.
Its 1.8 s would end the sessions in a stall of 2 s. By TCP's retry times, a timeout long enough for that would miss 3 s one time in ten. So the watcher holds the backstop off while it lives.
The test of 3 s then failed once in 18 runs. `ss` showed TCP doubling its waits: Linux keeps them linear only after the first slow start, which BBR, the test kernel's default, does not leave on an idle session. A backstop of 1.3 s would cover that, but would end the sessions in shorter pauses of the host, so it was not taken.

The 1.5 s first counted from when the owner was given up. An independent trial then lost 2.3 to 2.5 s when a dual-homed customer's edge crashed, which is past the promise. They now count from when its links are suspect beyond doubt, and the same trial lost 1.85 to 1.97 s.
Other routers so sit out a stall of 1.8 s, and the stalled one 2.3 s. A longer stall cannot be told from a crash.

A stop that was no restart lost 1.5 to 1.7 s in that trial, against at most 0.15 on 0.10.0. systemd can send the two different signals, so `SIGINT` now means a stop. The border withdraws its single addresses as it drains, which needs nothing new on the wire, and fences the others' at once. Three stops of the edge then lost 5 to 15 ms beside BIRD, and 65 to 70 beside FRR.
An edge whose links lost their carriers four times, for 1.2 s each, cost its dual-homed customer 3.1 to 4.9 s. A stall shows as silence first, and a restart is announced, so an owner that is cut off with neither now loses its route after 0.3 s. The same flaps then cost 1.1 to 1.8 s, where 0.10.0 lost under 0.1.

## What the copy had also done

| Need | Options | Chosen |
| --- | --- | --- |
| A route that shares its flows between the device and an own exit. A rule judges an IPv4 one by its first next hop, so a share was dropped, or all went by `advertise_table`. | Sending handed-back packets on by `advertise_table` is the wrong exit. A `tc` program that retries the hash passes the firewall by. Copies with a `throw` for each longer route need the whole table. | Only such routes' own next hops are copied. Two rules for each of their lengths put the copies in their place in the longest match. |
| The default source check. Borders had to turn it off. | An nftables `fib` rule cannot add the router's prefixes, and fails open at a firewall's reload. Admitting only `extra_sources` would shut out a converted border's customers. | A worker asks Linux, and remembers the route's prefix for a second. It is stricter than before only where a longer route by the device hides the own one. |

The same trial found that a default route added by hand to `advertise_table` went for good with its interface, and the next cut of the other exit lost 1.5 s. The BGP daemon now keeps it.

## Results

`bench/bgp/run`, on four cores of a busy host. 0.10.0's figures are from earlier runs.

| | 0.10.0 | Now |
| --- | --- | --- |
| Route changes at a restart, crash or stall, of 200,000 | up to 364,000 | 0, with BIRD and FRR |
| Memory beside 1.45 million routes | 268 MiB | 16.5 MiB |
| Until a restarted border serves them | 4 to 243 s | 0.57 and 0.05 s, under 5,000 changes a second |
| Packets lost at a cut exit, of 1,000 a second | 0 to 3 | 0 to 6; with 200,000 routes, 8 and 18 beside BIRD, 2 and 5 beside FRR |
| The same, if the exit's own interfaces are shut down; ten cuts, side by side | 1 to 5, and four of 50 to 86 | 0 to 6. In other runs 0 to 1, and four of 24 to 28 |
| The exit stalls | 0.8 to 1 s | 22 to 74 packets |

The cuts that lose 24 are Linux's. It reports a lost carrier at most once a second for the whole kernel, unless the interface rests on one with another index, and all the tests' namespaces share that timer. The far end heard 110 to 180 ms late, so the cut was a silent one. With other indexes, ten cuts lost 0 to 6.
A real host is late only for a second link within a second. Asking for each carrier every few milliseconds takes the kernel's lock for routes, and was not built.

Before the keeper was merged, an exit's restart lost 1 or 2 of 600 fragmented pings, in two runs. Since then 18 restarts have lost none of 64,800 fragmented datagrams, and the cause was not found. A test now counts the fragments.

## What it costs

- BGP hears of a crash after 1.9 to 2 s, since the router may only be restarting. 0.10.0 took 0.9 to 1.2 s. So [backup circuits are flooded too](backup-circuits.md).
- A link whose far end only a shorter route reaches needs that route in the table `default`. The router used to copy hidden routes for it.
- A dead exit's packets follow the flooded prefixes, and no longer the next route in BGP's table. BIRD and FRR write only their best, so that was nearly always a default route too.

## The host's own routing

| Find | Fix |
| --- | --- |
| FRR holds the metric 20 | A route takes the next free metric. |
| FRR reads a metric's top byte as a distance | Metrics stay under 2^24. |
| A host's first VRF moves the rule for `local` behind the router's | The router's rules move behind any newer one of their priority. The tunnels' table throws 127.0.0.0/8, for the lease. |
| Copies of routes lost their MTU; rules of priority 1 reversed the operator's | The copies and those rules are gone. |
| The host's errors about other traffic were swallowed | No rule can tell them apart, so the router hands them back. |
| An address in a VRF shut out a customer | The host's addresses come from the table `local`. |
| Circuits that cannot match | Patterns and labels are refused. The log names a missing circuit, or one with a master. |
| The unit flushed another program's routes | The backstop makes that needless. |
| A host's IPv6 route was taken for the default one whose object it shares | The router's own table throws it too. |

The tests of VRFs, bonds, shared routes and the source check passed on Debian 12's Linux 6.1, under qemu.
