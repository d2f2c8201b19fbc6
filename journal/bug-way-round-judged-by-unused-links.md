# A link that the traffic would not take kept it on a faulty one

**Found by** [the drawn stories](no-loss-beside-room.md), and by an independent model-run test on real routers. An idle spare of 1 Mbit/s beside a shrunken link kept 64% of the traffic from an idle way to its destination.

| Cause | Fix |
| --- | --- |
| Only the route to the neighbour was judged. Traffic may go further, or come from a router on that route. | A link that it may miss is tried. One that is overrun already is judged by whether it is offered more (rule B7). A lossy link's need is tried likewise. |
| Nor were routers further back asked, which may have a way that avoids both links. 64% was lost for good. | One search from all of them at once looks for such a way. It may find one between routers that never used the link, which costs only a trial. |
| A link that the traffic had been seen to miss was blamed again when others loaded it more. Seed 10314 lost 45%. | What has held throughout the trial stands. |
| For 350 ms, a shared prefix stayed with its old owner, as after a possible false alarm. That overran the thin way, and ended the trial. | Only a suspect or failed link holds an owner back (rule T5). |

**Tests.** `Room.AThinWayToTheNeighbor…` and `Room.AFullLinkThatTheTrafficWouldNotCross…`. On real routers, `test_a_thin_way_to_the_neighbour_does_not_keep_traffic_that_goes_further`. The three cases that the independent test reported now hold, in one run each.

**What went wrong first.** An overrun's figures came from three readings, and were now and then off by a tenth. That passed for the traffic's arrival. A lasting overrun now uses ten.

**Cost.** Where the traffic does need the thin link, a failed trial of about 0.4 s is repeated once a minute, even if `capacity_mbps` is stated. A lossy link's can take about 2 s.

**What is left.** Traffic that is TCP, or under 15% of an overrun link's load, cannot be seen there, and so is taken to cross it.
