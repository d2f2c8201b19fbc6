# Stopping hung, or used freed memory

**Found by.** Independent model-run tests of stress and of the operator's tools.

**How it showed.** Ten SIGHUPs and a SIGTERM took 3.8 s, and AddressSanitizer saw a use after free. A reload that was stuck on its key file
kept the process alive for good, and 33 locked the control socket. A waiting `ping` delayed the exit by 4.8 s. At a limit on tasks, the
first SIGHUP killed the router.

**Cause.** Each request queued a reload of its own. The thread for them was made at first use, and abandoned at the exit with references to
what was then destroyed. The exit waited for every handler.

**Fix.** One thread, made at the start, serves all who ask with one more reload. Only 16 clients wait long for the disk, and any more for 1
s. Probes are told of the stop. Once the router has left the network, a timer ends the process after 0.5 s, whatever is stuck.

**Test.** `tests/e2e/process/test_stopping.py`; the stop behind queued reloads also runs under the sanitizers.

**Cost.** A reloader thread from the start, and a planner in every upgraded router. A stop that the timer ends may lose its last log lines.

**Tried, and left.** Always calling `_exit` is shorter, but hides leaks from LeakSanitizer. In the first test of the probe, SIGSTOP was to
silence the far router; it acts a moment late, and 1 run in 6 got an answer.
