# One scheduler for a worker

**The problem.** Ten classes decided a worker's pace and its answers to overload, and `Worker::run` wired them together. Several read `/proc` or set priorities themselves, so the rules that join them had no test but real routers.

`Scheduler` now holds those rules, and is given the time and a `WorkerHost`. `InputQueue` is what it knows of one input. `Worker` does the packet I/O, and `WorkerThread` waits and reads the clock.
The first version took the epoch for the end of its first round, so a new device's first packets seemed stale. Only real routers showed it; it has a test in virtual time now.

**Who joins the cadence.** A worker that wakes for every datagram runs between the others' turns, and so seldom queues. It now also joins when it sees over two runnable threads for each core.
Joining for frequent rounds alone was given up on paper: a lone router on a small, busy machine would add 2 ms to each hop, with nobody waiting for its core.
