# Routers short of CPU collapsed

- **Found by** runs at scale, and shown by independent model-run tests of stress and of the clients' record.
- **It showed** with twelve routers of a ring on one core. They delivered 95,000 packets a second when offered 100,000, and 12,000 to 19,000 when offered 400,000. Sound links were withdrawn,
  loss went on for up to 9 s afterwards, and each router kept up to 69 MiB. A resumed router delivered packets that were 8 s old.
- **Cause.** Packets were admitted as fast as they came and dropped hops later, after the work was spent. Backlogs outgrew a datagram's lifetime, so answers came too late.
  glibc kept the pages of the packets that were given up.
- **Fix.** A worker reads from the kernel's stamps how long its datagrams waited. If that keeps growing it says that it is *behind*, and for the next second its neighbours refuse
  packets that enter the network there while they are over 50 ms ahead of it, and for up to 10 s while they must refuse much. A late worker's socket shrinks to the rate that it serves. What waited 1.5 s in a socket is dropped unread, and counted as `stale`; so is all that a TUN device holds after a pause as long.
  Arrival times are the kernel's, so a wait in a socket is not taken for a full link. A link that is the only way to its neighbour keeps its queue when suspect, which was copied out and in again. The heap is trimmed when an overload ends.
- **Tests.** `LateNeighbor.*`, `BacklogWatch.*`, and `test_a_resumed_router_drops_what_has_waited_for_seconds`.
- **Cost.** A time stamp for each message. Next to an overloaded router, transit goes before the customers' own packets.
- **Left.** Before the grace below, at the onset of a two- to fourfold overload a sound link was still withdrawn in 3 of 6 runs.
  `OverloadAtBothEnds.*` are expected to fail: two ends that get a core every 200 ms, and whose sockets overflow, withdraw their link, and deliver about half of what they could read.

Options, delivered of 400,000 a second, in one run unless more are named:

| | |
| --- | --- |
| 0.6.0, which acknowledges nothing | 103,000 |
| 0.7.0 | 12,000 |
| Links read before customers | 4,000 |
| Shedding once overflows have lasted | 4,000 to 12,000: too late |
| Shedding at any backlog of 40 ms | 83,000 to 88,000, but a stall would then lose packets |
| Shedding for 1 s after the neighbour says that it is behind | 19,000 to 91,000 in five runs |
| The same, without raised priorities | 12,000 to 71,000 in six |
| With sockets that shrink | 28,000 to 77,000 in six, but once 6,000 of 200,000 |
| And shedding that lasts while it is needed (kept) | 38,000 to 73,000 in six |

A failed attempt: shedding at once lost 1,100 packets of the main job when its host was slow for under a second. In the first 700 ms of a complaint, only a backlog of 600 ms is now shed.

A wrong guess: refusing a packet seemed to cost 2 µs. In truth the trial sent transit packets through an inactive PIE, which dropped them.
