# The test of a burst of loss counted too few repairs

- **Found by** the full CI: `test_a_lossy_link_is_repaired` saw 14 repairs where it requires 15. Every packet had arrived.
- **Cause**, by reading. The filter drops the first 30 datagrams of every 3,000, and began before the traffic did. An idle link's polls could then use up the first burst.
- **Fix.** In that case the traffic starts first, so both bursts hit data. The limits are as they were.
