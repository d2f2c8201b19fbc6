# After repeated dips, a link that was needed returned late

- **Found by** an independent model-run test of the core, on real routers.
- **It showed** beside a link that lost half. Its way round dipped to 1 Mbit/s for 2.5 s in every 5. From the second mend on, loss went on for 3 to 5 s.
- **Cause.** A link that is left again soon after a return must pass a train of 1.28 s, in case a policer's bucket passed the short one.
- **Fix.** If a probe fails within the short train's time, no bucket is helping, and the short train will do. Of 72 simulated runs, 3 lose after 2 s. Nearly all had: 12 of 12 with two dips and with four.
- **Failed first.** Asking for two quick failures left 46 of 72: such a dip has time for one. Trusting any failure is wrong, since a bucket fails a long train and passes a short one.
- **Tests.** `Room.ALossyLinkIsMostlyLeftInTime…` and `WatchedLink.OnlyAProbeThatFailsAtOnce…`.
- **Cost.** A bucket that is still empty at the first probe, and passes the second, can bring its link back wrongly. The holds after relapses bound that. It was not measured.
- **Left.** `Room.StillLeavesALossyLinkLateAfterSomeDips…`, which was not traced.
