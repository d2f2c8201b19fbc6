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

## Not taken, and what is left

**Short stretches first.** A search that has grown long could prefer short stretches to cheap paths, which makes step 1 prune more. Over 480 draws that took the worst from 1.4 s to 0.7, and left the
total as it was. But the pair may then be dearer than it need be, and carries half of the flows. At 420 routers there is time enough without it.

**Larger dense meshes can still be late.** At 1,260 routers, 2 of 140 draws needed 6 s, and 20 more draws had not been reached or finished when we stopped. Two disjoint paths under such constraints have no
quick method that we know, so some limit will remain. [The promise](../docs/promises.md) states it.
