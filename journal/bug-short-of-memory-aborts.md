# An overload aborted a router that was short of memory, and an idle one kept its frames

- **Found by** an independent model-run test of the customers' side.
- **It showed** with `RLIMIT_DATA` 30 MiB above idle: an overload ended the ingress with `std::bad_alloc`. Separately, eight workers that had carried voice through two stalls kept 85 MiB where they had begun with 24. They now return to 25.
- **Cause.** Links' queues and the memory of deliveries grew with the load until an allocation failed. Frames that had been read ahead were freed only when a long frame came with no voice about.
- **Fix.** After each 2 MiB that it reads, a worker tries to map as much as it could soon need, plus 8 MiB. While that fails, a link that holds over 128 datagrams takes no more. The memory of deliveries asks likewise before it grows, and a packet that cannot be remembered is dropped.
  Spare frames are freed every second.
- **Given up on paper.** Catching the exception would leave a link's state half changed. A reserve that `new` falls back on would take its room from routers that fit their limit today.
- **Tests.** `tests/e2e/process/test_short_of_memory.py`, where 0.9.0 aborts in both, and `TheMemoryOfFramesThatWereReadAheadIsFreedThoughVoiceGoesOn`.
- **Cost.** Two system calls for each 2 MiB.
- **A listing aborted it too,** as a sweep of limits showed: 150,000 prefixes with 12 MiB to spare. The request's own exception is caught; by reading, freeing half-built JSON then fails to allocate. The router now asks for the room first, and refuses: `test_a_listing_that_has_no_room_is_refused`.
- **Route changes queued without a bound,** by an independent model-run review, if they came faster than they were laid out. Behind two million, only each prefix's last change is now kept: `RoutesThatFlapFasterThanTheyAreLaidOutLeaveABoundedBacklog`.
  Making the kernel's reader wait instead would leave a failed circuit unnoticed meanwhile.
- **Left.** A limit that is too low for the topology still ends the router, and a cgroup's limit is not seen. Prefixes were [mended later](no-room.md).
- **Tried for the prefixes.** With `experiments/edge-cures/skip-prefixes.patch` a router stores no advertisement of prefixes while it has under 8 MiB to spare. It then outlived 500,000 at each of five limits. But at two of them it sent a packet for a missing prefix to a default route's owner, and it would go on so. Ending is the lesser harm.
