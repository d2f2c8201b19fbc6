# One spell of loss kept a link out for 30 s

- **Found by** the simulator: `impairments-small.toml` with seed 3 never came to rest.
- **It showed** on a link that lost 5% in bursts of 20. It was graded four times in 2 s, which counted as three relapses, and returned 32 s after its mend.
- **Cause.** Excused losses count once ten periods have losses. When the count fell back to nine, they all stopped counting, and the grade ended.
- **Fix.** What a grade has rested on stays counted.
- **Test.** `LostData.AGradeDoesNotEndBecauseItsLossesAreExcusedAgain`.
- **Cost.** Such a grade lasts the usual 2.5 s after the last loss, not 1.6 s.
