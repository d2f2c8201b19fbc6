# A thread that only says "still here"

## The problem

Recovery broke with 22 or more routers on each two-core machine, and the traces of those runs showed why. One host stalled, and two
links were costed out. Working through that news made control threads late on every machine, and 55 ms later the first of 2,000 more
alarms came, four in five between routers of one machine. The data threads then starved behind control for 2 s, so packets were late, not lost.
Each alarm caused more than one new one within 60 ms. [Patience](failure-detection.md) is learnt from alarms that have ended, so it came a generation too late.

The root is that the thread which does the work also sends the beats. A fair scheduler makes a thread that has just used 2 ms wait while
its twelve neighbours on the core use theirs.

## Options

| Option | For | Against |
| --- | --- | --- |
| Patience on hearing any news | No thread. | At 5 changes a second, a fifth of real cuts would fall in such a window, and p99 with them. |
| Patience on a burst of suspicions | Stops the second generation. | Not the first, and every cut is then found late. |
| Beats between the steps of a turn | No thread. | One step of a storm is longer than the timeout. |
| Link state and routes in two threads | Clean. | Two wake-ups for every change, and [wake-ups are the cost](cost-of-a-change.md). |
| **A stand-in that sleeps unless control is late** | It has used no CPU, so it runs at once. | A thread, and a timer to set at each beat. |

The first four were judged on paper. The stand-in sends a control datagram with an empty status, from a counter that it shares with the
control thread. A beat would have been the obvious choice, but one that overtook the late thread's own would look like loss. Released routers
accept it as it is. It gives up on a stuck thread after 400 ms, since a router that cannot route around failures should not look healthy. A [starved](starved-cold-start.md) one is another matter.

## Measured

1,260 routers on 20 shared cores. After 13 quiet seconds, four core routers pause for 120 ms. Alternating runs:

| | Healthy links costed out | Cold start, s |
| --- | --- | --- |
| Before | 409, 244 | 15, 12 |
| With the stand-in | 0, 0 | 20, 15 |

Our first attempt to reproduce the storm showed nothing with either build: the slow cold start had just taught every router patience. It needs the quiet first.

## What it costs

Setting the timer is about 2.5% of control CPU. A cold start at 63 routers a core is a third slower, though its bytes in the
simulator are the same; stand-ins, which were 4% of the machine then, are the likely cause. We went from a sign of life every 15 ms to every 22 for that.
It does nothing for a host that stalls whole. The simulator does not model it, so its late routers are found as before.
