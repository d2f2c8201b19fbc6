# A router that stands still drains itself

## The problem

`starved-small.toml` and `starved.toml` broke recovery ([starved-hosts.md](starved-hosts.md)): traffic with a way round stayed on a router that was stopped for 80 or 95% of every 50 ms.
The routers' logs show why [shedding](bug-traffic-stays-on-a-starved-router.md) does not move it.

- Each stop is a silence, so the links go suspect and up again every 100 to 200 ms, and take their traffic back each time.
- A sender holds its data while the link is quiet. So much of the backlog is at the sender, where it overflows or is given up. Only what is shed counts for B6.
- The router states no lateness until it is behind. It does not wait for a core, so the kernel's figures show nothing.
- Once shedding does count, it takes 0.6 s of readings and a trial, for each link by itself. Then a probe can bring the traffic back.

## Options

| | |
| --- | --- |
| Count all those drops for B6 | Weighed on paper. Loss begins at 0.75 s, so the verdict comes after 2 s, and explicit paths stay. |
| **The router advertises a drain** | One piece of news moves every route and path, and 0.10.0 heeds it. |

That had been refused for two reasons. An idle router would not know whether it is still starved: now its worker wakes every 5 ms meanwhile, and so does.
And it cannot know whether the way round has room. That is still so. It therefore drains only once packets have waited 100 ms, and is still the last resort.

## The first version counted every wait, and made 4,200 routers worse

It took any wait of 20 ms for throttling, also one behind other threads, so that it would cover busy loops and quotas too. `starved-small.toml` held.
But when a machine fails, all routers' control threads keep the workers waiting for half a second. In [run 7](runs-at-4200.md), 125 routers then drained, and 238 at a partition.
Each drain and return is more news, and the storm fed itself: the first loss of power cost 46,000 packets against 4,200, and the partition 494,000 against 154,000.
Those were other machines, but the late returns also broke recovery and spreading in windows that were otherwise quiet.
Asking for a neighbour that is not late did not prevent it, since most hosts were not.

Now only time counts in which the worker neither ran nor waited for a core (`Throttling.IsNotAWaitBehindOtherThreads`). News cannot cause that.
A router that is crowded out by other threads is left by shedding, as before. So, mostly, is one whose hypervisor takes single cores, since threads then queue on them.

Counting a worker that gets no turn at all went for the same reason. A router that loses its links before it can drain comes back drained, since it remembers which neighbours were prompt.

## The checker

Promise 4 would have flows spread over the router that promise 3 has them leave. So a starved router that has drained itself offers no second path, like a lossy link that is advertised so.
A router that drains itself without being starved excuses nothing.

## Results

Packets lost between routers that were not starved, and the time until 99.9% were delivered. The earlier figures for `starved.toml` are those of [starved-hosts.md](starved-hosts.md), and were not repeated.

| | Before | After, three runs on 32 cores |
| --- | --- | --- |
| `starved-small.toml` | 4,090 in 5.2 s, on a busy host: **broken** | 3,950 in 1.7 s; 0; 79 in 0.2 s |
| `starved.toml` | 393,000 to 509,000, to the end: **broken** three times | 95,207 in 3.0 s: **broken**; 22,655 in 1.9 s; 25,698 in 1.8 s |
| `peak-50.toml` on only 14 of those cores | | No router drained itself, and all held. |

Five of the six starved core routers drained within 1.4 s of the first. In every run the sixth, among 16 routers on one core, took over 3 s. Its worker probably missed most of its turns, and a long gap then counted against it, since only the time withheld was capped.
That is mended, but `starved.toml` was not run again.
