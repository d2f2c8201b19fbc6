# The source check, and packets that come back

## The problem

0.6.0 admitted a source only if the router would itself be its egress. On real hosts that dropped three kinds of honest traffic:
a dual-homed customer sending from the /24 that its other router advertises, a customer's packets arriving from an upstream, and ICMP
errors from link addresses (a TCP transfer across a narrow customer link hung).

The same check was half of promise 1: a delivered packet has a far source, so a host could not hand it back with an empty trail.
It was never the whole of it. A customer's packet to an unused address of its own router's prefix has a near source, and entered 127 times.

## What is admitted

| Option | Verdict |
| --- | --- |
| Any prefix of the router's own that holds the source, whoever has a longer one | Chosen. It is RFC 3704's feasible path, and needs only the small table of own prefixes. |
| Loose: any source that some router advertises | One default route anywhere would admit everything everywhere. |
| Ask the host's routing table | The device may be in another namespace, and the access port has no routes. It knows only the first link of a customer's network. |
| An ICMP error is judged by the packet that it quotes | Chosen beside the first. It covers links at any depth. The quote must name the error's destination as its source, and an admitted address as its destination. |

The costs: a router with a default route admits any source, and one with an aggregate admits the parts that others advertise.
A customer can forge the source of an ICMP error, though only about its own addresses, and errors draw no answers.

Beside BGP the kernel has only the best routes, so a customer's backup circuit is refused. We tried to have BIRD write that circuit's route too, at a worse metric, by a pipe and a second kernel protocol.
BIRD 2.0 does not start that one: "Kernel table 102 already registered". In the main table the route would override BGP's choice.

## Keeping a delivered packet out

Only the last row was built; the rest were given up on paper. It has since given way to [a memory of single packets](bug-packets-refused-or-delivered-again.md).

| Option | Why not |
| --- | --- |
| Refuse what this router would itself deliver | Stateless, and stops the hairpin. It fails in the case that matters: the circuit fails, the packet is delivered, the prefix is withdrawn, and the packet comes back for another egress. It also breaks hosts that turn local traffic round in the device, and the access port's local delivery. |
| The same, plus a second's hold after a destination stops being ours | Needs every table of the last second in every worker, since another router's longer prefix moves a destination too. It would also add that second to each failover at a border router. |
| A mark in the packet | No bit is ours in both IP versions. |
| An eBPF filter on the device, by incoming interface | Exact for the host, but needs more privilege, and misses the customer's own router and the access port. |
| Remember each packet's hash | Grows with the packet rate, and a host may cut or join packets. |
| **Remember address pairs, with the highest TTL delivered** | Chosen. |

- Only a delivery that would pass the source check is remembered. An ordinary edge router remembers nothing, touches none of the
  24 MB, and skips the look-up at its ingress.
- A packet that comes back has a TTL no higher than it left with. A fresh one from the same dual-homed source has crossed one hop
  fewer, so it is admitted.
- Packets that enter and leave at one router are remembered by flow. By pair, a ping at TTL 255 would have shut out TCP at 64.
- The table is shared by the workers, since the kernel may give the packet back on another queue.
- A full bucket evicts nothing. What finds no room is remembered by its destination, so overload can refuse too much but never
  forget. A flood of forged sources at one victim then takes one entry.
- Its clock ticks only while the worker runs, so packets that came back during a pause are still known after it.

Still open, and so assumed in the promise: a packet that leaves at one router and is handed in at *another* that admits its
source looks exactly like the upstream's honest traffic, and only its TTL ends that loop. A packet whose source becomes admissible between
its delivery and its return gets in once more.

## Does the test see it?

`test_edge.py` streams numbered packets to a customer of two routers, cuts both circuits four times, and counts deliveries by payload on both
devices. With a default route at the first, the second or both, none is delivered twice. With the memory's answer forced to "no", 1,872 to
1,905 of about 7,600 are.

## Cost

`forward-core`, in ns a packet, on a machine with a load of 60 to 250, so only roughly. Its workload has a new pair in nearly every packet, the memory's worst case.

| | Ingress | Egress |
| --- | --- | --- |
| IMIX, before and after, on the old prefix table (three runs each) | 111-115, 116-123 | 91-95, 107-115 |
| IMIX, on the prefix trie (best of seven) | 214, 177 | 157, 176 |
| 64 bytes, on the trie (best of seven) | 136, 137 | 83, 129 |
| 64 bytes, `--default-routes` | 131 | 341 at best, 589 at worst |

On the trie the strict check had cost a second look-up in the large table, which pays for the new tests. The egress pays for one
more look-up among its own prefixes. With a default route it also pays a cache and TLB miss for each new pair. Batching those
with a prefetch has not been tried.

## ICMP

- **Its source.** The device's own address is a martian to the host. 192.0.0.8 (RFC 7600) fails a reverse path filter, and has no IPv6
  twin. The packet's destination always passes, but shows in traceroute as the wrong hop. The start of the router's lowest prefix
  passes in the documented set-up and names the router, so it is the default, with the destination as the last resort.
- **Its limit** is by kind and by a hash of the sender, so that a scan does not silence path MTU discovery.
- **None for a foreign source.** A packet for an unused address comes back from the host with one, so at first it drew "host unreachable".
  The wire checker then found errors crossing the backbone to the supposed senders of forged packets, which look the same.
- The lab's sinks and tracer, and the wire checker, took errors for test packets, since an error ends in the packet that it quotes.

## Flow hashes

The flow label counts only where there are no ports. Linux labels its own flows at random, so `show flow` could otherwise not answer for them.
