# Three more tests had been eased

**Found by** a model-run reading of the tests' history up to 0.9.0. **Cause.** Each followed the code after it failed.

| Test | Had been eased to | Now |
| --- | --- | --- |
| `test_the_fastest_path_follows_the_delay…` | Jitter that keeps order | It reorders again, and held in 48 runs of 48. With 0.8.0 on the link it failed in 6 of 8, so that case alone keeps order. |
| `OverloadAtBothEnds.WithdrawsNoSoundLink` | Both ends state 1.6 s of lateness, the most there is | They state 0.4 s, half of what their longest pause earns. |
| `test_drawn_schedules_fail_no_more_often` | A downgrade in a stable network counted as a usual failure | It fails the gate. None of the 11,000 schedules has one. |

The second showed that the test of the mean delivery passed only through the same 1.6 s. With the 0.8 s that a router would state, 18.6% arrive, where 20% are owed.
That is now an expected failure beside it.

## Left as they are

- `AnIdleWorkerWaitsBehindAnothersQueue…` once wanted suspicion as soon as another worker's later datagram was answered. That took sound, full links for silent, since a worker's own answer may be just behind.
- `APartThatNeverComes…` once let a withdrawal through after a second. Ending that wait gives an owner's packets to a shorter prefix, which is worse than holding one withdrawal. The README lists the wait.
- The witness tests on real routers ask for one proof in five failures, since a late host rightly leaves a failure to the timers. `tests/link/witness_test.cpp` asks for each, in virtual time.
