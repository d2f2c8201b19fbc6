# ICMP errors vanished, or left by the wrong side

- **Found by** independent model-run tests of the edge and of a carrier's set-up.
- **It showed** as 0 of 3 errors at the customer while `icmp_sent` rose, if the host had the source address itself, or `rp_filter` met a LAN
  or a black hole for it. With a device and a port, errors for an extra source went to the port's peer.
- **Cause.** The router assumed that the host takes its prefix's first address from the device. Errors left by destination, like any packet.
- **Fix.** Five times a second it asks the kernel whether it would accept that source on the device. If not, errors come from the packet's
  destination, and the log says so. An error leaves by the way that is being read.
- **Tests.** `test_errors_come_from_an_address_that_the_host_accepts` and `test_an_error_goes_back_the_way_that_its_packet_came`.
- **Cost.** On such a host traceroute shows the destination at the router's hop. A device in another namespace cannot be asked about.
- **Given up on paper.** Setting `accept_local` would let any packet from the network claim the host's address, and does not help with `rp_filter`.
