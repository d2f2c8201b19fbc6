# One fallback, so that a wrong verdict loses nothing

## The problem

Links now cry wolf after about 20 ms of silence. A router that stalls raises an alarm on each of its links, one after the other, and
then they clear. The links themselves lose nothing in a stall, but routers that disagree for a moment hand packets into dead ends, where the
trail rule drops them. The [old rules](false-alarms.md) kept one previous port for each route, looked ahead only on routes that had just moved,
and let a legacy stretch move under its packets.

All figures are from the simulator ([experiments/one-fallback](../experiments/one-fallback/README.md)). Stalls last 20 to 200 ms and lose 30% of
datagrams, 20 a second on Corvel and 10 on Cogentco. Packets dropped by the trail rule, on the new links:

| | Corvel, 20% upgraded | Corvel, 50% | Uneven, 80% | Cogentco, 50% |
| --- | --- | --- | --- | --- |
| Packets, millions | 1.4 | 1.4 | 1.4 | 1.0 |
| Old rules | 7 | 33 | 113 | 36 |
| **Chosen** | 0 | 0 | 0 | 0 |

## The idea

Let each router leave the next a way that is clear of the trail *to the end*. Any part of a default route is a default route, so the next router has
that way too, if it can take the same view of the costs.

Our first plan was to keep a few recent whole tables. We dropped it on paper. When three routers X, Y and Z each suspect their link to a stalled
egress, each hears its own alarm first. Y sends a packet from X on to Z, knowing of X and Y. Z's tables are for {Z}, {X, Z} and all three, and
none need be the one that Y used. Alarms that come together are the usual case here.

So a router keeps old *costs*, not old tables, and a worker searches mixtures of them on demand. It starts from the lowest. While the shortest
route meets the trail, some edge of it must have been dearer in the sender's view, so it raises each in turn. That finds a way whenever a mixture has
one, and every way that it finds is a shortest path at costs that the links have just had. Trees are repaired from their parent's and kept until the next news.

Stamped packets need something else, because their plan is no shortest path. A young failure stays out of the *steady* routes, on which stretches
run, and sources wait before they count on it. A router that knows of a failure ahead gives the plan up only if the default route to the egress is clear.

## What each step gains

Drops with one step taken out and all others kept:

| Without | Corvel, 50% | Uneven, 80% | Cogentco, 50% |
| --- | --- | --- | --- |
| Holding | 870 | 815 | 928 |
| Any search | 237 | 461 | 2,300 |
| Mixtures: only the present and the lowest costs | 2 | 2 | 101 |
| Checking the whole route | 43 | 167 | 17 |
| Steady routes | 101 | 21 | 105 |
| Giving up a plan that can still wait | 0 | 0 | 1 |

Holding matters most, which we had not guessed: with the whole route checked, a router that has not heard stops the packet at once. Giving up is not
for stalls at all, where it causes every downgrade. It is for real failures.

## Three holes that only overlapping stalls showed

Zero on Corvel proved little, since two neighbours seldom stall together there. So we ran 25 stalls a second on twelve routers, 100,000 packets a
seed, half the seeds on rough hosts.

| Drops | Seeds 1-40 | Seeds 41-160 | Seeds 161-280 |
| --- | --- | --- | --- |
| As above | 1,446 | | |
| Advertisements count alarms | 31 | | |
| Hold for 300 ms, not 100 | 0, and 17 on a later build | 169 | |
| Remember costs for 1.4 s, not 1 | | 52 | |
| Young costs first: **chosen** | | 0 | 0 |

- **Sleeping through an alarm.** A packet waits at a stalled router while the alarm that sent it there comes and goes. That router never has the
  view. We could have made alarms last 250 ms, which holds down a healthy link, or inferred them from a gap in sequence numbers, which invents alarms. A count
  for each link is exact, and costs a byte a port in routers that have had one.
- **Late news.** It too can sit out a stall and be lost once.
- **Forgetting.** We blamed the search's budget, but 128 times as much changed nothing. A router had chosen a route that counted on a cost which the next one
  was about to forget. Longer memory only moves that edge. Trying costs under 0.6 s old first keeps packets away from it.

This is no proof. A packet that is delayed for over a second, or a search that runs out of budget, can still be dropped. At this rate the links themselves lost about 1% of packets.

## Real failures

Corvel, 16 link changes a second, 150 watched pairs at 500 packets a second; 60 told failures and 68 cuts. With so few the p99 is the worst.

| Half upgraded | Dropped by routers | Told: lost or late, ms | Cut: lost or late | Cut: lost | Told / cuts that lose nothing |
| --- | --- | --- | --- | --- | --- |
| Old rules | 170 | 12 | 48 | 38 | 90% / 79% |
| One fallback | 126 | 12 | 48 | 38 | 90% / 78% |
| And a detour to the stretch's end | 126 | 12 | 48 | 38 | |
| And checking the whole path: **chosen** | 111 | 4 | 46 | 26 | 92% / 76% |
| `fast_reroute`, without that check | 0 | 2 | 48 | 0 | 100% / 100% |

The chosen row is from a later build, which without the check also dropped 126. With 80% upgraded the check took 203 to 153. The detour, by the present
route to the stretch's last link when the egress cannot be reached, saved no packet at either share, and is dropped. What remains by default is trapped:
no shortest path from there misses the trail. With `fast_reroute` the worst cut is no shorter, so that time is not spent for want of a way round. Cost changes lost nothing.

**Notices to neighbours** were not built. A quiet link is flooded at once, so neighbours hear it one hop later anyway, and `fast_reroute` left no drop for a notice to save.

## What it costs

- Walking every route took 34 ns a packet where the next hop alone took 12, in a microbenchmark with routes of five hops. A route's routers all lie out of
  its first port, and the trail's hardly ever do. Testing that first takes 14 ns against 11.
- While a failure is young, an upgraded router walks the rest of each stamped path. We did not time that.
- CPU for each change went from 100-140 µs a router to 121-165, five runs each on a busy machine (`scale_bench`). Memory stayed at 0.5 MiB. The second tree exists only while a
  failure is young, and its table is the old one.
- A worker may build 256 trees for one change, at 16 bytes a router each, but only for packets that are blocked.

## Spreading during a stall

The fourth promise is judged on a pair's first and last 64 flows, which a probe sends in 64 ms. If the stalled router or link is on every pair of disjoint paths, as a
dual-homed router's core is, then during the alarm the only way to spread is to send into it. Nothing tells that alarm from a cut, so doing that would make every such cut last
200 ms. This is a real conflict. It broke 3 of 50 pairs on Cogentco and 1 of 277 on Uneven, and none of 705 in `stalls.toml`, which lost no packet of 15 million in either setting.
