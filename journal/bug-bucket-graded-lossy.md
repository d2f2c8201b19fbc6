# A surge into a policer's bucket got a long link graded lossy

- **Found by** an independent model-run test of [the rule for sudden loss](bug-long-lossy-link-left-late.md).
- **It showed** on a link of 250 ms with a policer of 10 Mbit/s and a bucket of 200 or 400 ms. It was called lossy 3 s after its traffic rose to 10 or 11 Mbit/s.
- **Cause.** The bucket hid the excess for longer than the 1.5 s that the rule looked back, so the loss seemed to begin with no rise in traffic. Two rules then believed it: the one for long links at once, and the one for even loss 3 s later.
- **Fix.** While a policer drops, it passes exactly its rate. So the last 12 s of arrivals are played through a bucket of that rate, and sudden loss is believed only if 400 ms of bucket could not have passed them. A link that was already full has no tokens saved, and what a dip loses counts in any case.

| Tried, in the model of one link | Result |
| --- | --- |
| Only the rule for long links waits | Graded at 6 s instead of 3, by the other rule |
| The bucket is sought for as long as the loss lasts | The sender's dips pass for a lower rate, and so a deeper bucket |
| Only for 0.6 s | Real loss of 20% is at times graded after 4.3 s |
| For 1 s (kept) | That is graded within 1.7 s in 120 of 120 runs, with a limit of 350 or 450 ms |

- **Test.** `Grades.SpareALongLinkWhoseBucketHidesASurgeForSeconds`.
- **Cost.** 2 kB for each link. Real loss of share p that begins within about 0.4 s / p of a rise in traffic waits for the sender's dip, as on 0.9.0: up to 4.4 s for 10% that begins 2 s after its traffic.
- **Left.** A bucket of 400 ms or more. Until the sender has slowed down, it cannot be told from a link that loses 20% from 2 s after its traffic began, and that one loses more packets. `Grades.StillFallOnALongLinkWhoseBucketHoldsHalfASecond` shows it.
