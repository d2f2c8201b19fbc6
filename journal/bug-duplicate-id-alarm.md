# The duplicate-id alarm missed twins, and fired for none

**Found by.** Independent model-run tests of the operator's tools and of stress.

**How it showed.** Twins next door only logged. A router that was retired six times in a row raised the alarm.

**Cause.** Only leaps of the sequence counted, and a leap over a tombstone was one.

**Fix.** A fresh hello with the router's own id raises the alarm for 3 s. A leap of about a tombstone's lead does not count.

**Test.** `tests/control/flooding_faults_test.cpp`.

**Cost.** None measured.
