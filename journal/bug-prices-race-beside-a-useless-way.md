# Prices never came to rest beside a way that no source could use

**Found by** comparing `plan` with simulated routers. After a link failed, eight routers lost 2 to 4% for good, though their three ways were 83% full together. 0.9.0 did too.

**Cause.** A link raises its gain when its load does not answer, unless every way round has a price too. Here one way had none, but led through a legacy router that sent the traffic back. So three rivals each took the others' rises for no answer, and moved a quarter of a link at each step.

| Runs that lose over 0.1%, in the simulator | This network with evenly spaced packets, of 6 | Three ways at 93%, of 12 | At 96% | Several shrunken links, of 30 |
| --- | --- | --- | --- | --- |
| Before | 6 | 0 | 4 | 0 |
| The gain goes by the load just after the last step (`experiments/answer-after-a-step/`) | 1 | 1 | 6 | 3 |
| **It does not grow if the last rise ended the queue, and another link has risen since** | 0 | 0 | 4 | 0 |

With the lab's packets, which come at random, three seeds lost 1.5, 3.1 and 3.8% from 6 s on, and now 0.24, 0.44 and 0.19%.

**Test.** `test_prices_come_to_rest_beside_a_free_way_that_no_source_can_use`.

**Cost.** [An earlier try](price-steps.md) of a like rule cost AS1755 packets. In the model without packets, one run each, its cold start now loses 195 ms of traffic against 212 at a load of 1.65, and 372 against 442 at 1.8. `capacity-20` and `capacity-50` lose the same as before. Real routers were not run.

**What is left.** That is still over the 0.1% that is owed, so the test is an expected failure, which also bounds the loss. Three ways at 96% lose as before.
