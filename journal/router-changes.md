# When a whole router fails or returns

## The problem

In 0.2.0 a router's change cost the network five times the CPU of a link's. A pause was slower to repair than a cut (p99 94 to 114 ms
against 81), a restart took up to 117 ms to reconnect its pairs, and drained stops seemed to lose packets. We read the worst journeys
of 780 simulated router events (Corvel, half upgraded, 5 a second), and counted wake-ups with `scale_bench --router-events`.

## What the journeys showed

| Seen | Cause | Now |
| --- | --- | --- |
| Stops lost packets "held by a paused router" | The checker. It took a *draining* router for a paused one, dated the loss at that hop, and so blamed the stop for a crash further on. | Only a paused router holds. |
| One pause in ten took over 100 ms | Crashes. Beats and data that were waiting to be read refuted the ICMP error, so the link flapped. Three flaps look like false alarms, which made *every* router patient for 2 s (D2). | What is read up to the next beat refutes no error. |
| The median pause was slower than a cut | Either end of a cut link can end the outage. Traffic enters a paused router until its *last* neighbour has noticed. | The first to notice makes the others look (D8). |
| Reconnections of 60 to 80 ms | The returning router was a site's only way out, and its long links waited 50 ms behind its local ones. | A link to a router that is cut off waits 2 ms (R6). |
| Packets met the trail rule, or found no route, 100 to 170 ms after a restart | The router spaced out the rebuilds of its graph as in a cold start, so a neighbour's turn to route through it came before its own. | It rebuilds at once (O5). |

| Simulator, ms | 0.2.0 | After |
| --- | --- | --- |
| Pause, median of those that lost packets / p90 | 60 / 104 | 50 / 58 |
| Restart, p99 | 76 | 36 |
| Resume, p99 | 58 | 10 |

The second column has 130 to 262 events of each kind, and the third 69 to 258, half of its restarts among link changes. Real routers
on a full machine gain much less: see [past-runs.md](past-runs.md#outages-and-control-plane-cost).

We expected D8 to cure the slow pauses. It moved the median from 60 to 52 and left p90 at 102; the tail was the flapping.

## CPU

A core router has 9 to 21 links, and each neighbour advertised its own loss at its own time: a flood each, and another when it withdrew the
link. Each flood ran every router's whole pipeline on cold caches.

| Step | Wake-ups per router per change | Kept |
| --- | --- | --- |
| 0.2.0 | 11.8 | |
| A stopping router withdraws all its links itself (R7); D8 brings the neighbours' floods together; a suspect link's withdrawal waits for the beat | 7.1 | The first two |
| No wake-up for a dead end when the change is planned | 6.3 | No |
| Final | 9.0 | |

Beside those, links are read in place and not decoded five times, a restart no longer rebuilds every router's prefix table, and paths ignore
a change between two costs that are both unusable. Real routers, 80% upgraded, on Zen 3, three runs each: 898 ms a change (854 to 914)
for 0.2.0, 576 (540 to 596) with the second row, in turn on one machine; and 618 (614 to 624) for the final code, on another of that kind.

**A quiet withdrawal broke recovery.** We reasoned that traffic has left a suspect link, so its withdrawal is no news. But only a router
that cannot be reached *at all* yields its prefixes to a covering one. On a line of 200 real routers that took 2.3 s, not 0.86. The
simulator has no nested prefixes, and passed. Keeping the rule for networks without them would have helped only our benchmark.

**Dead ends.** 300 of Corvel's 420 routers pass news to nobody, and nobody acts on a planned change for 50 ms. Sending it to their beat
port cut a link change's wake-ups by flooding from 1.9 to 1.1. On real routers we could not see it: 112 ms (105 to 139) against 123 (113 to 149)
for links, and 552 against 564 for routers, and in the one pair of runs that the host left alone, 112 against 113. It makes most sources hear a
beat later, so it is in [experiments/dead-ends](../experiments/dead-ends/README.md).

Naming a broken stretch's users by all its edges, not its first, saved 3% of the destinations looked at; we had guessed two thirds. Prefetching
each destination's paths saved 2.5% of the simulator's time, and was dropped.

**What is left** is flat. In the simulator a third is choosing again among the paths of some 165 destinations in each upgraded router, a
third of which change; 14% is receiving, 10% timers and sending, 12% the graph and routes, and 10% searching. Allocation is a fifth, spread over all of
those. On real routers half of the control threads' time, beats included, is the kernel's.

We had thought that 300 ms needed fewer paths, or striking them out later. It would not be enough. With no router upgraded, and so no paths at all, a change
costs 501 ms (378 to 547), against 654 (635 to 714) at 80% on the same Zen 3 machine, three runs each. Only fewer floods could meet the limit.

**A second look** found no way to 300 ms either. On real routers (`routers80`, Zen 5, 10 s of `perf record -a`, beats included) the control plane's
time is 44% the kernel's, 11% choosing paths, 11% allocation, 11% link state, 6% graph and routes, 3% searching, and 15% the event loop and the rest. The profiler
pushed that machine into overload, so these are shares and not times. Counted in the simulator, for each router and each of 54 router changes at 80% upgraded:

| | Times | Destinations looked at | Whose paths changed |
| --- | --- | --- | --- |
| Advertisements stored | 13.6 | | |
| Turns that stored any | 5.7 | | |
| New graphs, new route tables | 4.8, 3.2 | | |
| Paths follow a failure | 1.8 | 57 | 17 |
| A drain | 0.2 | 10 | 6 |
| Good news, when it is heard | 1.5 | 56 | 1 |
| Any change, when it settles | 0.8 | 36 | 18 |
| A search's results | 0.5 | 8 | 5 |

So paths follow a failure less than twice a change, and not once for each neighbour: there is little left to fold together. These were dropped on paper.

- **Not looking at good news until it settles**, for a destination that has its pair, skips a third of the choices. They are 15% of the simulator's time, so it saves 5% at most, which real routers could not show.
- **Striking out paths at the next beat** folds 1.8 passes into perhaps 1.3, and adds up to 15 ms to a told failure.
- **Choosing only when a packet needs the destination** needs a worker to ask the control thread, and in the benchmark most destinations have traffic.

## Not done

- **A returning router installs at once the planned changes that others still hold back**, since it cannot know their age. If one is under way
  nearby, it and its neighbour disagree until the neighbour's turn: 26 ms of loss in one of 258 simulated restarts. Keeping transit off it
  for 400 ms would cure that, and delay spreading by as much after every restart. With only planned changes, 10 a second, it was the one
  cause of loss that we found between connected routers: 1 of 386 simulated restarts, and none of 385 stops and 789 cost changes. Real routers met it in 2 of 988.
  Having all routers put off the return until earlier changes have settled was dropped on paper, as they would disagree on which came earlier.
- **Stops among router failures can miss 15 ms at p99**: 25 ms before the checker's fix above, which is a change of method, and 16, 19 and 9 ms in three
  series since. Seven of 315 lose packets, so p99 is the fourth of those, and a matter of chance. Each such loss is that of a crash or pause a moment earlier on the same path, which the definition of outage gives to the later event.
  We left the definition alone.
- **Every neighbour sends a restarted router the whole database.** With 18 neighbours that took 5 to 8 ms on an idle Zen 5, after some 10 ms to start the
  process. Syncing with one first needs a timeout for a bad link, and would not reach 15 ms either.
- **Deflecting a packet** that may not turn back, to any neighbour outside its trail, would shorten the tail of told failures and cuts. A
  downgraded packet would then no longer be on a shortest path, which the second promise says it is.
