# Traffic stays on a starved router

- **Found by** a run of 4,200 routers, in which one machine was 80% stolen, and traced by an independent model-run review of the design.
- **It showed** on five real routers with two ways. One router was stopped for 50 ms of every 51, and its neighbour went on shedding while the other way stood idle.
- **Cause.** A starved router's links deliver, so rule L9 kept them up and shed the excess. No rule read that.
- **Fix.** A router that is not late itself reads what it sheds as loss behind a pace. Rules B6 and B7 then do the rest: they compare the way round, try it, probe, and back off.
  A late router counts nothing, so a host on which all are starved moves no route.
- **Not built.** A starved router could drain itself, as with the overload bit of IS-IS. It would not know whether the other way has room, nor, once idle, whether it is still starved.
- **Test.** `test_traffic_leaves_a_starved_router_for_a_way_with_room`, which was an expected failure, and now also sees the link return; `StarvedNeighbor.*`.

With a first version, percent delivered in each second from the start of the starvation, one run each:

| Starved | | Times left |
| --- | --- | --- |
| One legacy router, by signals | 43, 70, then 100 | |
| One legacy router, by 40 busy loops on its core | 43, 18, 57, then 100 | 1 in 20 s |
| One upgraded router, by signals | 39, 80, then 100 | 1 in 14 s |
| A router on each way | 18, then 27 to 41; without the fix 20, then 30 to 41 | 3 in 14 s, for 1.1 s at most |
| The egress | 1 to 3 | 1 in 14 s, for 0.8 s |

That version kept a neighbour that cost under a fifth of the traffic, as B6 keeps a link that is only full. But no router has a rate that it ought to be full at, so any lasting shedding now counts.

An independent model-run reading found that a link left under a flood larger than its own rate was probed for that flood for ever. The flood is now forgotten after 10 s.

## It came back after ten seconds

The test on real routers asked for only 3 clean seconds. Asking for 20 showed that forgetting the flood was a bug: a link that had carried nothing else was then expected to carry nothing, and returned with no probe. Both of two runs shed about 250,000 packets again, after 11 to 13 s.

The link is now still expected to carry twice what the starved router took, or the flood if that is less. Of four runs, one returned once in 22 s. `StarvedRouter.IsLeftWithinTwoSecondsOfTheFirstLossAndForAsLongAsItStarves` holds the 20 s on a real link in virtual time, and fails without the fix.

**Cost.** A link of no stated rate that is slower than both the flood and twice what was delivered stays out for a minute, or until it is needed. An independent model-run reading found that it had stayed out for good, since each failed probe renewed the verdict. After a minute the probe now asks only for about what was delivered (`StarvedNeighbor.IsInTheEndProbed…`). So a router that starves for minutes can get its traffic back for a moment in each.

**Left.** Shedding raises no price, so flows on explicit paths stay if they lose under a tenth. A starved neighbour is kept if its sender is late too.
One that is short by under a third passes its probes, and gets its traffic back every few seconds. Probing for more than the traffic would keep a mended link out that is only a little faster than that. See `StarvedRouter.Still...`.
