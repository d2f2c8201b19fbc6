# Helper threads hung unseen, or aborted the router

- **Found by** an independent model-run review of the daemon.
- **Hangs.** The watchdog covered only the control thread and the workers. The planner and the threads for the host, its tables and the IGP now mark each step, and the watchdog is not fed while one has lasted three timeouts.
  That is long, since they wait for the kernel while the router forwards. The threads for the disk and the log stay out, since a router outlives a dead disk. `test_the_watchdog_is_fed_only_while_the_router_works[host]` fails without the fix.
- **Out of memory,** any thread but control's aborted. The router now says so and exits with 1; other exceptions still abort, for the core dump. It sends no goodbye. See `LoggingDeathTest`.
- **Trimming the heap** locks every thread's arena in turn, so a worker no longer does it while it is short of CPU. That has no test. A long answer to a command still trims at once.
- **Not changed.** Workers still share a link's mutex, so one that loses its core while it holds that delays the others.
