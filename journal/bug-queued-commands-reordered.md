# Commands that waited for a paused router applied in any order

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** An `undrain` that had been given up undid a later, confirmed `drain` in 10 of 30 rounds. In up to 4 more, the router and
its disk disagreed.

**Cause.** Each request has a thread, and a drain changed the router and the disk in two steps.

**Fix.** Requests are numbered as they arrive, and a change never replaces one with a higher number. The router and the disk are told in one
step.

**Test.** `tests/e2e/operations/test_confirmed_changes.py`. The script that found it now shows 0 of 30.

**Cost.** None measured.

**Tried, and left.** Carrying out changes one at a time would let a stuck disk hold up a change of cost.
