# The checker said `held` of runs that broke a promise

**Found by** a model-run reading of the project's history, and an independent model-run test of the tools that showed each on real routers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 65% lost behind a link of 20% loss in bursts, and 11% behind one of 10%. | A lossy path was allowed its raw loss, with a margin from the longest burst anywhere. | A link is owed one try, and as many more as fit in 500 ms, each a round trip and 50 ms apart. The margin for chance uses the path's own burst. |
| 99% lost behind `max_datagram = 1400`. | Such a link was owed nothing. | From 512 bytes up it is owed everything. Below that, its pairs make the run `not_judged`. |
| An unnoticed cut lost 1,500 untraced packets. | Any full link, anywhere, left them out. | Only one on the default route, or, if an upgraded router is on that, on some loop-free way. A traced packet that got across a full link is not excused for vanishing on another. |
| `overload = 1.0001` hid a cut. | An overload suspended the promise. | Failed links are judged in it, and so is the share lost ([since narrowed](bug-checker-left-three-gaps.md)). |
| A pair with 63 flows on one path passed. | It was skipped in silence. | Such pairs are counted. One that did not spread with seven eighths of the flows, or with a quarter if no pair was seen to spread, makes the run `not_judged`. |
| A 200 ms stall forgave 2,419 packets skipped later; a declared crash forgave a SIGSEGV 7 s later. | Neither excuse had a time. | Both have. |
| SIGSEGV during a `stop` passed, as did a death just before a `restart`. | Any ending of a stopped router was accepted. | Only the endings that were asked for are, and each event first looks for a death. |
| With the neighbours' traces deleted, 13 checks of a restart became 0. | Nothing listed the traces. | `host.json` does. |
| One stall turned off the simulator's check for detours at rest. | The waiver was for the whole run. | It lasts 1 s beyond a stall, and 5 s beyond an impairment. |
| The simulator believed a router's former costs on any link that had ever been in trouble. | Nothing expired. | A link is forgotten 2 s after it is mended. |

**What failed.** At first a router's own drop on a lossy path got no allowance for chance against the repaired figure. Seed 116 then failed:
an advertisement took 3 s to cross a link of 40% loss in bursts of 4, and 4 packets found no route. Advertisements meet the same dice, so
such drops fail a pair beyond chance, or, as before, beyond the raw loss. That slow flooding is the router's, and passes.

**What it showed.** With 0.7.0's routers, one more schedule of 4,500 failed: seed 2115, where a packet waited 1.1 s beside a size-limited link.

**Left as they were.** Spreading is judged by one flow on the second path, which is all that the promise asks, and over unimpaired links.
A restart is compared with what each neighbour held at link-up, since
later an older advertisement can rightly cross a newer one. Uncarriable pairs pass, and loops show only in traced packets.

**Tests.** New cases in `tests/check/`, `TrafficTally.*`, `TroubledPorts.*` and `tests/e2e/lab/test_lab_truth.py`. Two tests of `OnlyImpairedLinks`
asserted that the raw loss passes; they keep their figures, on links too long to repair. **Cost.** None measured.
