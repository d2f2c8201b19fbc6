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
- **Cost.** Every egress now remembers every packet, in up to 51 MB. It is full at about three million packets a second, where the old one held 500,000 pairs.
  `forward-core`, whose 1.2 million packets
  fill every table in turn, took 896 and 1,215 ns a packet at the egress, against 191 and 116 before; with `--default-routes` 781 and
  1,205, against 403 and 581. The machine was busy: the transit routers varied from 101 to 232 ns.
- **Failed attempt.** At first a full memory forgot its oldest packet. A review saw that this traded promise 1, so it again falls back on destinations.
- **What is left.** A packet that is handed in at another router crosses the network again, and an egress other than its first delivers it.
  That router has never seen it, and it is the same, byte for byte, as a packet that a multihomed customer sent by an upstream. Only a mark
  in the packet, or news of every delivery at every border, could tell them apart. Likewise a sender's exact repeat that takes a longer
  way within the second is taken for a returned packet: a later model-run test lost 21 of 40 identical IPv6 datagrams whose hop limit fell by one,
  where 0.7.0 lost none. That is kept, since the other choice delivers a looping packet again and again. TCP data that a host cuts at new places gets in once more, but for its first piece.

An independent model-run review found that an overflow of the memory seemed recent again whenever its 16-bit ticks came round, every 109 minutes. Its mark is now cleared
(`RecentDeliveries.AFloodIsNotRememberedAnewWhenTheTicksComeRound`). While the memory is full, a packet that enters again at another router can be delivered again.
