# Pairs stopped spreading beside a path that others overload

**Found by** an independent model-run test of [the fix for thin second paths](bug-thin-second-path.md). 11 of 32 pairs with 300 flows used one path, against none of 16 on 0.9.0.

**Cause.** A floor fell with its link's price. Where the load cannot move, the price goes to its cap, and so every pair kept one flow in 256 there for no gain.

**Fix** (rule B4). A floor stops at a twentieth, unless the link floods that it thins floors. `FloorWatch` ends that when the link still drops without them, and compares its load with and without. Any later change of the load starts a new comparison.

| Not built | Why |
| --- | --- |
| A floor by the pair's own traffic, or by its number of flows | Many small pairs overfill one thin link together. |
| A twentieth again at the highest price | The twentieths can then hold the price there after the others have gone. |
| Counting pairs' packets on the link | Other pairs with no room look the same, and it adds work for each packet. |

**Tests.** `Room.APairKeepsATwentiethOnAPathThatOthersOverload`, also beside TCP, and `Room.ASecondPathThatOthersOverloaded…`. On real routers, `test_a_pair_keeps_a_twentieth_on_a_path_that_others_overload`.

**What went wrong first.** The second test lost 0.1 to 0.2%, for faults that a thin path always had. A link of 1 Mbit/s aimed at 96% of its rate and was paced at 93%. Its price fell halfway to 6.5 on a count that was low by chance, and rose again with a gain that had collapsed.
All three are mended, and none of 144 simulated runs with such a second path now loses 0.1%.

**Cost.** A pair's twentieth loses packets on the overloaded path, as on 0.9.0. A link of an older router never thins floors.

**What is left.** A link that TCP holds at a price between 6.5 and 8 keeps floors at 1 to 5%.
