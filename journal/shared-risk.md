# Pairs that share the fewest risk groups

In a trial, two fibres in one trench were reported as disjoint. With trenches and ducts drawn over Corvel (`paths_risks`), 91% of the
link-disjoint pairs shared a group. The pair that shares fewest is NP-hard to find, and must also be carriable.

## The stages

1. One pass from the source finds the groups that *every* path to each router crosses. A pair that shares only those is the best, with no search.
2. Each path is found again with the other's groups made dear, in turn, while that helps.
3. The complete search for a pair takes a shared group as one more kind of clash: one path avoids it, or the other does, or it is conceded.
   It is asked for one group less until it proves that impossible. A proof serves every destination behind the same obstacle.

The third runs only in reviews, so that no hard destination delays another's first pair.

Each stage alone, as groups shared by all pairs together, and the median CPU seconds of a source. The host was busy, and the third stage was still the one by hitting sets.

| Drawn | Pairs | Links alone | 1 and 2 | All three |
| --- | --- | --- | --- | --- |
| Trenches, 420 routers, half upgraded | 2,050 | 6,951 in 0.001 | 1,262 in 0.004 | 1,262 in 0.005 |
| Trenches, 4,200 | 6,171 | 53,661 in 0.04 | 3,531 in 0.26 | 3,529 in 0.27 |
| Tunnels between a tenth of 420 | 168 | 1,636 | 46 in 0.002 | 38 in 0.002 |
| Tunnels between a tenth of 4,200 | 415 | 4,932 in 0.01 | 25 in 0.04 | 25 in 0.04 |

The second stage does nearly all of it. The third makes the answer equal brute force's on each of 10,000 small graphs.

## What failed

**Hitting sets** (`experiments/hitting-sets`). Each failed search names groups of which one must be shared, and the next concedes a smallest set with one of each.
That looked right, since the proofs for separate obstacles add up. But on a graph of under 14 routers with dozens of groups it had made 122 proofs when its
work ran out, and it finds no better pair before it finds the best: it kept one that shared 11 groups, where 8 was possible. Pruning by dominance and by a
lower bound did not mend either failing graph. Conceding inside the search is less code, and improves the pair as it goes.

**Bounding only the third stage.** The second was thought cheap. With each link of 4,200 routers in two of 64 groups, at random, a source still took 93 million of work.
No tree guides a search past such penalties. Both stages now draw on one allowance for each destination, with a thousand allowances in hand.

## Under load

Prices could move a pair's two quarters to any link-disjoint pair, and so back into one trench. They now choose only among pairs that share no more than the planned one.

## On running routers

Five routers, three silent cuts of a trench that holds the two shortest ways, and 1,000 packets a second of each kind. Packets lost at each cut:

| | No groups stated | Stated | Stated, with 0.8.0 in transit |
| --- | --- | --- | --- |
| Spread | 29, 25, 31 | 17, 18, 16 | 15, 14, 17 |
| A class that keeps to the shortest way | 30, 27, 31 | 22, 45, 50 | 49, 44, 49 |

The second row is a cost that was not foreseen. The likely cause: the trench's second fibre no longer carries the pair, so it is found out by a poll, after the
first, and the class moves to it meanwhile.

That cost was gone when it was measured again, after cuts had come to be [proved by a way round](witness.md). The class lost:

| | No groups stated | Stated | Stated, and [kept off a failed link's groups](../experiments/struck-groups) for 300 ms |
| --- | --- | --- | --- |
| All upgraded | 23, 24, 24 | 26, 25, 24 | 25, 25, 23 |
| With 0.8.0 in transit | 21, 24, 25 | 23, 27, 22 | 21, 25, 21 |

The last column was built before the second was measured, which was the wrong order. It gains too little to keep. With three such networks on three cores, it lost 54 to 72 packets against 44 to 79 without it.

With no groups, `paths_churn` at 4,200 routers took 1.09, 1.28 and 1.61 ms a change, against 1.76, 1.17 and 1.59 for 0.8.0, in turns. The host was too busy to show a small difference.
