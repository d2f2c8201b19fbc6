# A doctored wire record left its check nothing to judge

**Found by** a full CI run on an idle machine.

**How it showed.** `test_each_check_catches_a_doctored_record[forgetting_moves_no_flow]` saw no violation.

**Cause.** The check compares a flow's packets only if no advertisement was made from 2 s before the first until after the last.
In the `stale` ordeal the last event mends a lossy link, which returns up to 3 s later. Two runs had only 13 and 15 comparisons,
of which the patient keeps a part; a little later, or with a false alarm, there are none. The check's name was then missing from
the report as well, which fails `test_every_check_has_a_doctored_record_and_passes_the_true_one`.

**Fix.** The flaw that the check is for is a move *with no news*, so the doctor now takes the news out too. Every pair is then
compared, whatever the run's timing. A check is listed even if it compared nothing. The ordeal and the check's rule are unchanged.

**Rejected.** A longer quiet end for the ordeal makes the failure rarer, but one false alarm still empties the window.

**Tests.** That test, and `test_news_and_stalls_do_not_silence_a_check_in_every_true_record`, which asks of five runs what used to be asked of one. **Cost.** None.
