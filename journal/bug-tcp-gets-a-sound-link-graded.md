# TCP in both directions got a sound link graded lossy

**Found by** an independent model-run test of the core, in 10 of 10 runs on a link of 40 ms with no stated capacity. 0.9.0 did so in 3 of 7.

**Cause.** With no proof of the rate, a slight loss that lasts was charged in full. That is also how TCP overruns a queue.

**Fix.** A queue drops only when it is longest, and a link's own loss is the same at any time. So the meter notes which datagrams met a queue near the longest of late, and begins no grade on much more than the others lost.

**What went wrong first.** Only data counted as having met no queue, while lost polls counted among the losses. That excused loss which fell mostly on polls.

**Test.** The finder's script held in one run. The model of one link did not show the fault with one-way TCP and a wavering way back.

`Grades.SpareASlightLossThatComesOnlyWithTheLongestQueue` gives the meter such figures directly.

## The same for policers

Small packets that come at random, and load a link with a small bucket by 90%, get it graded too. A policer has no queue, but should spare a datagram that follows a pause, so we tried the same bound with those.
The link was still graded, and a test of probes began to lose packets. Neither was traced. The code is in `experiments/unfinished/datagrams-after-a-pause.patch`.
