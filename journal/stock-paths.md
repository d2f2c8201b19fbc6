# Paths that cross no stock router twice

## The problem

Two tunnels that meet at a box often share the stock router beside it. In the prototype, 2 to 17% of second paths crossed one twice. The search knew of risk groups between a pair's paths, and of nothing within one.

Stock routers are a kind of label of their own. As risk groups they would have counted against a pair as much as links do, so that one shared link could beat three shared routers.

## Two searches

We guessed that the general search would drown. It starts from two paths that share no link, and here dozens of links lie on each fibre. So we first wrote [one for tunnels](../experiments/tunnel-search/README.md), which branches on physical links at once.
To have a figure to justify it, we ran the general one too, and threw away its pairs that crossed a router twice. It was nearly as good. Then we made a second crossing one more kind of clash in it, in ten lines.

| Pairs that spread, OSPF | Legacy `plantaind` | A search for tunnels, 2,000 tries | **The general search** |
| --- | --- | --- | --- |
| 60 drawn routers, 10% | 100 | 98.9 | 100 |
| Cogentco, 10% | 51.2 | 50.8 | 51.1 |
| Cogentco, 20% | 61.5 | 60.9 | 61.5 |
| Interoute, 10% | 83.3 | 82.1 | 83.3 |

Each row is six rollouts, with the same tunnels. Planning a tenth of Corvel for both protocols took 0.45 s with the first, and 0.49 s with the general search before the new clash.
The guess was wrong. The general search jumps back to the choice that caused a failure, and restarts. Ours did neither.

The quick searches skip a way that crosses a router twice, which covers detours and classes too. A held path is struck out when new labels make it do so.
