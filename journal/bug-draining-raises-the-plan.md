# Draining a full link raised the planned capacity

Three ways of 10 Gbit/s cost 10, 20 and 21. With every router upgraded `plan` gave 1.79, and 1.91 with the cheapest drained.

**The wrong guess.** The figure was a gain over all-legacy routing, and that baseline moves with the map. It does, so `plan` now gives Mbit/s too. But here the baseline is 10 Gbit/s both times: the figures became 17.9 and 19.1.

**Cause.** `plan` runs the routers' own search. A detour could add to the default route at most the cost to the farthest router, 10, so the third way was barred. Draining made the second way the default, and the third came within the bound.

| Option | |
| --- | --- |
| A larger default `max_detour` | Not built. It moves the same fault to other maps. |
| No bound while the link is full | Not built. The detour lowers the price, and is then barred again. |
| Count from the dearest path that the pair takes anyway | Chosen. It needs no constant and does not depend on load. The whole map carries 25.9 Gbit/s. |

**Gain.** In the simulator, at 2.3 times the direct link's capacity, three seeds delivered 77 to 85% before and everything after. The plan for `capacity-50.toml` is unchanged.

**What remains.** Traffic to a legacy egress, or in transit, has no planned paths, so its bound still counts from the default route. And draining a thin link on a default route really does raise what a network carries.

**Naming the upgrades.** With demands in Mbit/s, `plan` doubles and then halves its way along the order by capacity to a beginning that fits. Trying each length would take an equilibrium for every router.
