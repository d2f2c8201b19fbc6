# Flooding ignored a link's rate

**Found by.** An independent model-run test of routing.

**How it showed.** A restart of a router with 900,000 prefixes cost a distant 10 Mbit/s link 16% of its traffic, or had it graded lossy.

**Cause.** Only a window of 20 kB limited flooding, which was more than the queue held.

**Fix.** On a link that is up and has a rate, prefixes take what its data leaves of 85%, and at least 10%. Links and prices do not wait for
them.

**Test.** `tests/control/prefix_order_test.cpp`. The script now loses 0 of 9,961 packets.

**Cost.** Prefixes cross a link no faster than its `capacity_mbps`, even if the wire is faster: by calculation, 900,000 take a minute at 1
Mbit/s. A link with no known rate is flooded as before.
