# Large flows are placed by size

## The problem

Prices move buckets, and a source did not know what was in them. A flow that is a large part of a link either stays or moves whole, so the price could not settle: it rose until the flow left, and fell until it came back.
The cures so far were a sieve that tried other buckets, and waits of 2 and 10 minutes after a "lump" ([one](bug-large-flow-stuck-on-thin-link.md), [two](bug-large-flows-never-settle.md)). Both learnt by losing packets.
TCP showed the worst of it. One flow fills any path, so it priced itself off a link of 20 Mbit/s onto one of 2, again and again, and an upgrade halved it.

## The design

Links flood their rates and coarse loads. A source samples what it stamps, pins its large flows where they are, and moves one only for more room (rules B1 and B5). The sieve and the waits are gone.

- **Samples, and not a sketch in each worker.** A worker counts down, and now and then appends 32 bytes under a lock that it never waits for. All counting is on the control thread, and the stride keeps the samples to 1,024 in 100 ms at any rate.
  A flow is its whole hash. A prefix of it saves nothing here, and two flows that share one could never be parted.
- **Where a flow is, is read from the published table.** The placer keeps no copy that could go stale when a path breaks.
- **One constant sets the coarseness of loads:** a third of the room left. That gives silence under 25%, and fine steps only near full.
- **Promise 4.** Pins could empty a pair's second path. With at most 16 taken off it, 64 flows miss it once in a million times, where it was once in 40 million.

## What each part gained

Runs of `bench/capacity/large_flows.py` that lose over 0.1%, of 20 each, on the seeds used for tuning. The maps' costs were corrected between the rows:

| | 3 flows from 3 sources | 6 from 6 | A roomy way behind three thin ones | 9 skewed at 90% |
| --- | --- | --- | --- | --- |
| 0.8.0 | 17 | 8 | 20 | 20 |
| Pins, moves after a random wait of up to 600 ms | 2 | 5 | 16 | 2 |
| With notices of moves, a second look at sudden loads, and a search for room | 0 | 0 | 0 | 1 |

The last three went in together, but each column was traced to one of them. Without notices a source saw another's move only after 200 to 300 ms, and two sources chased each other over three links for 3 s.
A load told from the reading in which a flow left stayed at 23% on an empty link. Prices find the cheapest ways round, and a thin idle link has no price.

On 20 fresh seeds of each of the twelve cases, for 20 s, 0.8.0 failed 162 of 240 runs and lost 2.7% on average. Now none fails. On other seeds, only the nine flows at 90% have failed, about one run in 16.

Simulated CUBIC over two or three ways, all upgraded and with stated rates, in Mbit/s from 8 to 30 s. One run each:

| Ways | Flows | Shortest paths: all, and the slowest | 0.8.0 | Now |
| --- | --- | --- | --- | --- |
| 20 and 2 | 1 | 18.3 | 11.0 | 18.2 |
| The same, over 80 ms | 1 | 18.2 | 7.2 | 18.1 |
| 20 and 2 | 4 | 18.3; 4.2 | 19.7; 1.8 | 18.2; 4.3 |
| 20 and 8 | 4 | 18.3; 4.3 | 24.5; 4.9 | 25.4; 6.0 |
| 20 and 20 | 2 | 18.3; 8.4 | 29.4; 14.5 | 36.4; 18.2 |
| 5 and 20 | 1 | 4.6 | 12.4 | 18.2 |
| 20 and 5 | 12 | 18.3; 1.4 | 22.7; 0.6 | 22.8; 1.6 |

The third row is the price: a thin way stays idle where no flow would gain by it. On real routers a lone flow keeps 17.6 Mbit/s with legacy or upgraded ends.

## Wrong guesses

- **Sampling only while some link is busy** cost nothing at rest. But with no stated rate the first news is a price, which can move a flow before it is known, and on real routers a lone TCP flow then had a second at 5 Mbit/s. So a few samples are always taken.
- **A link of unknown rate was taken to have room for what the bottleneck is offered.** A lone TCP flow over 80 ms is offered 109% now and then, gambled on a link of 2 Mbit/s, and took 2.8 s to return: 14.1 Mbit/s against 18.2.
  Now it must be losing for a second, and a flow that halves after a guess goes back at once: 17.3.
- **Moving only to room** leaves a new TCP flow on the thin way for good, since the default route is full too. A flow may therefore try the default route, where it gets what shortest paths would give it.

## What is left

- A flow that starts while its default route is dear begins on a detour, and takes up to about 3 s to come home. A short one never does.
- With no stated rates, a flow that shares its link may try a thinner one for about a second, once a minute.
- Flows that fill every link to 90% need a packing that single moves and exchanges sometimes miss.
- The waits for lumps are gone from links too. So until a source is upgraded from 0.8.0, its large flows are let back every 30 s, where it was 2 to 10 minutes.
- A router finds only its 64 largest flows, and none under about a thousandth of what it stamps.

## A link that was just full dropped for good

- **Found by** a model-run audit of the known issues on real routers: seven flows that fit three links at 90% lost about 1% for good, in 3 of 3 networks.
- **Cause.** Flows were exchanged only off a link that was offered over 103%, and a link drops from 98%.
- **Fix.** Also off one that has dropped, if the fuller of the two paths gets 3 points emptier. None of 21 networks then lost. Of 100 simulated runs of nine flows, 11 had lost after 2 s, and 1 does (`test_large_flows_seldom_stay_on_a_link_that_is_just_full`).
- **A fault of that fix,** found by an independent model-run reading: TCP keeps any link full, and could be exchanged for a small flow on a thin way of unknown rate. Unless the flow is losing, the other way must have known rates (`FlowPlacer.AFlowThatJustFillsItsLink…`).
- **Not kept.** Exchanges after which the flows still do not fit: 1 of 60 runs failed, against none.
