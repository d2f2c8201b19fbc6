# Joined TCP with no sum begun was dropped, and two routers could share a device

- **Found by** an independent model-run reading of the edge, as leads.
- **Joined TCP.** A packet that a network card has joined and checked reaches the device without `NEEDS_CSUM`, and so without the place of its TCP header.
  It counted as `tun_malformed`. The header is now found by parsing. No card at hand does this, so only
  `Tun.AJoinedPacketWhoseChecksumIsNotLeftToTheDeviceIsCutToo` shows it.
- **A shared device.** Linux lets a second program attach to a `multi_queue` device, and deals it a share of the flows. A router now refuses a
  device with open queues, as Linux does for one of a single queue. `test_a_second_router_cannot_share_a_device_with_several_queues` shows it.
- **Cost.** Two routers that start at the same moment can still both get in.
