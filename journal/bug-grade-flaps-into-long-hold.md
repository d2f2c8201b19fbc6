# One spell of loss kept a link out for 30 s

- **Found by** the simulator: `impairments-small.toml` with seed 3 never came to rest.
- **It showed** on a link that lost 5% in bursts of 20. It was graded four times in 2 s, which counted as three relapses, and returned 32 s after its mend.
- **Cause.** Excused losses count once ten periods have losses. When the count fell back to nine, they all stopped counting, and the grade ended.
- **Fix.** What a grade has rested on stays counted.
- **Test.** `LostData.AGradeDoesNotEndBecauseItsLossesAreExcusedAgain`.
- **Cost.** Such a grade lasts the usual 2.5 s after the last loss, not 1.6 s.

## A link that lost 2% kept returning

An independent model-run test of the clients' record saw the same flapping on real routers, six to eight times in 25 s. After the fix above it still returned twice: with its traffic gone,
125 polls were the evidence, and all of them pass one time in twelve. A link of grade 1 to 3 is now polled every 5 ms, within the polls' share of its rate, which costs up to 130 kbit/s and the answers.
The test is `LostData.ALinkThatLosesLittleIsNotClearedByLuck`. A slow link, or one of unknown rate, gets fewer polls, and is kept out by the growing holds.
