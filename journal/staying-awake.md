# Staying awake by default

**Problem.** At light load a hop's delay had a p99 of 112 µs on Zen 3 and 192 on Zen 5, against a goal of 100. Five sixths of the median
is waking an idle virtual CPU. Naps and short spins had failed ([forwarding-speed.md](forwarding-speed.md#delay)); only being awake when
the packet comes helps. `"poll"` did that, but had to be asked for, and holds its core against anyone.

**Who may have a core?** We weighed three signs, and built the last.

- *The worker has not had to queue.* On a lightly loaded machine with 420 routers that is true of every one. The first 32 would fill
  the machine, and then take turns at backing off.
- *The machine has idle cores.* The same race, and a virtual CPU that looks idle may share a real core with a busy one.
- *The operator confined the router to one CPU for each worker, on a larger machine.* That is a decision which somebody took, no lab
  or one-core machine meets it, and the cost is bounded by what was set aside.

Pinning does not prove that the core is free, so two guards remain. Under a CPU quota, spinning would use the quota up and the kernel would
stop the control thread too, so any quota rules it out. And each round compares the wall clock with the thread's CPU clock, which shows
time lost to other threads, to a quota that cannot be seen, and to the hypervisor alike. The kernel's count of queueing, which paces batches, was no
use here: it is read every 50 ms, and for a thread that never sleeps each wait is a whole beat of the control thread.

Each empty round also yields. Otherwise the scheduler could give the spinning worker a whole slice while control waits to repair routes.

**Measured** with the `delay` row on shared Zen 5 cores, commit `b989675`. The first row is the median of three runs; the others list single runs.

| the router's core | default: p50, µs | p99 | CPU | `"never"`: p50 | p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| is its own | 12 | 47 | 100% | 54 | 125 | 3% |
| also has the other two routers | 19, 20 | 75, 74 | 3% | 25, 22 | 122, 95 | 3% |
| also has a busy loop, which got 96% either way | 38, 44 | 914, 996 | 4% | 42, 41 | 375, 140 | 4% |

With a quota file in place of the real one, it slept and used 7%. No real quota was tried.

**What it costs.** A whole core's power from about 100 packets a second, where sleeping takes 3% at 1,000. Beside a busy process the p99 is worse
in these 4-second runs, as each try to stay awake hands that process a slice; after the first minute there is one try a minute. And CPU time no
longer measures work on such a core, so the benchmarks let the tested router sleep wherever their load cannot keep it busy.

**Choice: on by default.** Whoever pins a router to a core has already paid for it, and no other router is touched.
