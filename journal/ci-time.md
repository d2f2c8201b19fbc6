# Where the time of CI goes

**Problem.** `.ci/run` took 28 minutes on 32 threads, and the aim is 15 with no seed, limit or test given up.

**Measured** on 32 virtual threads with empty caches, in core-minutes. A full host runs each compiler about half as fast as a quiet one.

| Work | Core-minutes | Note |
| --- | --- | --- |
| The test build | 113 | Half of an average file is the parsing of headers |
| The ASan build, with precompiled headers | 146 | Mostly instrumenting templates |
| The gates on failure rates | 64 | |
| Unit tests; under ASan | 10; about 45 | Under ASan the longest takes 185 s alone |
| Small networks | 33 | 3,090 s of tests, which mostly wait |
| Real routers that need the machine | 9 minutes without the clone's job | 200 s of it is one core judging the wire's records |

So compiling is most of it, and the tests with deadlines are a floor of about 7 minutes.

| Change | Gain alone |
| --- | --- |
| clang-tidy 22, which skips system headers | Three files: 8.2, 15.4 and 30.1 s became 2.7, 5.9 and 6.4. Its new checks of taste are off; every check of version 14 stays. |
| Each library's files compiled together under the sanitizers | Six batches under ASan: 679 s with precompiled headers became 355. Private names within a folder must differ. |
| Small networks 16 at once, where it was six | 335 s with the simulated tests, for a floor of 193. The longest files now start first. |
| tshark reads a copy of its capture | One test took 130 s, since tshark followed the growing file until the capture's time ran out. |
| Three queues of work without deadlines | Two left the host over 40% idle for about 2.5 of 24 minutes, while one waited for its last test. |
| The wire's records are judged beside other big tests | Not measured alone. Real routers still take turns, by a lock. |

With nearly warm caches, the work without deadlines took 9 minutes, the small networks 4 and the sanitized ones 1. The aim is missed.
At 16 files at once, `test_a_queue_that_is_never_empty_loses_no_fresh_packet` timed out in one run of two, so it now runs alone. That load was the cause is not confirmed.

**What lost.** Precompiled headers saved about a fifth of a sanitized file, and half as much as compiling together. Clang in place of GCC for ASan looked about a fifth quicker, too little for a second set of warnings.
Compiling the tests together needs dozens of renamed helpers, and so does `tools/cli`. One batch of `core/forward` had not compiled under ASan after 400 s of CPU, so that folder is left out too.

**Wrong guess.** That a developer's build would fill ccache for CI. The cache's key includes `-Werror`, which only CI sets.

**What stands in the way.** With empty caches the builds alone still take over ten minutes. Next would be the test build compiled together, and the tests' own files.
