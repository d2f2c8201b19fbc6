# A link that limits one class passed its probes

- **Found by** an independent model-run test of the links, and for several workers by reading.
- **It showed** as a link that was left for a limit on voice, came back three times in 12 s, and lost about 100 packets each time.
- **Cause.** A class that has the link almost to itself gets no pace of its own, so the probe went in the default class. Only the lower-effort class was remembered for that, and only by the worker that probes.
- **Fix.** All workers keep one record for each class. The finder's link then stayed out, and nothing was lost.
- **Tests.** `RateProbe.MustDoSoWhicheverWorkerHadThatClass` and `RateProbe.MustPassInAHeavierClassThatHadTheLinkToItself`.
- **A fault of the fix,** found by an independent model-run test: one surge into a lasting limit on voice kept the link out for good, though its way round lost 20%. Voice and the assured classes are now forgotten after 5 s (`RateProbe.ASurgeOfVoice…`). So traffic still tries a limit that it goes on exceeding, only later.
- **Cost.** A link that was left while it held up those classes needs one more probe for each. With both, a mended link of 40 ms returned after 3.0 to 3.6 s, not 1.5.

`RateProbe.StillPassesAfterFiveSecondsThoughALimitOnVoiceStands` shows what is left.
