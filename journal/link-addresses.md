# Each link on its own wire, and never over the network itself

## The problem

In 0.6.0 a router had one address, and the kernel's routes chose the wire. Runs in network namespaces showed three faults.

- `config generate` gave two parallel links the same pair of addresses. The paths were disjoint in the graph, and one
  wire carried 7,049 packets against the other's 7.
- With two link-local neighbours, datagrams had no scope, so the kernel looked for both on one interface.
- Routers listened inside their own prefixes, and the host routed 10/8 into the TUN device. When an interface went, its
  host route went too, and the link's datagrams entered the network as a customer's. The dead link came up over itself:
  127,000 admissions for 1,000 packets when it was found, and 70,164 with 1.8% lost in a later run on a busy host.

## Choosing the wire

| Option | Outcome |
| --- | --- |
| A socket per port, bound to its device | Not built. Strict for both IP versions, but it multiplies sockets by ports and workers, splits the batches of the control thread, and every one of them receives too. |
| `IP_PKTINFO` / `IPV6_PKTINFO` on each send | Chosen. No new socket and no privilege. A port with neither setting sends exactly as before. |
| Policy routing by mark | Not built. It needs rules on every host, so it is no default. |

`Outlet` holds a port's source address and interface index, and `Destination` adds the neighbour. The shell resolves names to
indexes, and a new index starts a new session, as a new neighbour address does. A missing interface keeps its last index, so that
nothing leaves by another.

Two things about Linux shaped this.

- `IP_PKTINFO` with a zero address replaces the address that the socket is bound to, so the socket passes its own.
- For IPv6 with a source address, the interface is only a preference unless the neighbour is link-local. With routes at metrics
  10 and 11 over two interfaces, 100 of 100 datagrams that asked for the second left by the first. So `config check` accepts
  distinct interfaces as distinct wires for IPv4 and link-local addresses only, and otherwise wants distinct addresses.

A per-link address needs a wildcard `listen`, or nothing would receive on it. `config generate` widens `listen` by itself and keeps
the former address as `local_address` of the remaining links, so a network can move a few links at a time and the other
neighbours' files do not change.

Shared wires are an error in `config check`, but only a warning in `config generate`, and the daemon still loads such a file: old
inventories and configurations must keep working. Links on loopback and emulated ones have no wire, and are not judged.

## Keeping links out of the TUN device

| Option | Outcome |
| --- | --- |
| Require `interface` | Covers the router's own datagrams only, and not by default. |
| Look up the route to each neighbour after each change | Races with the datagrams in flight, and misses those that another host forwards. |
| Refuse whatever looks like a Plantain datagram | Breaks a customer who runs Plantain. |
| Refuse hellos that verify under the network's key | Misses a link that is up already, since session keys are known only to its ends. |
| Refuse UDP from or to the link ports of this router and its neighbours, both ways through the device | Chosen; only this one was built. |

The same run then admits 1,000 packets for 1,000 and loses none. The cost for each packet was not measured: it is a look at the
protocol and, for UDP, a comparison of both ports with a range, next to a system call for each read.

The check on delivery covers a datagram that entered far from both ends of its link: the receiving router does not hand it to its own
host, so the link hears nothing and goes down. Until it does, that datagram can go round. What is left is a link whose datagrams both
enter and leave at routers that are neither its ends nor their neighbours. Closing that needs every router's addresses to be flooded,
or a tag of the network in each datagram's header.

Only a first fragment has ports. Later ones are admitted, but each round takes the first fragment off, so they die out.

## Maps

REPETITA's delays are microseconds, but its Rocketfuel files hold milliseconds and no coordinates. The old rule, milliseconds if
nothing exceeds 100, read a 9 km link of 45 microseconds as 45 ms. Fibre takes about 500 microseconds a degree, so where there are
coordinates the two readings differ by 1,000 and even a rough distance decides.
