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

## Restarts behind a long, lossy link

Coming up takes six crossings in a row, and each loss cost a timeout of three more. A long link now sends spare copies in its first 1.5 s (F11).
Of 1,000 restarts in the model at 20% loss, this many took 2 s or more:

| One way | No loss takes | No spares | Three | Six, chosen |
| --- | --- | --- | --- | --- |
| 60 ms | 0.36 s | 13 | 0 | 0 |
| 150 ms | 0.90 s | 153 | 0 | 0 |
| 280 ms | 1.68 s | 635 | 22 | 5, at most 2.07 s |

`Restart.BehindALongLinkThatLosesAFifth…` is the test. The cost is at most one datagram a beat, so a large database gains less.
At first each spare summary also fetched again what was on its way, which an independent model-run review found (`Restart.SpareSummaries…`).
Behind 150 ms and 2 Mbit/s with 25,000 prefixes, a restart now takes 1.50 s and 250 to 390 kB, against 1.46 s and 195 kB with no spares, and 2.9 s at first.
