# A link that limits one class passed its probes

- **Found by** an independent model-run test of the links, and for several workers by reading.
- **It showed** as a link that was left for a limit on voice, came back three times in 12 s, and lost about 100 packets each time.
- **Cause.** A class that has the link almost to itself gets no pace of its own, so the probe went in the default class. Only the lower-effort class was remembered for that, and only by the worker that probes.
- **Fix.** All workers keep one record for each class. The finder's link now stays out, and nothing is lost.
- **Tests.** `RateProbe.MustDoSoWhicheverWorkerHadThatClass` and `RateProbe.MustPassInAHeavierClassThatHadTheLinkToItself`.
- **Cost.** A link that was left while it held up voice needs one more probe to return.
