# The wire check blamed a restarted router when its own thread was late

**Found by** the full CI, once: `test_both_checkers_see_loops_without_the_trail_rule` also broke promise 5, 41 times. The lab's checker saw no such fault.

**How it showed.** The judge said that others held a newer advertisement than the restarted router had sent. The router's trace showed that it had sent that one on all seven working links.

**Cause.** The check times an event by its witness, which was about 29 ms late. In the lab, the lab itself restarts routers, on time. The sessions that opened in between were taken for an earlier process's, so only the eighth link counted as the router's own, and that had gone down.
This is inferred from which link opened last, since the capture had been deleted.

**Wrong guesses.** A lost capture, and undecoded datagrams at the beat port.

**Fix.** An event that the lab plays may have happened from its planned time on.

**Test.** `test_the_lab_acts_on_time_though_the_witness_is_late`.
