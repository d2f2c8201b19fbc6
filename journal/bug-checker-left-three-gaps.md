# The checker passed any loss in an overload, a lapse of spreading, and any route of a downgraded packet

**Found by** a model-run reading of the project's history, and a model-run review of the [first fixes](bug-checker-passes-broken-runs.md). Doctored runs showed each.

## Overloads

**Cause.** The share lost could be the factor less 1, which is everything from a factor of 2. And the 250 ms before an overload excused what any link lost, a lossy one too.

**Fix.** The network must deliver 1/factor of the packets, which is what it had to carry before. Each further full link on a packet's default route divides that again,
since queues in a row each drop their share whatever routers do. The earlier loss is excused only on a healthy link.
The fear that this would time the host was too great: the slowed hub of `overload-small.toml` carried 2.7, 2.9 and 3.8 times what it owes.

**Tests.** `Recovery.AnOverloadedNetworkMustCarry…`, `InAnOverloadEachFullLink…` and `AnOverloadExcusesNothing…`. `TakesOverloadAsAChange…` had asserted that total loss passes, and now asserts it only of the 2 s after each end.

## Spreading

**Cause.** Only a flow's first and last packets were kept.

| Rule for the rest of the window | |
| --- | --- |
| Any 64 flows in a row, or each block of 64 | Not built. A block fails by chance up to once in 50 million, and a soak has up to a million blocks. |
| Any two blocks in a row | Not chosen. A probe fills them in 128 ms, and a late host's false alarm rightly moves flows for up to 700. |
| Two or more in a row, for over 1 s | The first choice. Shorter lapses passed, whatever their cause. |
| Two in a row; for over 1 s if any router's trace shows a link's status changing about then | Chosen. An alarm anywhere counts, since it can move the default routes that carry a path (`Spreading.StillMayLapse…`, expected to fail). |

**Test.** `Spreading.MayNotLapse…` and `MayLapseAfterAnAlarm…`. **Cost.** 24 bytes for each packet of the source that a thread is judging.

## Downgraded packets

**Cause.** Traces do not say what a router had heard, so only the simulator judged these routes. True shortest paths in quiet windows would judge next to nothing,
since packets are downgraded during changes.

**Fix.** Each link gets the lowest and highest cost that anyone can have held in the last 4 s: from the scenario, and unusable if either end recorded it as not up.
A hop passes if, at the lowest costs, it is no longer than the best way at the highest. That needs no new record, so older saved runs are judged too.
It does not judge ties, routers that were lately cut off or restarted, or runs with `fast_reroute`.
It also lets one link be cheap for the hop and dear for its rival (`DowngradedRoute.StillPasses…`, expected to fail). Ending that takes a search over mixtures of costs for each hop, which was not built: the simulator judges the same code by what each router had heard.

**Tests.** `DowngradedRoute.*`. With the planted bug `reroute-though-off` in 40 real routers, it failed 3 of 338 downgraded packets, in a run that the earlier checker passes.
It failed none of 1,000 drawn schedules, nor any of `scenarios/faults/` on real routers. **Cost.** With all three rules that check took 1.43 s of CPU against 1.27, in one run each.
