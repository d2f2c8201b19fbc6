# A surge over ways with no stated rate loses past 2 s

**Found by** `test_a_surge_over_links_with_no_stated_capacity_spreads_within_two_seconds`, when an unrelated change moved the simulator's draws. **Open.** 27 of 800 seeds fail, and 16 of 800 on 0.9.0. The test had passed by the luck of its three seeds, and is now an expected failure.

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
