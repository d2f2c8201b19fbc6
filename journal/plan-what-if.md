# Loads and losses in Mbit/s

**The problem.** `plan` scaled the traffic until it just fitted, so it gave the same answer for 5 and 500 Gbit/s, had no what-if, and nothing counted real traffic by destination.

## The model

| Option | Verdict |
| --- | --- |
| `LoadModel`, which runs every router's balancer in ticks | Not used. It holds every pair's routes, needs up to 80 ticks for each failure, and lets dropped traffic load later links: two full links in a row would lose the excess twice. |
| The price equilibrium at a fixed traffic | Right when links are full. It starts a pair with 5.5% on its second path, so two idle equal ways would show 94.5 and 5.5 where routers send 50 and 50. |
| The routers' planner and quotas for every demand, the equilibrium only for flows on links over 80%, then drops applied hop by hop | Chosen. A failure plans again only the demands that it touches. |

In 18 runs of 12 real routers it was within 1.2 Mbit/s of 102, with no fitted constant: see [benchmarks](earlier-benchmarks.md#planning). It was low in eight of the nine that lose anything.
That fits its taking a full link's datagrams to be full, but we did not confirm the cause.

`--each-failure` on `capacity-50.toml`, which offers 1.75 times what default routes carry, first took 0.65 s of CPU for each of 1,277 failures, mostly in searches for detours. Only the loss matters there,
so steering now stops once all fits, and is skipped if all fits at once. It takes 0.21 s each, with a thinner search for detours that came at the same time.
The first figure is of the first 300 failures, all routers, so the two are not quite alike.

## Demands

Workers count packets and bytes for each egress exactly. A sample would cost about as much, a decrement and a branch, and miss small demands. The router keeps no window: the command asks twice, so nothing is done while nobody asks.
