# `config generate` lost settings, and made drains last

- **Found by** independent model-run tests of link keys, of the operator's tools and of planning.
- **It showed** in four ways. One `capture.*` reset the others. A roll without the inventory reset a capacity, and rolled the inventory's keys, which the next run swapped in one step. A live map turned a drain into the largest cost. By reading, `[igp]` also reset an `encrypt` that it did not state.
- **Cause.** Two tables were replaced whole, and nothing said which values an inventory had given.
- **Fix.** `capture` and `igp` are merged by key. `network.given` lists what an inventory gave in place of the map or a roll. In a folder without it, a roll keeps capacities, tags and risk groups, and takes ids below 100 for the inventory's. A live map is refused, since it also lacks failed links and has costs that were set by command. `topology convert` refuses one whose links it would cost out.
- **Tests.** `GivenSettingsTest` and `KeyHistory`.
- **Cost.** One more file in the folder.

An independent model-run test of the first fix found that later values in the map were ignored. The record now has the map's value that was replaced.

That let an edited map replace the inventory's values in a run without it, as the next such test found. The record now also says what the last inventory gave, and only a run with an inventory changes that. It also found that a returning router's ports lost the inventory's capacity, and all their settings if they had no `neighbor_id`. `KeyHistory.DrawnRunsWithoutTheInventoryEndAsWithIt` and `APortThatNamedNoNeighbor…` show these.

A link that left the map alone, and came back, still lost its settings, `encrypt` among them. Every removed port is now kept (`KeyHistory.AReturningRouter…`).
An independent model-run review found that two kept ports could then have one far end, which made their file unreadable (`KeyHistory.ACircuitMayMove…`).
