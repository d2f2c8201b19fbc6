# A worker waited for the table of descriptors

- **Found by** [runs of 4,200 routers](runs-at-4200.md). When traffic began, even idle edge routers fell silent for 800 ms. Their alarms cost every router CPU, which raised more, and 250,000 packets were lost in 2 s.
- **Wrong guesses:** traces on a slow disk (it stayed with traces in memory), a worker's searches for blocked packets (1% of its time), and first touches of memory, which cost 18 µs a page on those machines but were 5%.
- **Cause.** No profile showed it, since the thread slept. Reading every worker's state five times a second found 49 asleep in `synchronize_rcu` or `expand_files`.
  A queue of 2 ms sends scouts (L14), each from a socket that the worker opens then. When a process with threads outgrows its 64, 128 or 256 descriptors, Linux waits until every core has rescheduled, and a stolen core is slow to.
- **Fix.** The daemon enlarges the table to 1,024 before it starts a thread, which waits for nothing and costs 8 KiB. Opening all 255 sockets at the start would cost each router of a lab that many ports.
- **Gain.** No worker was found there again, and the first 2 s lost 2,342 packets. That run also had 160 machines for 120, so the two gains are not separated.
- **Test.** `test_no_worker_has_to_enlarge_the_table_of_descriptors`.
