# `plan` said that traffic fitted where routers dropped it, and the reverse

**Found by** independent model-run tests of the planning tools and of the operator's commands.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 19 Mbit/s "fitted" a link of 20 that dropped 8%. | The capacity compared customers' bytes with the wire's rate. | Each demand counts its headers, and each link its pace (`link_room.hpp`). |
| It lost 5.85 of 60 Mbit/s beside a thin second path, and routers none. Elsewhere it forgot that path's floor. | Loads came from a model of prices that knew no pairs. The capacity had its own floor of 5.5%. | [The routers' own code runs](plan-runs-the-routers.md). The model takes pairs and the floor from it. |
| It lost 0 where routers lost 18 of 20 on a standby link, and the reverse at a drained router. The map drew one path of two. | A live map turned such states into the largest cost. | Costs stay. `EdgePenalty` gives routers and the plan the same penalties, and a drained router has its own view. |
| `--without a,b,1` failed the other parallel link. | Links were counted after sorting by port. | They keep their place in the file, and their real ports. |
| Traffic crossed 299 hops, or a link at OSPF's largest cost. | Neither limit was known to it. | Both are the routers' constants. |
| `"mode": "Legacy"` and `"standby": "true"` were misread in silence. | Live files had a lenient reader of their own. | They use that of maps. An unknown key gets a notice, since later releases add some. |

**Tests.** `test_plan_inputs.py` and `test_plan_against_routers.py`. **Cost.** None for routers.
