# What `plan` says a rollout carries

## The problem

A carrier wants to know what an upgrade buys, and which routers to upgrade first. The lab answers in minutes for one load on one
rollout, and an order needs dozens of rollouts.

## Three ways to answer

| CPU for one answer | capacity-20 | capacity-50 | capacity-80 | AS1755 |
| --- | --- | --- | --- | --- |
| Simulator, a third of the traffic, four or five runs | 11 min | about 12 min | over 12 min a run | 3 min |
| `LoadModel`: the routers' own balancers in ticks, without packets | 1.39 in 11 s | 2.26 in 43 s | 3.71 in 8 min | 1.71 in 6 s |
| Prices at rest, found directly | 1.40 in 1.4 s | 2.25 in 2.5 s | 4.80 in 8 s | 1.72 in 0.5 s |

These are with the first balancer, and before the fitted constant below. `LoadModel` holds every pair's table and waits for prices to
settle, so `plan` takes the third way. `LoadModel` stays as the balancer's bench, and a test holds the two within 10% on twelve random networks.

The model is not a linear program for the least fullest link. Routers add up the prices of a path's links, so a detour over three busy links
is left while the direct link is fuller: two ways of one and three hops carry 1.88, not 2. I had expected 2, and wrote three tests wrong.
It uses `DetourSearch` and `load_aimed_at`, so carriability, the bound on a detour and the scale of prices are the routers' own. A detour
that meets the trail is barred, and the next upgraded router tries. A pair holds eight ways. Between upgraded routers 5.5% keeps to a disjoint partner.

## The sample

Default and ECMP loads are exact. Only the traffic that moves is sampled, half by size and half by what it adds to full links.

| Pairs | 3,000 | 10,000 | 50,000 | all |
| --- | --- | --- | --- | --- |
| capacity-20 | 1.340 | 1.373 | 1.401 | 1.396 |
| capacity-50 | 2.306 | 2.137 | 2.252 | 2.260 |
| capacity-80 | 4.692 | 4.776 | 4.796 | 4.809 |

Estimates take 50,000, and the search for an order 10,000.

Searches take nearly all the time: 21 s of CPU at 1,260 routers, about 900 s at 4,200 and 260 s with 7,500 stubs. So a bare map gets no
capacity unless asked. Letting a pair search only after it had paid a price of 8 or 25 saved up to a third on Corvel and nothing at 1,260,
and was dropped. It showed something worse: at 1,260 routers the answer was 4.24, 4.85 or 4.39 by when searches were made. In the two that
were run longer, one link stayed full. Which detours are ever found depends on history, presumably in the routers too. That size was not checked against the lab.

## Fewer searches on large maps

At 4,200 routers, half upgraded, a run was stopped in round 14 after 1,075 s of CPU. A third went on legacy routers' balls, and half on the search itself.
Sharing the balls could so have gained only 1.5 times. But a round gains a few percent of traffic, so few of the 50,000 searches in it move anything.
Now a round makes about 4 million / routers of them. A pair's chance follows its share of each link times the square of that link's price.

| Gain over all-legacy; seconds of CPU for the whole command | Every pair searches | Drawn |
| --- | --- | --- |
| 420 routers, 20, 50 and 80% upgraded | 2.22, 4.17, 4.54; 3, 14, 9 s | 2.34, 4.13, 4.54; 2, 6, 6 s |
| 1,260, 30 and 70% | 2.65, 3.88; 13, 16 s | 2.65, 4.36; 6, 23 s |
| 4,200, 30, 50 and 80% | not finished | 5.82, 6.75, 7.05; 71, 64, 73 s |

Without capacity the command takes 34 s at 4,200 and 50%. With it, it took 15 to 20 s on the clock of a busy host.
Maps of up to 500 routers still search for every pair, since that is what was checked against the lab.

The answer still depends on history. At 1,260 and 50%, seven budgets and powers gave 3.96 to 4.51, and searching for every pair gave the least.
At 4,200 it is still rising by 1% a round when the 40 rounds end. A quarter more searches gave 7.05 for 6.75, but took 110 s, since nearly every search fails at length in the last rounds.

## Against the lab

`bench/capacity/run.py --thin 3 --seconds 18 --precision 0.03`, in the simulator. It starts from the plan's figure and reports the
lower end of a 3% bracket, so an error of 0 means 0 to -3%.

**An all-legacy network delivers 99.9% up to a `load` of 1.16 to 1.19**, on each of the five maps where that was measured, and 1.09 on twelve real routers.
`load` counts a datagram for each packet, and a link with a queue bundles them. So gains here are loads divided by 1.157, and
a `load` read as a gain flatters the routers by a sixth.

| | Highest load | Gain | First model | With the constant | Error |
| --- | --- | --- | --- | --- | --- |
| capacity-20 | 1.69 | 1.46 | 1.42 | 1.41 | -3% |
| capacity-50 | 2.68 | 2.31 | 2.25 | 2.22 | -4% |
| capacity-80 | at least 4.4 | at least 3.80 | 4.77 | 4.49 | at most +18%; not bracketed |
| capacity-as1755 | 1.94 | 1.68 | 1.73 | 1.67 | 0% |
| AS3967, 50% | 1.94 | 1.68 | 1.83 | 1.76 | +5% |
| AttMpls, 50% | 1.16 | 1.01 | 1.01 | 1.01 | 0% |
| Interoute, 80%, Zipf pairs and flows | 2.37 | 2.05 | 2.44 | 2.33 | **+14%** |
| Corvel, the first 42 of the order | 4.57 | 3.95 | 4.19 | 3.96 | 0% |
| AS1755, the first 9 of the order | 1.89 | 1.64 | 1.68 | 1.62 | -1% |
| *Run after the fit:* AS3967, 20% | 2.02 | 1.75 | | 1.70 | -3% |
| AS1755, 80% | 1.97 | 1.70 | | 1.80 | +6% |
| Deltacom, 50% | 1.53 | 1.32 | | 1.36 | +3% |
| AttMpls, 80%, other weights | 1.36 | 1.17 | | 1.17 | 0% |
| capacity-small, on real routers | 2.08 | 1.91 | | 1.91 | 0% |

The first model was right where one link's immovable traffic set the limit, and too hopeful where several links had to be kept nearly
full together. So traffic on a detour now counts 1.1 times, which leaves the first kind almost alone. Longer headers explain about 0.04
of that, and the rest is fitted; 1.2 was tried too. Interoute's miss is probably its large flows, which the model divides. That was not traced.

## The order

Trying each router in turn costs an estimate each, and sees nothing where a way round needs two upgrades. Instead each pair that pays a price
wishes for the path that it would take if all were upgraded. The legacy runs that block it, and the lack of a router to stamp it, are
obstacles, and the greedy hitting set that cures stuck pairs picks among them. Prices are found anew after each 15% more upgrades,
until the network carries 99% of what a full rollout would.

By the model: ordered by capacity / ordered by spreading / the mean of three random rollouts. Zoo maps have even traffic.

| Upgraded | 5% | 10% | 20% |
| --- | --- | --- | --- |
| Corvel | 2.84 / 1.31 / 1.20 | 3.90 / 1.60 / 1.44 | 4.56 / 2.41 / 1.89 |
| AS1755 | 1.31 / 1.28 / 1.00 | 1.71 / 1.41 / 1.07 | 1.82 / 1.71 / 1.37 |
| AS3967 | 1.56 / 1.30 / 1.10 | 1.88 / 1.67 / 1.35 | 1.87 / 1.75 / 1.68 |
| AS1239 | 1.53 / 1.07 / 1.17 | 1.53 / 1.07 / 1.17 | 1.53 / 1.16 / 1.26 |
| Cogentco | 1.55 / 1.18 / 1.13 | 1.57 / 1.57 / 1.27 | 1.51 / 1.51 / 1.49 |
| Interoute | 1.75 / 1.50 / 1.01 | 1.97 / 1.77 / 1.20 | 2.28 / 2.09 / 1.72 |
| Deltacom | 1.48 / 1.00 / 1.03 | 1.68 / 1.00 / 1.11 | 1.68 / 1.44 / 1.53 |
| AttMpls (25 routers) | 1.00 / 1.01 / 1.00 | 1.03 / 1.01 / 1.06 | 1.48 / 1.01 / 1.10 |

Random orders catch up at 40 to 80%. On Geant2012 no rollout gains anything. The order is made for one matrix, and was not tried on another.
The default order stays as it was, since scripts read it and this one takes 100 s of CPU on Corvel.

## Large inputs

CPU seconds on a busy host, with the same output before and after.

| | Before | After | By |
| --- | --- | --- | --- |
| `plan`, Corvel with 7,500 stubs | 160 | 2 | Cutting bridges out before searching; each stub had cost every source a walk of the map |
| `plan`, 4,200 routers | 76 | 47 | One search for sources with the same neighbours |
| `plan`, 400 routers in rings on rings, 10% upgraded | 12 (7 elapsed) | 10 (4) | Cures on all cores, and one planner for like pairs |
| `topology info`, 60,000 routers: double ring; ring with stubs; ring of doubled links | 14; 13; 29 | 0.8; 0.7; 0.6 | Regions of 256 routers, searched from their few gates, in place of bare chains |
| The same: a mesh of short chains; a bare ring | 42; 0.2 | 18; 0.4 | |
| The same: a random mesh; a torus | 23-29; 17-24 | 29-35; 33-34 | Still quadratic, as no region has few gates, and perhaps slower |

A first version kept the distinct far routers in a set, and took over 138 s on the short chains.
`topology convert`, `config generate` and `config check` are linear: at most 9 s for 60,000 routers.
Left alone: 1,320 routers in rings on rings, 20% upgraded, take 67 s, five sixths of it in the routers' own searches, which prove 17,000 pairs impossible.
