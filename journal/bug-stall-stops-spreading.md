# A stall or a false alarm stopped a pair from spreading

**Found by** the simulator's campaign (seeds 5276 and 6001), and by the main job on real routers, where a suspicion of 44 ms broke promise 4 for 1 of 77 pairs.

**Cause.** A suspect link struck out its paths at once, and routers on the way downgraded what was under way. A pair with no other pair then used one path for as long as the alarm lasted.

**Fix** (rule M7). A link is *in doubt* for the first 300 ms of a suspicion. `PairGuard` keeps a quarter of the flows on each path of a pair that has lost nothing else and has no other.
A pair's packets carry a *patient* flag, and wait at the first router that knows of the doubt. If the alarm is false they go on by their path. If it is true they are stamped anew at the source, and downgraded elsewhere.

They wait there, and not in the suspect link's queue, because of the trail rule: a packet that has gone down a ring to a real cut has no way back. So a cut loses no more than it did.

**Tests.** `Doubt.*` in the simulator, and `test_flows_spread_while_the_second_path_is_suspect`.

**Cost.** A cut makes some packets later. Over 80 cuts on the compass map in the simulator, the time for which a pair's packets were lost or late rose from 14 to 24 ms at the median, and from 26 to 124 ms at p90; it can reach 300 ms more than before.
325 packets were lost, against 350. Each worker may hold 1 MiB more. Beyond that, which a quarter of 110 Mbit/s reaches in 300 ms, packets go on at once and downgraded.
A router of 0.7.0 passes the flag on but does not wait, so it still downgrades what has reached it before the source hears.

**What went wrong first.** Packets that had waited were stamped anew when the alarm ended. The restored shares give the second path other buckets, so in a third of the runs none of them took it. They now keep a path that is still in use.

## Stalls that lose packets got a link graded lossy

**Found by** the same campaign. The pair then did not spread for seconds.

**Cause.** A stall's losses were excused for two round trips after its first answer. Its last polls are found missing only by the next answer, 20 ms later on an idle link, and three such stragglers made a grade.

**Fix.** The excuse lasts to that answer. **Test.** `LostData.StallsOfAnIdleLinkEarnItNoGrade`. The three kept schedules failed with 6, 15 and 84 of 200 seeds, and now with 4, 1 and 51.
Of 2,500 drawn schedules two broke promise 4, and now none.

**A wrong guess.** That the limit of ten excused periods was to blame. Lifting it changed no run.

**What is left.** A stall of 20 to 30 ms swallows one to four polls and raises no alarm. That is just what a burst of loss does, and three of those in 2.5 s must make a grade.

## Why a busy host raises false alarms, where 0.6.0 raised none

From reading both; it was not measured. 0.6.0 waited 45 ms, took any datagram from either thread as a sign of life, and tripled its limit for up to 10 s after one late neighbour.
Since 0.7.0 the limit is 20 ms, only the forwarding worker's answers count, and one stall buys little patience. So a worker that is kept off its core for 20 to 45 ms is now suspected. That is the price of finding cuts sooner, and was left.

## Stalls of 5 ms, four times a second

**Found by** an independent model-run test of the links. They lose 2%, and the pair stopped spreading after 2 s.

**Fix.** While repair hides all of the loss, what is lost within 10 ms counts as one loss towards a grade. That spared the busy direction, and real routers then stopped spreading after 6 s, since the idle one loses single polls.
Those now count with a lone run that the neighbour's data lost at the same moment. At first any run would do, and a link that lost half in both directions stayed in use for too long.

**Test.** `Grades.SpareALinkThatStallsOftenAndLosesWhatItIsSentMeanwhile`.

**Left.** An idle direction is still graded for stalls of 20 ms, and so is a link with too little traffic to lose runs.
