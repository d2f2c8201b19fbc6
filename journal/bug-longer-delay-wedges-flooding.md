# Flooding stopped for good when a link grew longer

**Found by.** An independent model-run check of clients' records.

**How it showed.** After a delay grew from 1 to 280 ms, the same 20 kB were sent for ever. Behind a long link with 20% loss, 3% of restarts
delivered nothing for 2.7 to over 5 s.

**Cause.** An answer to a datagram that had been given up taught nothing, so doubling the timeout was the only way to follow a delay. That
was too little for the first link, and too much for the second.

**Fix.** Late answers raise the round trip, since each sending has a counter of its own. While the neighbour beats, the timeout is doubled
only once.

**Test.** `tests/control/flooding_faults_test.cpp`. On real routers the first case loses nothing. In the second, 0 of 140 restarts took over
2.6 s, but 10 still took over 2 s.

**Cost.** More is sent again on a link that loses much.
