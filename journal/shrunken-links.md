# Default routes stayed on a link that had shrunk

**Found by** the simulator's campaign, and by independent model-run tests of routing and of a recorded run. A legacy triangle whose direct link fell from 8 to 4 Mbit/s lost 2,693 of 5,000 packets from 2 s on.

**Cause.** Only prices answered load, and only upgraded routers follow prices.

**Fix** (rules B6 and B7). `ShrinkWatch` costs the link out. That raises three questions:

| Question | Answer |
| --- | --- |
| Is it faulty, or busy? | Faulty only if it delivers clearly less than its `capacity_mbps`, or than it has before. A burst on a sound link changes no cost, so it cannot latch multipath off, as in 0.6.0. |
| Has the way round room? | Nobody can know beforehand. But every router floods its prices, so one that fills is seen, and the link returns. |
| Is it mended? | It is padded, which keeps its rate finder at work. No customer's packet is risked, and 0.7.0 takes the padding for an empty report. |

The second answer also ends the hold-down of a flapping link whose way round is full, which lost packets for 3 s.

In the simulator, three seeds each, in seconds:

| Traffic, and new rate, in Mbit/s | Costed out after | Back after its mend |
| --- | --- | --- |
| 3 to 2; 8.6 to 6, 4 or 1; 40 to 10 or 2 | 0.6 to 1.3 | 0.6 to 1.4 |
| 2 to 1 | 1.8 to 1.9 | 0.8 to 1.5 |
| 2 to 0.5 | 0.8 to 0.9 | 2.5 to 2.6 |
| 8.6 to 4, at 40 ms one way | 1.3 to 1.4 | 1.1 to 1.5 |
| The same at 150 ms | 2.1 to 2.2 | 1.6 to 1.8 |

The triangle of real routers now loses none of its 5,000.

**What went wrong first.** The verdict waited for a confirmed rate. That took 2.7 to 4.3 s after a deep fall, and once 5.3 s on rough hosts, where a rate comes and goes. It now goes by acknowledged bytes, and waits for the rate only above 40%.
It then came before prices had had their turn, and moved traffic to a way that was about to fill: 3 of 40 runs of three shrinking ways broke promise 3, and none once it waited for the link's own price.
And under long timers a cut link was taken for shrunk, so a link must now have delivered something. Only a queue behind the link's own pace counts, since a busy host has others.
With traffic both ways, the link was often graded lossy first, and came back after 3 s. That grade now brings the verdict with it.

**Tests.** `WatchedLink.*` and `tests/e2e/links/test_shrunken_links.py`.

**Cost.** The link is kept full of padding for up to 10 minutes, and is left in both directions. Where the way round is smaller still, more is lost than before, for the 1.1 to 1.5 s until the link returns, and again at each ever rarer retry.

**Kept, though it can harm.** Independent model-run tests of the verdict found five faults in it. These are packets lost on real routers, one run each:

| Case | 0.7.0 | Now |
| --- | --- | --- |
| 8 Mbit/s over a link that falls to 3, beside a free way round, while [a link elsewhere fills](bug-bystander-returns-shrunken-link.md) | 580 a second, for good | None |
| [A policed class](bug-policers.md), in 37 s | 2,490 | About 1,400 |
| 8 Mbit/s over a link that falls to 5 one way. Its sound direction carries 10, and has a way round of 4. Only sound traffic is counted. | None, as no route moves | 393 at the verdict, and 474 at the retry |

The last is a regression, and stays: it lasts under a second each time, ever more rarely, where the old fault had no end. No rule on what routers know can avoid it.
Until traffic has tried it, a way round with no `capacity_mbps` looks the same whether it has room or not. Costing out one direction alone would spare the other, but 0.7.0 takes
the worse of a link's two conditions for both, so routers of the two releases would disagree on routes for as long as the verdict stood. That was not built.

Another find was a link of 1 Mbit/s whose only way round is a drained router. Of 32 seeds in the simulator, 3 hold on 0.7.0, 15 just before the verdict and 15 now, with 3,730, 3,005 and about 2,200 packets lost.
In the two failing seeds that were traced, the drain gave the link far more than it had ever carried, and it had kept about 80% of that: the first point below.

**What is left.**

- A link that never carried more and has no `capacity_mbps`, or that keeps over 80%, is taken for sound. Legacy routers have no remedy for a sound link that is too small: all of a destination's traffic takes one shortest path, so a cost moves all of it or none.
- A link that is overrun both ways can die of silence while it is padded, as in one of six runs. The verdict outlasts the session for that reason.
- The campaign leaves room only on links that become slow in a schedule's first 500 ms. Seed 50 has one, and breaks promise 3 without that.

**Since 0.9.0** this is [done another way](leaving-a-link.md).
