# Schedules and scenarios that were known to fail were played by no test

**Found by** a model-run reading of the project's history.

**Cause.** CI played seeds 1 to 200, whose schedules change whenever the drawing does. Failures beyond those were noted and not kept.

**Fix.** `tests/sim/schedules/` keeps 16 as files, and `tests/e2e/promises/test_schedules.py` plays them and the small scenarios. Each was tried with 20 draws of the hosts' timing:

| Folder | Failed | Test |
| --- | --- | --- |
| `mended` | None of 10 schedules, in any draw. | Each must hold. |
| `recovery` | Seed 702247 in 17 draws, 83000733 in 3, 83000502 in 1. | Expected to fail. |
| `spreading` | Seed 702181 in 9, 5276 and 6001 in 2 each. | Expected to fail. |

`impairments-small.toml` failed with 3 of 40 seeds, and is expected to fail: twice on its link of 0.5 Mbit/s, and once with a router that never came to rest.
Seeds 1735 and 6017 are as 0.7.0 draws them, which may differ from what once failed. A schedule that fails in few draws is not tested alone, since any change of timing can flip it.

## Thirteen more

A campaign of 4,000 left twelve failures unsaved, and the drawing avoids seed 50, which is saved with its link at the 2 Mbit/s first drawn. Eleven were shrunk by leaving out events.

| Trigger | Seed: failures in 41 draws, when saved |
| --- | --- |
| The only way is a link of 1 or 2 Mbit/s, and the router drops packets while it is under 95% busy | 1300618: 41, 1302386: 41, 1301479: 40, 1200400: 28 |
| Traffic stays on a link that has shrunk | 1301645: 34, 1200205: 12, 50: 3 of 5 |
| A link reorders half of its datagrams | 1300799: 21, 1300273: 4, 1300262: 3 |
| Bursts of 30 at 40% loss | 1301345: 1 of 5 |
| Stalls that lose packets get sound links graded lossy | 1301769: 6, 1200992: 1 |

One expected failure for a whole folder hid which schedules a fix had mended. Now each that fails in 15 draws has its own, and `tests/e2e/support/schedules.py` sorts them.

## Ten thousand fresh ones

From seed 7,000,000, 23 broke recovery and one spreading. All are saved. They were sorted by playing each ten times without its rate limits, and without its losses.

| It needs | Seeds, less 7,000,000 |
| --- | --- |
| A slow link | 914, 1338, 1643, 2067, 2128, 2673, 2676, 2730, 3643, 3738, 3989, 6211, 6282, 6675, 6928 |
| A slow link or a lossy one | 4171 |
| Only a lossy link | 2829, 6076, 6400, 8301, 8916, 9000, 9599. With 6076's one link that loses 40% at random, 0.7.0 lost no packet in ten draws, and that build up to a quarter. Since chance runs of losses no longer pass for a flood, the ten lose 3 packets in all. |
| Neither: the checker is wrong | 7103. It takes a link that drops large datagrams as costed out, where routers rightly use it with small ones. So it finds a second path that legacy routers would not carry. Not mended. |

[bug-eased-tests.md](bug-eased-tests.md) has the tests whose limits were eased.
