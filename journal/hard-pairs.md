# Hard pairs, in time

## The problem

`plantain plan` took 21 s of CPU on one rollout of Rocketfuel AS1239, where most take 0.1. It looked like a slow tool, but routers run the same search.
All the time went to one source, Paris4051, which has an obstacle a few hops away. A search starts at its egress, so it met the obstacle last, after trying every
stretch in the dense core. Then it did the same for the next egress.

Those pairs were impossible, so nothing was lost there. We then built a case where they exist: 420 routers in a random mesh, a fifth upgraded, and one source whose shortest
way in blocks every second way. **On real routers 0.3.0 broke the promise of spreading**, from 5 s after the source's restart to the end of the run. On that crowded host its cold start had taken 70 s to find all paths.

None of our checks could have seen it. The coverage tests ask whether a pair is found, and not when. The simulator draws the time that a planner's job takes, whatever is in it.
Corvel almost never needs the complete search.

## Wrong guesses

We first blamed the branching, and had restarts take clashes from the other end, or forget their counts. The 21 s became 18 to 20. In fact the slow searches branched six times.
A single search for one path looked at up to a million routers.

## What helped

| | Why |
| --- | --- |
| 1. A stretch that ends at a router makes longer ones through it needless | Any part of a default route is a default route. This alone took the Rocketfuel plan from 21 s to 1.2. |
| 2. The guide knows the bans | A trap in the plain graph is then seen at once. One more tree for each search. |
| 3. The other path's links are bans, lifted when a failure names them, and not penalties | So every search that finds no free way is a failure with a cause, which 4 can keep. |
| 4. A long failure is remembered | Under the same bans, no upgraded router that it reached can be reached from the source. |
| 5. A job that runs out of work hands its planner to the next | Legacy routers' routes were being worked out again for every egress. |

Routers looked at for one pair behind the trap, in thousands, with a fifth upgraded. The limit is 2,560.

| Routers | 0.3.0 | With 1 | With 1 and 2 | With all |
| --- | --- | --- | --- | --- |
| 420 | 970 | 249 | 22 | 22 |
| 1,260 | undecided | 1,796 | 112 | 113 |
| 4,200 | undecided | undecided | 596 | 600 |

With 1 and 2 that case passed on real routers, and we could have stopped. But a guide is blind to what legacy routers refuse, so we drew obstacles at random: a ring of 5 to 14 routers
with chords, mostly legacy, joined to the mesh by two or three links ([experiments/hard-pairs](../experiments/hard-pairs/README.md)). CPU seconds of one source, on a busy Zen 5:

| 420 routers | Draws | Worst, until the last pair is found | Worst, until all is decided and reviewed |
| --- | --- | --- | --- |
| With 1 and 2 | 170 | 5.2 | 19 |
| **With all** | the same 170, with the same answers | 0.6 | 2.7 |
| | 2,400 | 1.4 | 3.3 |

Each step is needed. `tests/paths/hard_pairs_test.cpp` counts the planner's jobs, which stand for time:

| Jobs | A trap | A trap and a decoy | Only a decoy: impossible |
| --- | --- | --- | --- |
| **All** | 4 | 22 | 12 |
| Without 1 | 4 | 121 | 77 |
| Without 4 | 4 | 26 | 54 |
| Without 5 | 6 | 126 | 128 |

The answers did not change. Brute force agrees on 400,000 graphs of up to 18 routers, and every count for the public topologies is as before. Those plans took 320 s of CPU, against 363.

The cost is on long rings, where searches are many and short and each now builds a tree. Under churn on Kdl, a fifth upgraded, a router searched for 2.7 and 3.6 ms a change, against 2.4 and 2.4
(`paths_churn`, on a busy machine). At 4,200 routers of Corvel's kind, time and memory are as they were.

## Not taken

**Short stretches first.** A search that has grown long could prefer short stretches to cheap paths, which makes step 1 prune more. Over 480 draws that took the worst from 1.4 s to 0.7, and left the
total as it was. But the pair may then be dearer than it need be, and carries half of the flows. At 420 routers there is time enough without it.

## Larger meshes

0.4.0 was still late at 1,260 routers: 2 of 140 draws needed 6 s. Their profiles had no hot spot to mend. Most of the time was in `PathSearch`'s queue and its checks of
stretches, because each egress still paid for its own search of the whole mesh. Draws with no pair at all took up to 36 s. Such proofs are not owed in time, but
pairs that are owed wait behind them. The first draws hid that, since the ring's routers had the lowest ids and went first. `paths_obstacles` puts them last.

| What we added | Why |
| --- | --- |
| 6. A hard pair is spliced to other egresses | Wherever no stretch is under way, a path may turn onto any default route. A few trees then give a pair for most egresses with no search. It starts only after 500,000 of work in long searches. |
| 7. A proof names the egresses that it holds for | A clash does not depend on the egress, so the proof covers all that each of its failed searches shut out. |
| 8. A long search stops for a probe from the source | If bans shut the source in, 128 steps forwards show it. With 5% upgraded, one search backwards had 250,000 labels. |
| 9. Work that ended undecided is added to the next search's effort | Otherwise every egress runs out in turn before any gives the answer that serves them all. |
| 10. A planner that has met an obstacle is kept until the keeper is idle | Each batch, round and review was learning the same things again. |
| 11. The probe's refused edges are left out of a second guide | Added after seeds from 10000 showed searches that succeed, but only after trying the whole mesh. That guide may miss a path, so its failure proves nothing. |

CPU seconds on a busy Zen 5, in 45 draws of 4,200 routers from seed 20000. A draw was stopped after 10 s.

| | Sum | Draws whose last pair came after 4.5 s | Draws undecided at 4.5 s |
| --- | --- | --- | --- |
| 0.4.0 | 202 | 7 | 18 |
| With 6 to 10 | 30 | 1 | 1 |
| Those without 6 | 96 | 8 | 8 |
| without 7 | 114 | 0 | 10 |
| without 8 | 81 | 4 | 8 |
| without 9 | 48 | 0 | 3 |
| without 10 | 67 | 0 | 2 |
| **With all** | 20 | 0 | 0 |

No code changed after we first ran the seeds from 20000. Worst CPU seconds on the same draws, until the last pair is found / until all is decided:

| The source is | Routers | Draws | 0.4.0, stopped after 10 s | With all |
| --- | --- | --- | --- | --- |
| On the ring | 420 | 2,400 | 2.2 / 8.3 | 0.15 / 0.18 |
| | 1,260 | 300 | over 10; 16 draws left undecided | 0.31 / 0.31 |
| | 4,200 | 45 | over 10; 15 left undecided | 1.7 / 1.7 |
| In a second mesh | 420 | 400 | 0.22 / 0.49 | 0.47 / 0.47 |
| | 1,260 | 90 | 2.2 / 5.3 | 0.72 / 0.72 |
| | 4,200 | 45 | over 10; 14 left undecided | 6.3 / over 30; 1 left undecided |

[past-runs.md](past-runs.md#hard-pairs) has more draws. The counts of found and impossible pairs agree in all 3,204 draws of the first five rows that 0.4.0 finished, and for every public topology.
Brute force agrees on 200,000 graphs with the thresholds lowered so that small graphs splice and probe. Summed over all draws of a row, the pairs cost the same to within 0.2%; the worst draw's cost 9% more.
`paths_churn` gives the same mean path cost and memory on Corvel and Kdl, and runs 0.2 to 0.3% more instructions on Corvel at 420 and 4,200 routers (cachegrind).
Its medians per change were from 21% lower to 17% higher, on a busy machine.

We tried short stretches first again. Before 11 it took the worst of 60 draws with two meshes of 2,100 from 7.6 s to 5.6. After 11, on the ring and on two smaller meshes, it changed nothing.

## At 4,200 routers

**0.6.0 could still be late.** With an obstacle between two dense meshes the probe could not reach it, and one search of the far mesh took seconds: 3 of 100 draws needed 4.7 to 10 s, and one
had decided nothing after 30. With the source on the ring it was 1 of 800 draws, at 9.5 s. Some egresses on the ring stayed `undecided` for good.

Steps 8 and 11 had treated a symptom. The cause was that the complete search asked for the *cheapest* walk, so it tried each stretch through each router, and needed a ball about every
stretch's end. To decide a pair, *any* walk will do. Any part of a stretch is a stretch, so the first new router on one lies on the border of what has been reached. It is enough to look back
from the border for a router where a stretch may start. In a mesh one is a hop or two away, and at an obstacle the border is a handful of routers. `source_sweep.cpp` does that when the
cheapest-first search has grown long, and the probe and the second guide are gone.

| What we changed | Why |
| --- | --- |
| 12. The sweep. It also spreads forwards from starts, with equal work, and ends when either side is done | Looking back alone would cost a tree for each router where almost none is upgraded. A failure lifts each ban in turn, so it names only those that are needed. Balls grow by their count of routers: in a mesh, half as far again was the whole network. |
| 13. A start that served one look is spread next | Past an obstacle, hundreds of looks each filled a whole ball to reach back across it. |
| 14. Splicing takes candidates cheapest first, and builds a path only when it could win | It took 0.3 ms for each of 3,400 egresses. |
| 15. A branch takes an edge or avoids it, where it used to ban one of two. The sweep opens the other path's links as it needs them | A walk that turns round in the mesh came back by each of a router's links in turn, on both sides: that was the search that ran out for good. And a chain of bridges cost a sweep for each. |
| 16. A planner is kept after 40,000 of long work, not 500,000 | Proofs had become so cheap that each batch of 256 egresses threw one away and made it again. |
| 17. A search is long at 500 of work at any size, and gets 150 before splicing | Thousands of searches that were each just under a tree's work never started the splicing. |
| 18. A first look back tries three edges, and a quick search fills no ball beyond its allowance | Long looks mostly turn out to be needless once the short ones have filled the mesh. |

CPU seconds until all is decided, in 19 draws of 4,200 routers that were among the slowest at some step. Each row includes those above it. The host was a Zen 5 with a load of over 150 on 32 cores, and repeats differ by up to a third.

| | Sum | Worst | |
| --- | --- | --- | --- |
| 0.6.0 | 60 | 19 | Two draws left undecided |
| 12 | 24 | 3.1 | |
| 13 | 21 | 2.3 | Seed 20029 from 3.1 to 1.3 |
| 14 | 21 | 2.0 | No clear gain until 17: comparing links was the larger part |
| 15 | 19 | 1.5 | Seed 10106 from 1.4, and undecided, to 0.25 |
| 16 | 18 | 1.5 | It serves draws with no pair, which this set lacks. Two of those had taken 1.5 and 1.9 |
| 17, and marking links when splicing | 10 | 1.2 | |
| **18** | 8.0 | 0.57 | Work in seed 20029 from 4.7 million to 1.2; the limit on balls alone took seed 10314 from 4.9 to 4.2 |

No code changed after we first ran the seeds from 500000. Worst CPU seconds until all is decided, on that host; no pair was left undecided:

| The source is | 420 routers | 1,260 | 4,200 |
| --- | --- | --- | --- |
| On the ring | 0.22 in 2,400 draws | 0.32 in 1,000 | 0.95 in 1,000 |
| In a second mesh | 0.15 in 2,400 | 0.22 in 1,000 | 0.84 in 1,500 |

With only 0.1 to 2% upgraded, the worst of 160 draws of 4,200 routers took 0.89 s.

The counts of found and impossible pairs are 0.6.0's in all 3,298 draws that it finished, and in 117 rollouts of Corvel and the public maps. Brute force agrees on 200,000 graphs with every complete
search made a sweep. The price is in the pairs' cost: up to 0.2% more summed over a set of draws, and 30% more in the worst draw. `paths_churn` gives the same paths' cost and memory on Corvel and Kdl,
and runs no more instructions (cachegrind; 13.1 against 13.2 billion on Corvel and 16.9 against 17.7 on Kdl, with repacking removed in between).

**Tried and dropped.** A first look of 1 or 8 edges: 1.0 and 1.7 million of work in seed 20029, so the choice is not delicate. Overweighting the guide in the short search before splicing, and
starting the sweep after 1 or 2 of work a router rather than 8: sums of 17.2 to 17.3 s against 17.2.

**Not built.** A tree for every stretch's end, or a bit for each end on each edge, would make any search take milliseconds. But that is up to 2,500 trees, about a second, after every change.

## What is left

A sweep is polynomial: at worst about two trees for each router of the border or each start, whichever are fewer. The branching above it is not, and we know no quick method for two disjoint paths under
such constraints. So a network built for the purpose may still leave a pair `undecided`, which the router shows and the checker counts as a violation. No draw has.
