# A drained router with a slow disk started undrained

- **Found by** a model-run review of the daemon's threads.
- **It showed** as a drained router that carried traffic from its start until its disk had answered, if that took over a second.
- **Cause.** The drains shared their second with `sequence`, which a router can do without. They were read after it, by a call for each of 257 names, so a disk that took 4 ms for a call was too slow.
- **Fix.** They are read first, by one listing, and get the 5 s that a trial's fallback gets. The router waits before it opens its device, so that it draws no traffic meanwhile.
- **Tests.** `test_a_drained_router_starts_drained_though_its_disk_is_slow` and `…_though_its_sequence_cannot_be_read`.
- **Cost.** A start on a slow disk can take up to 5 s longer.
- **Left.** A disk that hangs for longer. To wait for ever, or to start drained, would take every router with a hung disk out of service, though few are drained. Neither was built. `test_a_drained_router_starts_drained_though_its_disk_hangs` is expected to fail.
