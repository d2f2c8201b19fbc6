# Checks that could pass a broken router

**Found by** an independent model-run reading of the tests and the checker, and a model-run test of the lab.

| What passed | Cause | Fix |
| --- | --- | --- |
| A loop in the extra draws of an expected failure | Any failure counted as the known one | Every batch of runs is checked for other kinds |
| A defect in a run that also broke recovery | Defects were read only if no promise broke | Both are read |
| Use of a failed link, in the gates on rates | It is a violation of recovery | The simulator also reports it as a defect |
| A lapse of spreading after any change of cost anywhere | The excuse was tied neither to the pair nor to the truth | It takes a link of the pair's paths that the scenario impaired, or shrank until it was full |
| A pair that a sound link's raised cost made uncarriable | Only advertised costs were searched | It must be uncarriable at the true costs too |
| `--fit` and `--thin`, with twice a link's rate offered | They lowered the traffic but not stated rates | They refuse, and `--fit` notes itself in the report |
| The upgrade tests | They skipped, or ran one build against itself | The releases are built from the history |
| A trench cut on real routers | It asserted only the number of changes | It asserts the verdict |

Scaling stated rates with the traffic was the other cure for lighter runs. Beats, probes and flooding do not scale, so the verdict could still differ.

**Tests.** Three new `Spreading` tests and `test_less_traffic_may_not_hide_an_overload` fail on 0.9.0. `MayLapseForASecondAfterARouterRaisesACostByItself` asserted the wrong excuse; its link is now impaired, and its old case must fail.

**Eased limits that are back, as expected failures.** A proof within 18 ms after stalls, and 10 ms at the worst moment of a link's stall. The router has not been mended for either.
The test of terminal injection lost its ESC rightly: the configuration refuses control characters, and a test shows that.
