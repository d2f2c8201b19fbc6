# Policers were not paced, or not steered round

## A policed link

**Found by** an independent model-run test of the edge. Four BBR streams got 21 Mbit/s through a policer of 50 with a bucket of 256 KB, and the link was graded lossy.

**Cause,** as the model showed it. The bucket makes the first rate too high, so the trial does not end the loss. With no queue to be seen it did not go slower, and the loss was tolerated from then on.

**Fix.** A trial also goes slower once if its rounds take under 50 ms, which makes that cheap. One run on real routers then gave 44 Mbit/s, as with `capacity_mbps`. **Test.** `TrueRate.*/SlightlyOverAPolicer`.

A second independent model-run test found that longer links still collapsed: 45 of 80 in the model, against 33 before. A trial now also goes slower if half is lost, which left 15,
or if it has halved the loss; and a tolerated loss that a trial ends is tolerated no more, which left 13. **Test.** `Rate.IsFoundBehindAPolicerOnALongLink`. **Left.** `Rate.StillIsMissedBehindALargeBucketOnALongLink`.

A tolerated loss of 55 to 76% also kept itself up, since every later pace made up for it. A trial that begins at a loss of over half now forgets it: 13 of 250 policed links collapse, against 25.
Going straight to the delivered rate left 20, and tolerating only the trial's own loss 25. **Test.** `Rate.AFloodsLossIsNotToleratedForGood`.

## A policed class

**Found by** an independent model-run test against a record of packets. A class that was limited to 2 Mbit/s on one link lost 35% of all packets for good, beside a way with room.

**Cause.** The class's own pace reached neither the link's rate nor its price, and its queue gave packets up without refusing any.

**Fix.** The balancer is told what the link carries, of the present mix of classes, when that class is full. Its queue refuses at 500 ms. Two runs then lost nothing from 10 to 20 s after the limit, and about 650 packets before.

**Failed attempts.** Without excusing the class's losses the link was graded lossy, and came back again and again. Without the refusals the price stopped at a pair's floor, and 2.5% was lost.
Excusing every class's losses hid a lossy link, and a finder that ignored all delay kept a deep queue full. A model-run review found both.

**Test.** `Rate.AClass…`. **Cost.** A price moves the flows of every class.

## Legacy routers stayed with a policed class

**Found by** an independent model-run test of the links, and by playing it again after a first fix. 6 Mbit/s of EF met a policer of 2 between legacy routers, and lost two thirds for good. 0.7.0 loses 4 to 9%.

**Cause.** The class's pace ends the loss that got the link graded, and only upgraded routers follow prices. The link had been found shrunk, but padding passes such a policer and it flapped. The first fix stopped the flapping by ignoring the class's queue, which left no remedy at all.

**Fix.** A link that keeps dropping behind a class's pace has shrunk (rule B6), and stays out for 4 s at least. Its time out goes on growing if a grade comes between.
**Tests.** `WatchedLink.OneThatDropsASmallClass…` and `test_a_link_that_polices_one_class_is_costed_out`.

**Cost.** Every class leaves the link. So lower effort does not count: a backup that fills its intended limit must not move the rest.
Nor does the default class: an independent model-run test of routing showed that bursty TCP loses alone on a link that is only full, which was then left. Assured traffic beside twice as much expedited may still do that. **Left.** Each retry loses the class's excess for about a second.
