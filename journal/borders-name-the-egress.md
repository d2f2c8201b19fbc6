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
The hold time replaces only the nftables backstop. With 4 s, one stall of 2 s in two made BIRD drop a peer's routes, probably since TCP's next try came too late. It is 6 s.

## Results

`bench/bgp/run`, on four cores of a busy host. 0.10.0's figures are from earlier runs.

| | 0.10.0 | Now |
| --- | --- | --- |
| Route changes at a restart, crash or stall, of 200,000 | up to 364,000 | 0, with BIRD and FRR |
| Memory beside 1.45 million routes | 268 MiB | 16.4 MiB |
| Until a restarted border serves them | 4 to 243 s | 0.57 s, under 5,000 changes a second, in one run |
| Packets lost at a cut exit, of 1,000 a second | 0 to 3 | 0 to 2; with daemons and 200,000 routes, 8 and 2 |
| The same, if the exit's own interfaces are shut down | not measured | 24 and 28: the far ends heard of the carrier after they had noticed the silence |
| The exit stalls | 0.8 to 1 s | 22 to 58 packets |

## What it costs

- A customer's backup circuit takes over 1.5 s later, since its first router may only be restarting.
- A border whose router and watcher are both frozen draws traffic for up to 6 s, where the backstop took under 3. If both are killed it is 6 s too, and was 180 without systemd.
- The router cannot check BGP's customers' sources, so a border must say `source_check = "off"`.
- A link whose far end only a shorter route reaches needs that route in the table `default`. The router used to copy hidden routes for it.
- An IPv4 route that lists the host's own next hop before one by the device loses the device's share of what leaves there. `suppress_ifgroup` looks only at the first.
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
| The unit flushed another program's routes | The hold time makes that needless. |
| A host's IPv6 route was taken for the default one whose object it shares | The router's own table throws it too. |

**Left.** Without `[capture]`, a route of the operator's into the device can still take a link's encrypting tunnel: nothing tells its packets from a customer's.
