# Flooding ignored a link's rate

**Found by.** An independent model-run test of routing.

**How it showed.** A restart of a router with 900,000 prefixes cost a distant 10 Mbit/s link 16% of its traffic, or had it graded lossy.

**Cause.** Only a window of 20 kB limited flooding, which was more than the queue held.

**Fix.** On a link that is up and has a rate, prefixes take what its data leaves of 85%, and at least 10%. Links and prices do not wait for
them.

**Test.** `tests/control/prefix_order_test.cpp`. The script now loses 0 of 9,961 packets.

**Cost.** Prefixes cross a link no faster than its `capacity_mbps`, even if the wire is faster: by calculation, 900,000 take a minute at 1
Mbit/s. A link with no known rate is flooded as before.

## Data that prefixes held back passed for light

The same script failed again in 0.11.0's last check, and on 0.10.0 too. The underlay dropped nothing. The router sent 1 Mbit/s of data
with a queue of a second, beside 7.5 Mbit/s of prefixes, until the table had crossed. Prefixes take what data *sends* from 85%, so the less
it sent, the more they took. What first makes data fall behind was not traced: it needs a late host, and four copies of the script on four
cores bring it on.

Now data that has queued for 50 ms leaves prefixes only their least share. In three rounds of two copies of each build side by side, the old
one lost 1,924 to 2,713 of 9,961 packets in all six runs, and the new one none. In ten more pairs on a calmer host, neither lost any after the
first 2 s. 175 random schedules kept their fingerprints. The test is `Flooding.PrefixesGiveWayToDataThatWaits`, which failed first.
