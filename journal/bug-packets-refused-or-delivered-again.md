# Fresh packets were refused, and returned ones delivered again

- **Found by** independent model-run tests of the edge, and by a reading of the journal.
- **It showed** in four ways. One packet with TTL 255 shut out a dual-homed pair for as long as it talked. A traceroute beside a ping between
  two customers of one router drew "host unreachable". 20 packets that were handed back in fragments were delivered 40 times.
  10 packets that entered again at a router with a default route were delivered 160 times.
- **Cause.** The memory held address pairs or flows with their highest TTL, which every delivery renewed. Fragments have no ports. Only
  the ingress asked it.
- **Fix.** It holds single packets, by a print that survives what hosts do: the addresses, the IPv4 identification and the first 240 bytes;
  for TCP data the ports, numbers and options. Later fragments are known by their datagram's identification. The ingress refuses
  a known packet whose TTL is no higher, and the egress one whose TTL is lower, so a sender's exact repeat passes both.
  A full bucket moves on to a table four times the size, so a quiet router touches a few pages.
- **Tests.** `RecentDeliveries.*`, `Edge.*` and `test_returned_packets.py`.
- **Cost.** Every egress now remembers every packet, where the old memory held 500,000 pairs.
  `forward-core`, whose 1.2 million packets
  fill every table in turn, took 896 and 1,215 ns a packet at the egress, against 191 and 116 before; with `--default-routes` 781 and
  1,205, against 403 and 581. The machine was busy: the transit routers varied from 101 to 232 ns.

## A full memory

At first it had 51 MB, and was full at three million packets a second. Forgetting the oldest packet traded promise 1. Falling back on destinations refused fresh packets, and independent
model-run reviews found that its mark came round with the 16-bit ticks, and that clearing the mark raced with setting it.
The fallback is gone: tables are made as they are needed, and the next only when two are full. A worker that is held up can no longer set a table's age back either.
`RecentDeliveries.MillionsFromSeveralWorkersAreAllKnownAndNoFreshPacketIsRefused` holds 4.5 million. The cost is that only the router's peak rate bounds the memory.
In alternating runs, `forward-core`'s egress took 1,024 to 1,242 ns a packet, against 1,252 to 1,485 with the fallback.

An independent model-run review of that change found that 200 packets with one identification and falling TTLs filled one bucket in every table, and so brought the largest into use.
A print now has two entries, and a third TTL renews the lower (`test_one_identification_with_every_ttl_does_not_swell_the_memory`).

## Later fragments

An independent model-run test of the edge found later fragments delivered once more: 20 of 20 in IPv6 behind a firewall, which joins them and cuts them with a new identification, and 10 of 10
in IPv4 that a narrow circuit cut and another router took in. A first fragment that is known now makes its siblings known (`Edge.NoFragmentComesBackThoughItsDatagramWasCutAnew`).
One that overtakes the first still passes. Leaving the identification out of their print was given up on paper, since large pings all end alike (`Edge.AFreshDatagramArrivesThoughItEndsAsADeliveredOneDid`).

## Exact repeats

A model-run test lost 21 of 40 identical IPv6 datagrams whose hop limit fell by one, where 0.7.0 lost none. A packet that leaves by the device is routed by the host, and then by its new ingress,
so it returns at least two lower. A fall of one is now delivered there (`test_a_repeat_arrives_if_its_ttl_fell_by_less_than_a_return_would_cost`).

No rule can be right for a larger fall. Let a packet enter at a with TTL 64 and be delivered at c, and the same bytes enter at a with 60. Either its sender repeated it by a longer way, or c's customer,
which is also a's, sent it back. Every router sees the same in both cases, so naming the ingress does not help, and nor does letting each delivery excuse one refusal.
Letting the first fall pass delivers every looping packet twice. It is dropped, as promise 1 asks.

## Another owner

A packet that is handed in at another router crosses the network again, and an egress other than its first delivers it, once for each owner of the destination.
That router sees what it would see if a multihomed customer had sent the packet by an upstream. These were given up on paper:

| Option | Why not |
| --- | --- |
| A mark in the packet | No bit is ours in both IP versions |
| Tell the other owners of each delivery | The packet can outrun the news, unless every delivery waits for their answers |
| Ask them before delivering | A round trip for each packet of every dual-homed customer, and a dead owner stops the one that stands in for it |
| Send it where its source's owner would | Honest packets miss their nearest owner, and a source in the Internet has several owners |

TCP data that a host cuts at new places also gets in once more, but for its first piece.
