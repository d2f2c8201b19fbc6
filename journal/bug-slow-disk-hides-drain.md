# A drained router with a slow disk started undrained

- **Found by** a model-run review of the daemon's threads.
- **It showed** as a drained router that carried traffic from its start until its disk had answered, if that took over a second.
- **Cause.** The drains shared their second with `sequence`, which a router can do without. They were read after it, by a call for each of 257 names, so a disk that took 4 ms for a call was too slow.
- **Fix.** They are read first, by one listing, and get the 5 s that a trial's fallback gets. The router waits before it opens its device, so that it draws no traffic meanwhile.
- **Tests.** `test_a_drained_router_starts_drained_though_its_disk_is_slow` and `…_though_its_sequence_cannot_be_read`.
- **Cost.** A start on a slow disk can take up to 5 s longer.
- **A disk that hangs for longer** at first left the router undrained, in the belief that starting drained would take every such router out of service. That was wrong: a drained router is still the last resort, and serves its own prefixes.
  It now starts with itself and its prefixes drained, until the disk answers or an operator says otherwise. That drain is kept out of its settings, or a reload or an undo meanwhile would make it last.
  Tests: `test_a_drained_router_starts_drained_though_its_disk_hangs` and `test_a_router_whose_disk_hangs_is_the_last_resort_until_the_disk_answers`.
- **Drained ports** still carried the router's own customers, since draining every port would not tell the one from the rest. We had thought that only the disk knows. But each status says whether its port is drained, so the neighbour knows too.
  It now says so while the next session syncs, which is before the link can be advertised, and a router whose disk is silent believes it. A note under `/run` was not built, since a reboot is when disks hang.
  Where the neighbour has restarted too, or the link was down at the drain, nothing but the disk knows. The first test was of that case, and so could never pass. Test: `test_a_router_whose_disk_hangs_keeps_its_own_traffic_off_a_drained_port`.
