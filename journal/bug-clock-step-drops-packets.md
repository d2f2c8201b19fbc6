# A step of the wall clock dropped queued packets

- **Found by** an independent model-run review of the runtime.
- **Cause.** The kernel stamps a socket's arrivals by the wall clock. After a step forward all that waited seemed old, and was dropped as `stale`. After a step back, the socket was blamed for a link's losses until the clock had caught up.
- **Fix.** Each read compares the wall clock with the steady one. After a step, a stamp that names no time since then is read by the clock as it was before.
- **Tests.** `arrival_clock_test.cpp`, and `test_clock_steps.py`, which steps only the routers' own view of the clock.
- **Left.** Where several small sockets stand in for one, a step back reorders what waits in them at that moment.
