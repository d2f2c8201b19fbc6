# A queue that filled both ways was taken for a wavering delay

- **Found by** an independent model-run comparison of builds.
- **It showed** on a link of 3 Mbit/s with a queue of 1 s and no stated rate, overloaded both ways. It delivered next to nothing in time for up to 11 s.
- **Cause.** The rounds of such a link are uneven, so [its delay passed for the route's own](bug-wavering-delay-teaches-a-rate.md), and 400 ms of queue were then no symptom. The first guess was the lifted cap on what is in flight; putting that back changed nothing.
- **Fix.** No delay is the route's own within 10 s of a queue that is longer than any route, or of a long one that loses over 60%. Looking only at the present dip did not help, and a limit of 30% made wavering, lossy links lose four times as much.
- **Test.** `Rate.AQueueThatFillsBothWaysIsNotTakenForAWaveringDelay`. In the model, the worst second of 16 runs delivers 27% or more of the rate, up from none.
