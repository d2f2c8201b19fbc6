# Schedules and scenarios that were known to fail were played by no test

**Found by** a model-run reading of the project's history.

**Cause.** CI played seeds 1 to 200, whose schedules change whenever the drawing does. Failures beyond those were noted and not kept.

**Fix.** `tests/sim/schedules/` keeps 16 as files, and `tests/e2e/test_schedules.py` plays them and the small scenarios. Each was tried with 20 draws of the hosts' timing:

| Folder | Failed | Test |
| --- | --- | --- |
| `mended` | None of 10 schedules, in any draw. | Each must hold. |
| `recovery` | Seed 702247 in 17 draws, 83000733 in 3, 83000502 in 1. | Expected to fail. |
| `spreading` | Seed 702181 in 9, 5276 and 6001 in 2 each. | Expected to fail. |

`impairments-small.toml` failed with 3 of 40 seeds, and is expected to fail: twice on its link of 0.5 Mbit/s, and once with a router that never came to rest.
Seeds 1735 and 6017 are as 0.7.0 draws them, which may differ from what once failed. A schedule that fails in few draws is not tested alone, since any change of timing can flip it.

[bug-eased-tests.md](bug-eased-tests.md) has the tests whose limits were eased. **Cost.** About 70 s of one core.
