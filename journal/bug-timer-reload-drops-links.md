# A reload of timers dropped links

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** With `dead_ms = 100` or `beat_ms = 1000` at one end only, as during any roll-out, its links fell again and again.

**Cause.** A router beat, and read beats, by its own timers alone. Silence under the old timers counted against the new.

**Fix.** A router that misses beats asks at the control port, which wakes its neighbour. New timers start the count of silence again.

**Test.** `tests/control/flooding_faults_test.cpp`. The script now loses 0 of 8,072 packets.

**Cost.** None measured.
