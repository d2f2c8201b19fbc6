# One scheduler for a worker

**The problem.** Ten classes decided a worker's pace and its answers to overload, and `Worker::run` wired them together. Several read `/proc` or set priorities themselves, so the rules that join them had no test but real routers.

`Scheduler` now holds those rules, and is given the time and a `WorkerHost`. `InputQueue` is what it knows of one input. `Worker` does the packet I/O, and `WorkerThread` waits and reads the clock.
The first version took the epoch for the end of its first round, so a new device's first packets seemed stale. Only real routers showed it; it has a test in virtual time now.

**Who joins the cadence.** A worker that wakes for every datagram runs between the others' turns, and so seldom queues. It now also joins when it sees over two runnable threads for each core.
Joining for frequent rounds alone was given up on paper: a lone router on a small, busy machine would add 2 ms to each hop, with nobody waiting for its core.

## What was measured

420 routers, 2 million flows and 500,000 packets a second on 32 virtual EPYC threads, for 10 s with links changing. The hypervisor took up to 35%, and only runs in which it took 4% or less are shown, each with its own figures.

| Rule | Routers' cores | Median delay, ms | Late with no event, thousands |
| --- | --- | --- | --- |
| As it was | 19.3, 18.6 | 16.8, 16.4 | 11, 18 |
| **All join** | 19.0 | 16.9 | 12 |
| And each moves to the place at which least arrives, of four; of eight | 18.0; 18.5 | 16.6; 15.8 | 23; 14 |
| All join, and hubs make a round every 2.2 ms | 21.1 | 13.6 | 5.3 |
| Moving, with hubs at nice 0 | 17.8 | 15.2 | 4.5 |
| Moving, with hubs every 3.3 ms and edges every 6.6 | 17.4 | 14.7 | 8.7 |

Joining alone shows no gain. In a second series with twice the changes, those periods and that priority together took 17.5 to 18.3 cores against 18.4 to 19.5, and 15.8 to 16.1 ms against 16.9 to 17.6, in three calm runs each. Moving as well gave 14.7 to 15.2 ms.
But every run of that series, by every rule, had 114 to 236 false alarms, for a reason that is not known. So lateness could not be read, and none of these rules went in then. The periods and the priority [did later](echoes.md).

**The roofline** is the packets' own cost, [4.4 cores](rounds-by-the-clock.md). A round's profile is flat, and functions of a few instructions take up to 0.8% each, so we take cold caches and page tables for most of the rest.
We had guessed that workers at one place, which run in no certain order, made most of the late packets. Parting them did not show that.
