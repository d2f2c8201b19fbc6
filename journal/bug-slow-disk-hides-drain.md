# A drained router with a slow disk started undrained

- **Found by** a model-run review of the daemon's threads.
- **It showed** as a drained router that carried traffic from its start until its disk had answered, if that took over a second.
- **Cause.** The drains shared their second with `sequence`, which a router can do without. They were read after it, by a call for each of 257 names, so a disk that took 4 ms for a call was too slow.
- **Fix.** They are read first, by one listing, and get the 5 s that a trial's fallback gets. The router waits before it opens its device, so that it draws no traffic meanwhile.
- **Tests.** `test_a_drained_router_starts_drained_though_its_disk_is_slow` and `…_though_its_sequence_cannot_be_read`.
- **Cost.** A start on a slow disk can take up to 5 s longer.
- **A disk that hangs for longer** at first left the router undrained, in the belief that starting drained would take every such router out of service. That was wrong: a drained router is still the last resort, and serves its own prefixes.
  It now starts with itself and its prefixes drained, until the disk answers or an operator says otherwise. That drain is kept out of its settings, or a reload or an undo meanwhile would make it last.
  Draining every port as well would not tell the drained one from the rest, so its own customers can still use that. Tests: `test_a_drained_router_starts_drained_though_its_disk_hangs` and `test_a_router_whose_disk_hangs_is_the_last_resort_until_the_disk_answers`.
