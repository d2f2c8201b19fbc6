# A slip could drain the wrong thing

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** An empty `PLANTAIN_SOCKET` drained the default router, and `"ports": [1]` the whole of one. `drain --neighbor` took one
of two parallel links if the other had not been up. On long links `drain` returned 120 ms early. A reload did not warn of a key that all can
read, and the alert for drops left out `no_prefix`.

Without `/proc`, commands said only "No such file or directory", and failures to send link state had no metric.

**Cause.** CLI11 skips an empty variable, and unknown members were ignored. The rest were omissions.

**Fix.** Each of the first three is an error. The wait includes the router's longest round trip. Reloads warn, and the alert counts
`no_prefix`.

**Test.** `tests/e2e/operations/test_confirmed_changes.py` and `test_true_answers.py`. The longer wait and the alert have none.

**Cost.** A client that sent members which meant nothing now gets an error.
