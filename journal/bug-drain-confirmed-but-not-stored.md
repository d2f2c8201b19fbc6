# A drain was confirmed but not stored

**Found by.** Independent model-run tests of the operator's tools and of stress.

**How it showed.** `drain` on a read-only disk exited 0. Repeated on the mended disk it wrote nothing, and a restart brought the traffic
back.

**Cause.** The command did not wait for the disk, and the folder was written only when a set in memory changed. A disk that took over a
second at the start lost its drains too.

**Fix.** Every command writes, and is answered after the folder is synced. A failure is the error `unfinished`, exit 2, and is tried again
every 200 ms. Drains that a slow disk tells of late are applied then, unless a command has changed them since.

**Test.** `tests/e2e/operations/test_confirmed_changes.py`.

**Cost.** `drain` waits for one sync: 1.2 ms in the median and 6 ms at most, of 100 on a busy build host.
