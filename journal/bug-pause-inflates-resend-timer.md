# A pause set the resend timer to seconds

**Found by.** An independent model-run test of routing.

**How it showed.** After a pause of 3 s, on a link with 5% loss, 4 to 8 of 64 returns took 2.7 to over 6 s.

**Cause.** The resumed router answered the offers that had waited, oldest first, and the first answer gave the round trip.

**Fix.** Every later hello of the same handshake may shorten the round trip, and the timer starts from 600 ms at most.

**Test.** `tests/control/flooding_faults_test.cpp`. The script now shows 0 of 64, the longest 0.6 s.

**Cost.** None measured.

**Tried, and left.** Refusing old answers would keep a starved router from ever opening a session.
