# A surge over ways with no stated rate loses past 2 s

**Found by** `test_a_surge_over_links_with_no_stated_capacity_spreads_within_two_seconds`, when an unrelated change moved the simulator's draws. 27 of 800 seeds failed, and 16 of 800 on 0.9.0. The test had passed by the luck of its three seeds.

**Cause.** Seven ways overflow one after another, and each takes about 0.3 s to learn its rate and get a price. The last is only slightly overloaded, and shows it late. The last loss comes after 1.6 s in the median, and 1.9 s at the 90th percentile.

| Tried | Seeds that fail |
| --- | --- |
| Searches every 100 ms | 7 of 252 |
| Searches every 40 ms, and price steps every 80 | 7 of 400 |
| Several ways from one search | 7 of 100 |
| That, with more even shares among them | 30 of 250 |
| The queue counted as load, to be drained in 1, 0.4 or 0.15 s | 2, 10 and 39 of 100 |
| The same for the first step only, in 0.8, 0.5, 0.4 or 0.15 s | 10 and 3 of 250; 0 and 18 of 100 |
| No drops in the first 0.4 or 0.7 s of a pace | 6 and 18 of 100 |

None moved the 90th percentile below 1.9 s, so none was kept. Even shares make every overload slight, and so slow to find. Probing a way before it gets load is untried.

**That guess was wrong.** Traces of each link's drops showed that the late losses were mostly on the first ways, as load came back to them from the later ones.

| Cause | Fix | Seeds that then fail |
| --- | --- | --- |
| PIE kept the flood's probability, and dropped a quarter of the packets at a load of 98%. | It forgets one of over 10% once the queue drains. | 4 of 200, against 5 |
| Other links' steps passed for a link's own answer. Its gain collapsed, and it took steps of 0.05 at a load of 110%. | A least gain while it queues beside a free way | 12 of 800 |
| Its queue stood at 100 to 200 ms, so any load that came back overflowed it. | A rise adds the queue's seconds. | 4 of 800 |

The last loss now comes after 1.45 s in the median, and the test is a plain one again. One seed in 200 still fails.

Aiming lower while a free way exists gained nothing, nor did a least gain of 2 or a step on one reading. Keeping PIE's probability from growing while a backlog drains did help, but made a mended link of 300 ms drop past 2 s.
