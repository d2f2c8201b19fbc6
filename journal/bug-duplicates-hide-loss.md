# Duplicates make a link's loss read as none (open)

- **Found by** independent model-run tests of the links and of stress.
- **It shows** on a link that loses 5% and duplicates 8%, and on one that loses 30% while a stranger repeats one datagram: both stay `up`.
- **Cause.** Every refused datagram is credited as a needless repair.
- **Tests.** `Duplicates.HideNoLoss` and `Duplicates.ARecordedDatagramHidesNoLoss` are expected to fail.
- **Failed attempts.** Reports named the latest duplicate, and then the latest four, and only those that had been repaired were credited. Both showed the loss, in the model and, with one name, on
  real routers. But among real routers whose underlay reorders 10% by 10 ms while a stranger replays, sound links were graded lossy: at 1% with one name, and at 2 to 5% with four. The model, given the
  same, reproduced that only with one name, so some of the cause is not known. A false verdict moves traffic off a sound link, while hidden loss is still repaired, so the fix was undone.
