# A probe overflowed the queue that it was testing

- **Found by** drawn schedule 212 with transfers. A sound link of 20 Mbit/s was left as shrunk in a burst, and was still out 26 s later.
- **Cause.** Its host stalled for about 15 ms several times a second. A train then made up for up to 30 ms at once, into a queue of 10 ms, and took its own loss for the link's.
- **Fix.** A train makes up for 5 ms at most. On a stalling host it so asks less of the link than its rate says, and may pass one that is short by the share of the stalls. That was not measured.
- **Wrong guess.** We first blamed a limited class whose probe had a rate of 0. The class was never judged limited.
- **Test.** The schedule is among the mended ones.
