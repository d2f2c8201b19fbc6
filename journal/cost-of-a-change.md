# What a change costs each router

## The problem

With 1,260 routers on 20 cores and 15 changes a second, control threads took 13 cores. A profile was flat, and the top entries were
functions that do almost nothing (`malloc`, `clock_gettime`, `epoll_pwait2`). A turn of about 80 us was mostly cache and TLB
misses after a sleep. So the cost is the number of wake-ups, and the memory that each touches.

## What we changed

All figures here are from a shared machine, so counts are firm and times are guidance.

| Change | Why | Seen |
| --- | --- | --- |
| Costs in shared pages | Each change copied or compared every edge's cost four or five times: 140 kB each at 4,200 routers. | Copying and comparing left the profile's top 40; they had been 7% of control CPU at 1,260. |
| Pending changes are looked at only when one is due | Under churn some are always pending, and every beat walked them. | It had been 3.5% of control CPU. |
| No copy for a neighbour of the sender | Corvel's sites are triangles: each edge router heard everything twice and passed it on once. | With the next row, wake-ups per router per change fell from 2.4 to 1.5. |
| News that changes nothing travels with the beats | Both ends advertise a failure, and the second tells nobody anything. | |

The first three runs of the whole (420 routers, 80% upgraded) gave 193 ms a change before, 113 with the pages and 136 with quiet
flooding too, each give or take 30. That shows a gain but not whose it is. [past-runs.md](past-runs.md#outages-and-control-plane-cost) has the idle machine's figure.

## Options that we did not take

- **Flooding on a tree only** saves more, but the news that matters is that the tree has broken. Our rule removes no copy. It only
  delays some by three beats, and drops one when the neighbour's digest proves that it is not needed. So a wrong guess about the
  topology costs 45 ms and never correctness.
- **Advertisements inside beats** would save the quiet datagram, but beats are not acknowledged, and a lost half of a link's
  coming up would wait for the digest check, which churn keeps putting off.
- **Planned changes on the beat** would save a third of all floods. Ordered installs need far routers to hear of bad news early, and
  fifteen hops at a beat each is as long as the ordering itself.

## What it costs

A page lookup for each cost that a search reads. If the sender's own copy is lost, its neighbour hears up to 45 ms later than before.
Databases agree later than routes do: by a beat for each hop. Routers with over 32 links are still woken, since their beat sockets
have no room to spare on a stock host.

## A restart

Three waits stood between a restarted router and its first packet, none of them needed as a rule: 50 ms in case it had been rewired,
50 ms between good news, and 25 ms between rebuilds of the graph. The first is skipped when the neighbour says that it knows the router.
The second no longer counts from bad news, or applies to a first link. The third now allows four at once. A test showed that the
neighbour was holding the link back too, since it had just advertised the old session's end.

With a million prefixes and a 22 ms round trip, a restarted router took 7.3 s to get its routes (three runs, real routers), which broke the
promise of recovery: the window was a fixed 20 kB. It now grows with the round trip, and the same took 0.7 s. A larger fixed window would have let
a hub's neighbours overflow its socket at every cold start.
