# Gates on failure rates, and a quicker way to work

**Problem.** CI played 200 drawn schedules and required each to hold, and 41 saved ones each had to keep failing. About 17 of 10,000 schedules fail, and any change of timing alters which.
So an innocent change broke the 200 about one time in three, while a change that doubled the rate passed half the time. A build took 18 CPU-minutes, in every clone.

**Measured on 0.8.0,** 32 cores:

| | Failures | Wall time |
| --- | --- | --- |
| Three sets of 4,000 drawn schedules | 7, 4, 9 | 23, 36, 29 s |
| Three sets of 600 with transfers | 64, 84, 77 | 12, 15, 9 s |
| The 41 saved schedules, 21 draws of the hosts each (3 if large) | 444 | |
| `impairments-small.toml`, 200 rollouts | 3 | |

| Option | Verdict |
| --- | --- |
| Keep single seeds, and replace those that fail | That is choosing seeds until the test passes |
| The exact count as the limit | It trips on about half of all innocent changes |
| The count and three standard deviations, over 10,000 | Chosen: it allows 29 where 17 is usual, so a doubled rate is caught about three times in four |
| 100,000 schedules | Would see a rise of a quarter, but takes 12 minutes |

Only recovery and spreading are judged by rate. A revisit, a silent detour, a stale advertisement or a repeated nonce fails at once, in all 11,000 runs.

**Responsive traffic.** Real TCP had found faults that open-loop traffic never showed, so simulated customers now have CUBIC senders, whose answers cross the network.
They count packets and send nothing twice, so they model how hard TCP pushes and not what an application receives. Adding them to the existing schedules would have changed every seed, so they are a campaign of their own.
It fails about 70 times as often. In the six failures that were read, other traffic's packets were lost on a link that a transfer was filling, at a moment when it was under the checker's 95% busy.
So that count measures harm to bystanders, and is not comparable with the open-loop one.

**ccache** needs paths relative to the tree to serve several clones. The tests' `PLANTAIN_SOURCE_DIR` is absolute, so it is now defined only for the few files that use it.

**Invariants** use a macro of their own. Dropping `NDEBUG` would also turn on every library's assertions in the builds whose deadlines the labs judge.

**A host that is not ours alone.** One CI run passed every unit test and small network, and then failed 16 fault tests and both peak scenarios that it reached. Their reports said that the hypervisor had taken 57 to 68% of the CPU,
and four plain spinning shells then lost over half of theirs too. Running a failed lab again would hide real faults, and slower timers would ease it. So a large lab now waits, before it starts, for a host that keeps nine tenths of its CPU.
That does not help against theft that begins during a run.
