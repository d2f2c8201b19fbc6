# Pairs stopped spreading beside a path that others overload

**Found by** an independent model-run test of [the fix for thin second paths](bug-thin-second-path.md). 11 of 32 pairs with 300 flows used one path, against none of 16 on 0.9.0.

**Cause.** A floor fell with its link's price. Where the load cannot move, the price goes to its cap, and so every pair kept one flow in 256 there.

**Built, and undone** (`experiments/spared-floors/`). A floor stops at a twentieth, unless the link floods that it thins floors. `FloorWatch` ends that when the link still drops without them, and compares its load with and without. Any later change of the load starts a new comparison.

| Not built | Why |
| --- | --- |
| A floor by the pair's own traffic, or by its number of flows | Many small pairs overfill one thin link together. |
| A twentieth again at the highest price | The twentieths can then hold the price there after the others have gone. |
| Counting pairs' packets on the link | Other pairs with no room look the same, and it adds work for each packet. |

Pairs then kept a twentieth, in the simulator and on real routers. But the guess that thinning gains nothing there was wrong, as an independent model-run review pointed out.
Beside an overload of 15%, a twentieth loses 0.7% of the pair's packets, and one bucket 0.05%, which keeps promise 3. Delivery comes first, so the thin floor is back.

**Fix** (rule B4). No share can give both: 300 flows need 4.5% to spread surely. So the source watches its samples, and if the thin path has had none for a second, it moves one live flow there.
That is the smallest of 256, so it is no more than the one bucket would have been. A pair whose bucket has a flow gets no other.

**What is left.** A pair with under 256 flows gets no token, since one of them could lose more than promise 3 allows. Flows of a few packets each are over before they can be moved.
A small pair at a very busy router has few samples, and so gets its token late.

**What was kept.** Its tests found three faults of any thin second path. A link of 1 Mbit/s aimed at 96% of its rate and was paced at 93%. Its price fell halfway to 6.5 on a count that was low by chance. And it rose again with a gain that had collapsed.

**Tests.** `Room.APairLosesNextToNothing…` and `Room.ASecondPathThatOthersOverloaded…`. `Balancer.OneOf300Flows…` and `Balancer.NoFlowOfMoreThan…`.
