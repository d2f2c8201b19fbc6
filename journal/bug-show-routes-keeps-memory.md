# `show routes` kept the memory of the whole table

**Found by.** An independent model-run stress test.

**How it showed.** With a million prefixes, 32 commands at once left the daemon at 1.5 GB.

**Cause.** Each request copied and decoded every prefix, whatever it showed, and each thread's arena kept its peak.

**Fix.** The snapshot counts prefixes where they lie, and copies only the parts that will be shown. glibc's thresholds are fixed at 1 and 2
MiB, and a long reply is followed by a trim.

**Test.** `tests/e2e/process/test_listing_memory.py`. Sixteen commands on a million prefixes now leave 36 MiB at 36.

**Cost.** Counting reads each prefix's length on the control thread, in place of copying it.
