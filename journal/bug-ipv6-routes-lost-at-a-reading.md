# Reading the kernel's table lost IPv6 routes, and held up everything else

- **Found by** independent model-run tests of the edge and of a carrier's set-up, also with real BIRD.
- **It showed** as 23 to 83 of 50,000 steady prefixes withdrawn for good after an unrelated `ip address add`, and as a dead circuit
  that stayed advertised for 13 to 30 s beside 200,000 changing routes. 300 circuits on one trunk took 12 s to return.
- **Cause.** After any addition Linux resumes an IPv6 dump by walking from the root and counting (`fib6_dump_table`). Each removal before
  that place skips a route, no flag says so, and the dump takes quadratic time. The router erased its copy, trusted one dump, and
  read no notice until it ended. It read the table once for each returning interface.
- **Fix.** `TableReader` takes one batch at a time. A batch is made under the table's lock, so it is the truth for the stretch between
  its first and last prefix, and only that can withdraw a route. After any notice, what lies between batches stays in doubt, and the
  next pass uses another batch size. Notices that a batch may predate are replayed on it. A carrier returns from the copy, with no reading.
  IPv4 addresses no longer put IPv6 in doubt.
- **Tests.** `test_a_reading_under_churn_misses_nothing` and `test_random_changes_are_followed`. Failover beside a full table was measured
  by the finders' scripts alone: 0 of 500 and 0 of 6,501 packets lost from 2 s on, and 300 of 300 circuits back at 2.2 s.
- **Cost.** Under churn a reading takes several passes, and the kernel's quadratic walk remains. A notice can wait for one batch.
  The table is checked every minute, within 2% of a core.
- **A start** beside 220,000 IPv6 routes with 100 changes a second, one run each: two thirds were advertised after 5 s, all but 153 after 16 s, and all
  after about 32 s, in 96 MB. Before: none until after 15 s, and 234 never, in 61 MB.
- **Given up on paper.** Asking about a missing route singly: `RTM_GETROUTE` follows the rules and cannot name a table. Withdrawing after
  two misses: that gives no evidence, and never finds what the first reading skipped.
- **Wrong guess.** The first test of this ended with an address change after the churn, so the old code mended itself and passed.
