# A long link that began to lose was left after 4 s

**Found by** an independent model-run test of the links.

**How it showed.** A link of 300 ms that began to lose 20% was graded after 4.3 s, and 4% of packets were lost meanwhile beside a clean way. One of 150 ms that lost 40% of voice took 3.7 s. A full link that began to lose 3% was never graded.

**Cause.** The only way to tell the link's loss from an overrun was to slow down and look. The meter allowed six round trips for that, and the rate controller does not slow down for a slight loss at all.

| Tried, at 300 ms and 20% | Graded after, at the median |
| --- | --- |
| As it was | 4.3 s at 2 Mbit/s, 3.9 at 10 |
| Believe the controller's first dip | 3.5 s and 1.4. At 2 Mbit/s the dip itself comes late. |
| Believe loss that begins though no class has sped up (chosen) | 1.1 s and 1.0; for voice alone, 0.7 |

**Fix.** `SuddenLoss` compares what each class sends with the calm 1.5 s before. It judges once, before the sender's own answer shows. Only a link that is too long to examine in time acts on it at once, and only if repair cannot hide the loss.
On a full link it makes a slight loss count if that never pauses, as the loss from testing a policer does.

**What went wrong first.** Real routers left the link at 1.1 s, and came back 4 s later. With no traffic the controller never ends its suspicion, so the polls' losses were excused. They now count on a graded link.

**Tests.** `Grades.ComeInTime…`, `Grades.FindASlightLossThatBeginsOnAFullLink`, `Grades.SpareALongLinkWhosePolicerASurgeMeets` and `Room.ALongLossyLinkIsLeftInTime`.

**Cost.** On a link of over 83 ms, a policer that shrinks, or whose bucket hides a steady excess for over 1.5 s, now looks like loss. The link is then left in both directions.

**Left.** Loss that begins together with its traffic, or that a full link has had all along, is judged as before.

An independent model-run test then met that cost, and [most of it is mended](bug-bucket-graded-lossy.md).
