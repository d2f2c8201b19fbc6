# A route that became much longer met the cap on what is in flight

- **Found by** an independent model-run test of the keys, on a plain link.
- **It showed** when a link's delay jumped from 10 or 20 to 290 ms: packets were lost over 2 s later, in 2 of 10 runs on real routers and 18 of 100 in the simulator.
- **Cause.** The new delay passes for a queue until the first dip is judged. Meanwhile the cap allowed only the old round trip and 250 ms, so the sender trickled although all that it sent had arrived.
- **Fix.** The cap waits for that judgement if no rate is proven, nothing was lost and the link was not overrun. None of 100 simulated runs then fails.
- **Test.** `test_a_link_whose_delay_rises_tenfold_recovers_within_two_seconds`, which was an expected failure.
