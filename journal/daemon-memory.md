# Memory of one router

The first section is what holds now. The rest is the chase after 3 MiB of PSS and a flat resident size, both since withdrawn.

## The rule today

The old rule allowed the sum of all routers' PSS to grow by 1%. It took ten soaks to pass, and nearly all that it found was where glibc put blocks, or how
busy the host was. The router gained code that only trimmed pages. In the paths that was copying and repacking, and forgetting spares after 5 s of quiet; all three are gone.
Spares still expire by the count of changes, and lists still shrink, because those bound live bytes.

**What is measured.** `bench/faults/soak.py` asks every router's control socket six times in the length of the shortest rest, from the first packet until a second before the end.

| | |
| --- | --- |
| Heap | `memory.live_heap_bytes` of the counters: `uordblks + hblkhd` of `mallinfo2`, so all threads' heaps and malloc's own mappings, with block headers |
| Link buffers | `memory.link_buffer_bytes` |
| Live | The heap, which holds the link buffers. Adding them again was thought to be stricter, but a fall in them then hid a leak of twice its size |
| Resident | PSS, plus 235 KiB for each thread |
| Changes | The events in the lab's report, by their times. A change and its repair are two |

`mallinfo2` takes the blocks in glibc's thread caches for used, and those rose by 50 KiB in 3,000 changes (below): just the leak that we want to see. So the soak, and
nothing else, runs routers with `tcache_count=0`. A full cache is 235 KiB, and the soak adds that for each thread, so that this cannot flatter the resident size. It is a high bound, some 1.5 to 2 MiB a router.
Counting in `operator new` would need no such setting, but would miss what C libraries allocate. We did not build it.

**What fails** (`bench/faults/memory_rule.py`):

| Check | Compares | Limit |
| --- | --- | --- |
| Growth at rest | Each router's least live bytes in the last rest and in the first | 8 bytes for each change between them, in the mean legacy router or the mean upgraded one; 15 in any one router |
| Growth under load | Its median in the last and first quarters of the load between those rests | 8 bytes for each change between the quarters' middles, in either mean |
| Resident size | Every sample of every router, less its link buffers | 7 MiB |
| Link buffers | Every sample | 132 KiB for each port and class, plus 1.25 times the bytes and 256 for each packet that the router sent since a sample at least 4 s before |

Growth is not judged with under 3 samples in one of those four spans, under 1,000 changes between the quarters, or under 95% of the routers in all of the spans' samples as the same process.

It does not see a leak under 8 bytes a change, growth before the first rest, a router's own mappings except through the 7 MiB, or growth in a single router that a rest gives back.
The old rule saw the last of those, above 15%. Its 1% was about 12 KiB a router; this allows the mean router about 65 KiB in the full soak, and 20 KiB in the small one.

**Runs.** `scenarios/soak-small.toml` has 12 routers and 2,500 changes between its rests, and takes 204 s. [The planted leak](../experiments/planted-leak/README.md) loses a block of 32 bytes at every fourth advertisement.
By the difference of each pair that came to 12 to 14 bytes a change, a little under the 16 that must be caught. Other work kept the 32 cores at a load of up to 240.

| Bytes a change, at rest | Clean: legacy, upgraded, worst one | With the leak | The lab's own verdict |
| --- | --- | --- | --- |
| Before the data path stopped trimming; first draft of the scenario | +1.0, +0.1, +1.5 | +12.9, +12.1, +14.3 | Not judged: the churn ended 2 s before the rest, and now ends 8 s before |
| The same programs | +1.1, -0.5, +2.3 | +13.5, +11.6, +15.1 | Not judged: the generators fell behind |
| After it stopped | +2.9, +3.0, +9.5 | +17.0, +16.2, +22.3 | The same |
| Again | +2.9, +1.2, +7.8 | +16.4, +15.4, +21.7 | Passed; `soak.py` exited 0 and 1 |

All four clean runs were flat and all four leaky ones grew, both at rest and under load. Without trimming the worst clean router gains 19 to 23 KiB. Queues that keep the room of their longest stall are the likely cause, but we did not
trace it. On a host that stalls more, they could fail the small scenario; the full soak has three times the allowance.

Corvel ran once, for 250 s at 10 changes and 100,000 packets a second, on the same starved machine. The largest router was at 6.74 MiB with the caches' bound added (the lab read 4.8 MiB of PSS), and the mean at 3.5. Growth was
not judged, since asking 420 routers in turn left two samples in the first rest; they are now asked 32 at a time. Between the rests the mean legacy heap went from 392 to 396 KiB, and the upgraded from 790 to 798. The full soak has not run under this rule.

With acknowledged links the small soak ran once, at a load of up to 360, and failed twice over. One router stayed at 12.1 MiB resident from a stall on, with 4 KiB of link buffers at rest: its live bytes
came back, but glibc kept the pages. Another held 247 KiB more at the last rest than at the first, which was not traced. Link buffers reached 2.4 MiB of a limit of 10.4.

In CI, `test_soak_rule.py` puts made-up samples through the rule and reads a real lab once. `test_memory.py` takes the least gain of real routers over four rounds, since a leak gains in every round and a queue only in some.
Its first draft passed with the planted leak: a hundred quick cost changes were flooded as a few. It now waits for each, and failed with the leak at 7 to 8 bytes for each one-sided change, against a limit of 4.

## The metrics server

Debian's cpp-httplib is a shared library that loads OpenSSL, zlib and brotli. Linking it into an empty program raised its
private memory from 192 to 848 KiB before it served anything, which is a fifth of the budget, and it cannot be linked
statically. Boost.Beast is headers only, so its pages are shared between routers. We use its parser and serialiser over
the same small server as the control socket. That began with a thread for each client, 32 at most, so 32 silent clients locked the operator out. Now one Asio loop moves the bytes,
a request gets a thread only once it is complete, and the oldest of 64 clients that keep the loop waiting gives way to a new one.

With that, 420 idle multipath routers on Corvel, metrics on, took 1.5 to 2.1 MiB of PSS each, median 1.8 (from
`smaps_rollup`, two cold starts). About 1.2 MiB is the main heap; all libraries together are under 0.2 MiB.

## After large jobs

Trying ten times the tested number of prefixes showed that glibc kept what parsing and `show` had used. Once it has seen a
large block freed it raises its own limits for trimming, and it never returns holes in the middle of a heap.
Anonymous memory of the router that owns the prefixes, in MiB:

| | 100,000, before | after | 999,000, before | after |
| --- | --- | --- | --- | --- |
| reloaded and converged | 28 | 15 | 331 | 107 |
| then three large `show`s | 30 | 13 | 332 | 101 |
| then reloaded again | 45 | 12 | 399 | 85 |

The fix pins both limits at 2 MiB and calls `malloc_trim` after a large reload or reply. Trimming locks each heap in turn,
the control thread's too, so small requests do not do it. Routers that only learn the prefixes went from 8 to 11 MiB at
100,000, and from 59 and 109 to 44 at 999,000.

## Growth in the soak

The first soak grew from 744 to 898 MiB over 420 routers, and a slow leak had not been ruled out. We profiled 420 real routers
on a shared machine at 10 to 25 changes a second, three ways at once: `heaptrack` on a dozen of them, `mallinfo2` in all, and a
walk of each heap's chunks against `/proc/PID/pagemap`, which tells the resident part of every block, used or free.

There was no leak. In a legacy router no call site's live bytes moved by more than 3 KiB. There were six ratchets, each
bounded, and each slow because it takes a rare event to move it:

| Ratchet | Size in an upgraded router, KiB | Fix |
| --- | --- | --- |
| Burst and receive buffers are resident as far as the worst stall so far has filled them | 340 after 2 minutes, of 1,500 or more reserved | Their thread gives the pages back every 10 s |
| Free blocks stay resident; our own 2 MiB trim limit (above) kept whole heap ends | 245 | A thread calls `malloc_trim` every 10 s; the limit is 128 KiB |
| Lists of paths kept the capacity of their fullest moment | 80 in 30 minutes, 120 in 2 hours | They shrink |
| Spare pairs for failures too short for a review to see were kept for ever, up to 12 paths an egress | 60 in 4,000 changes | Dropped after 256 to 512 idle changes |
| glibc's per-thread caches hold 7 blocks of each of 64 sizes | 150 at once, and 50 more over 3,000 changes | `tcache_count=0` |
| The reload thread kept a stack and a heap from a router's first cost change on | 28 | The thread that trims also reloads, and gives its stack back |

The first three fixes took the mean upgraded router after 200 s from 2,228 to 2,020 KiB and the mean legacy one from 1,635 to 1,334.
We thought that was all, since `paths_churn` was then flat (0.42, 0.43 and 0.44 MiB after 1 minute, 30 minutes and 2 hours, against
0.46, 0.54 and 0.58). The new rule in `soak.py` said otherwise: +3.3% on a run of 4,700 changes in bursts. `paths_churn` never has
quiet spells between short failures, so it cannot show the spares, and its routers share one thread's cache. Dropping spares alone
gave +3.7%, no better within the noise. The caches hid from `heaptrack`, to which they are free, and from `mallinfo2`, to which they are in use;
the gap between the two gave them away. Setting the limit on half the routers of one run settled it: from 17 s to 157 s their live heap
rose by 12 KiB, and the others' by 69.

Still the rule said +3.1%. Two of our fixes had been half fixes. We had made the reload thread end after its work, but glibc caches a
finished thread's stack: one `SIGHUP` to one router showed 24 KiB that never went. And we had left the caches on for blocks of up to
128 bytes. They hold only 4 KiB, but each block pins a page wherever it lies. In one run, upgraded routers with those small caches grew by
1.6% from 60-100 s to 180-220 s, and those with none by 0.8%; legacy routers by 0.2% and 0.0%.

Options that lost:

- **Touching every buffer at the start** is flat at once, but costs over 2 MiB a router.
- **One heap for all threads** would share the holes, but the control thread would wait for a lock that the planner, at nice 10, holds.
  For the same reason the control thread does not trim.
- **Starting `plantaind` again from within** would turn the caches off for everyone, but slows every restart and confuses debuggers.
  So the service and the lab do it, and a router started by hand without that is about 200 KiB larger and takes longer to level off.

The cost: `paths_churn` took 466 ms before and 460 after the lists shrank, and between 0 and 12% more once spares expire (five
workloads, one run each, on a busy machine). With no thread caches it took 1.15 s against 1.14 (medians of five, in turn). A thread faults a few dozen pages back in every 10 s.

## The second soak failed too

It took 602 MiB in minutes 3 to 6 and 622 in minutes 27 to 30: +2.5% by a rule that allows 1%. We guessed at holes among the paths. That was
a small part of it.

This time we ran the soak's own churn and restarts on 420 routers at three times the speed, with light traffic and slow beats so that they fitted on 8 cores. A
second run had 135 of the routers, default timers and the soak's traffic for each. We sampled every mapping's PSS, and walked every thread's heap
through `/proc/PID/mem` and `pagemap`, counting resident bytes by block size. A size that grew was then identified by dumping such a block.

| Cause | KiB a router | Fix |
| --- | --- | --- |
| **Other programs on the machine.** PSS counts a share of library pages, 8 MiB in all. When someone else's lab ended, ours grew by 0.8% | 12, either way | `soak.py` runs private copies |
| `malloc_trim` leaves the free end of every heap but the first, so each thread kept up to 128 KiB from its busiest moment | 70 to 110 | Each thread takes and frees one block of that size, which makes glibc cut the end off |
| Scratch buffers lay in the heaps. Each new session freed a 64 KiB burst buffer, and small blocks scattered over the hole | 10 to 35 | `ScratchBuffer`, a mapping of its own |
| Kept for 10 s, scratch followed the host's worst stall | the sum swung by 2% | Given back every second |
| Send queues kept the room of their longest burst, 160 datagrams or more even in a router with two links | 12 to 28 | They shrink |
| A router's first reload left its settings among the parser's freed blocks | 12 | The control thread copies them |
| A trace's mapped buffer became resident only as it filled | up to 28 | Touched at the start |
| Holes among the paths | 10 in an upgraded router | Below |

Most of these happen once in a router's life. They looked like steady growth because an edge router has two links, and waits about ten minutes for
its first failure or new cost. Reading the code showed one more, which a lab's whole-burst cuts seldom cause: a piece of a packet from a failed link held
its reassembly slot until all 256 were taken. It is now given up within 2 s.

### Paths

One path keeper to a process, in virtual time, gave an answer in 20 s. The figures are resident KiB: the size in the last three minutes of 30, and the growth as
the soak measures it. With one churn seed for all, the workload's own swings looked like 2 KiB of growth and hid the differences, so the
second table has 40 routers with a seed each.

| 32 routers, one seed | Size | Growth |
| --- | --- | --- |
| A list of egresses for each edge, and a block of paths for each egress | 554 | 8 |
| Path IDs inside their group | 574 | 8 |
| **One table of bits for all edges' users** | 508 | 7 |
| That, and each path a block of its own | 542 | 5 |
| That, and [paths in a pool](../experiments/pooled-paths/README.md) | 542 | 15 |

| 40 routers and seeds, with the exact table of bits | Size | Growth |
| --- | --- | --- |
| As it was | 536 | 11.0 |
| No fast bins | 533 | 7.6 |
| Pages of edge costs in a pool | 559 | 10.4 |
| Room for paths in steps of two | 569 | 12.9 |
| Room for 8 paths inside each egress | 610 | 10.5 |
| Room for all 12 | 658 | 4.8 |
| **Each egress copies its paths to a fresh block every 256 changes** | 524 | 2.9 |
| And publishes a fresh group | 521 | 2.8 |

Pools were the obvious design and lost, since a pool is as large as its fullest moment, and a core link's failure brings hundreds of spare paths. The heap
has the same trouble: what is stored at such a moment lies far out, and pins its page afterwards. But glibc gives a new block the hole that fits best, so merely
copying long-lived blocks now and then compacts the heap. Of the 2.9 KiB that remain, 1.4 are live, and over two hours the live bytes do not rise.

The table of bits began as a Bloom filter of 1,024 rows, two to an edge. At 4,200 routers it named so many egresses wrongly that a change
took 210 us where it had taken 150, and five rows to an edge did not cure that. It is now exact up to 4,095 edges, and a filter of 4,096 rows beyond.
It also finds the users of a whole stretch, where the lists gave those of its first edge. A change costs what it did, within the noise of a shared machine: medians of five, in
turn, were 72 us against 71 at 420 routers, 83 against 90 at 1,260, and at 4,200 186 against 184 with half upgraded and 240 against 232 with 80%. Adopting
a plan takes 40% less. The table is smaller than the lists were only where under half the routers are upgraded, or in a small network.

We did not try jemalloc or mimalloc: the causes were in what we kept, and not in the allocator. `GLIBC_TUNABLES` stays. Without it the same keeper
took 657 KiB and grew by 19.

### Rehearsals

| 420 routers, the soak's events at three times the speed | MiB | By the rule |
| --- | --- | --- |
| Heap ends and scratch | 526 | +1.23% |
| And send queues, flat stretches and the table of bits | 493 | +0.74% |
| And copied paths | 491 | +0.47% |

The soak itself, on `b1dac31`, then gave -0.31% and 503 MiB, where 0.2.0 gave +2.5% and 622.

### A step that was the host's

A second soak, on `b702c37`, failed with +2.06%. It was a step and not a slope. By each router's median over five minutes, the sum rose 0.2 MiB before it, 9.7 across it,
and 1.7 in the nine minutes after. It came at about 940 s, when a core router crashes and restarts with an old disk, and the host had run out of CPU at some point. So we guessed
at a high-water mark of the heap, set by a stall during the restart.

That was wrong. We stalled the host for 1.5 s with 60 busy programs, once during that restart and once apart from any, and read every mapping of every router. Neither left a step:
the mean router's lowest reading was 1,267 KiB before, and 1,250 to 1,260 in the two minutes after.

The step was also in the wrong routers for that. It followed the traffic that a router carries, not its paths, and that is how scratch behaves. A worker that has to queue for a core
[pauses for fuller batches](batch-waiting.md), and those fill more of its buffers. Three busy programs on the soak's 20 cores, for 45 s, gave a step of the same shape, which mostly went with them:

| Mean KiB | Core routers | Edge routers |
| --- | --- | --- |
| The soak's step | +54 | +12 |
| With three busy programs | +66 | +20 |
| of that, scratch mappings; threads' heaps, which hold the lab's delayed bursts; the main heap | +36; +20; +2 | +9; +10; +1 |
| After they ended | +17 | +10 |

The last row includes warming up, as that run was only three minutes old. The soak's own record agrees: from the step on, reading all routers' sizes took its
sampler 0.135 to 0.151 s, where it had taken 0.125 in the five minutes before. So the machine had become slower. That is strong evidence but no proof, since the soak kept no sizes by mapping.

A third soak, on `f01c840` with the machine to itself, showed the same thing by accident. The sum stayed at 520 to 532 MiB for 1,000 s. Then the hypervisor took 24 to 46% of the CPU for four minutes. The sum
rose to 630 MiB, followed the stolen share down, and was at 522 to 548 while 5 to 10% was still being taken. The generators had skipped some 350,000 packets, so the lab could not have judged that run, and we
stopped it at 1,355 s. On what there was of its last part, `soak.py` read +2.2%.

A fourth ran to its end and met the same weather, in the very minutes that the rule compares: +7.2%. This time we read the mappings as the theft ended. In the mean router, scratch fell from 293 KiB to 198
and the threads' heaps from 150 to 128. The main heap held 544 to 548 KiB, where the short run above had 543 after three minutes. The sum's last minute was 525 MiB, against 517 in minutes 5 to 13, which is still 1.6%.
So a small growth was not ruled out, and no soak of 0.4.0 passed.

### Weighing routers at rest

To tell growth from batches, the soak gained two rests of 40 s with no traffic, after minute 9 and at the end. That showed two more things that were kept:

| Cause | KiB a router | Fix |
| --- | --- | --- |
| A worker gave its scratch back only in a round, so one whose traffic stopped kept it for ever | up to several thousand after heavy load | It wakes three more times |
| The block that shortens a heap fitted into the hole of an earlier burst, so the end stayed | up to 128, in a few workers | The block is 15 times as large |

We meant to replace the comparison under load by one of each router's *lowest* size, which the host should move less. A review refused that, and was right. Made-up growth that a rest gives back, such as a late step or
rising peaks, passed it. And one router's lowest sample is mostly chance: odd against even samples of one window differed by up to 39%. A fifth soak, on `75c8cf5` and started before the review, duly failed it with +35% in one router and -0.3% in all.

So the old comparison of means stays, and that at rest is added to it. [A second review](independent-check.md#the-soaks-rule-for-memory) moved the first rest to the end of the warm-up, with half an hour of unbroken load after it. A slow host can still fail a soak, but the rests then say whether anything stayed. Leaving scratch out of the rule would have hidden the ratchets above, and
buffers of a fixed size cost over 2 MiB a router.

By that rule the fifth soak's samples pass: -2.7% under load, and +0.58% at rest, with +14.5% in one router. That one was the second cause above. Of the 6 KiB that the mean router gained, 1.4 were in the main heap and 3.8 in the threads' heaps.
The review also doubted that the second soak's step was the host's, since it did not follow the sampler's slowness there. We cannot settle that now.

The sixth soak was stopped in minute 4 for that second review. The seventh and eighth, on `323766e`, could not have been judged, so we stopped them in minutes 30 and 7: the hypervisor took up to 30% and 20% of the CPU, and the
generators had skipped 1.1 million and 6,000 packets. Before stopping the seventh we froze its traffic in the middle of its churn. After 18 s it was 1.1% above its first rest, nearly all in upgraded routers, which then still held spare paths.

**The ninth ran to its end on a steady host, kept every promise, and failed on memory:** +1.08% at rest, and under load -1.4% in all but +17% in one router. We did not run it again. From one reading of the mappings in each rest:

| Mean growth in half an hour, KiB | Main heap | Threads' heaps |
| --- | --- | --- |
| Legacy routers | -2.4 | +3.1 |
| Upgraded routers | +12.6 | +4.0 |

So the growth is real, and mostly in what only upgraded routers keep. The fifth soak, from minute 9 on and before the new search for hard pairs, had +3.8 there. Whether the difference is warm-up or that search is the
next thing to learn. In the threads' heaps the median router gains one page. The router that grew under load went from 1,540 to about 1,830 KiB between minutes 13 and 20 and stayed there, yet took 962 and 967 in the rests. So that was
scratch, but we do not know why it needed more.

### What the ninth soak had found

**The one router.** Its size under load had two levels, and so had our own lab code. A worker that delayed over 40 MB/s switched from exact copies in the heap to reused buffers of 64 KiB, each of which became resident in full. At the soak's load
several hubs lie at that limit; one took 180 to 1,156 KiB there within a minute. Flows stay on a path once they have moved to it, so a hub can cross the limit for good. We did not record which router had grown, so this fits and is not proven.

A higher limit would only have moved the step, and buffers by size class each keep their own peak. Now every delayed burst goes in the lowest gap of one mapping, which is cut back once a second. All routers' scratch was 159 MiB against 160 on 18 crowded cores.
At 4 million packets a second, in turn on a busy host, Corvel lost 0.21 and 0.09% against 0.91 and 0.07%, and the largest router took 6.6 MiB against 7.4.

**At rest.** We suspected the new pair search. It was not that: one keeper to a process, through the soak's own events, grew by only 1 to 4 KiB. Real routers showed it, with those events at six times the speed and a tenth of the traffic. We copied every heap in both rests and compared them block by block.

| Cause | Fix |
| --- | --- |
| A thread held a list of its tasks while one of them trimmed its heap. After a reload that 48-byte block lay far out, and came back from the same fast bin for ever | Tasks run straight from the mailbox |
| Each session's keys were an aligned block, which glibc never fits into the hole that the last one left | They are aligned within a plain block |
| Spare paths expired by the count of changes, so a quiet router kept those of its last 500 | After 5 s of quiet they go, and the other paths are freed and stored again |
| Each new version of an advertisement was a new block. The 420 began side by side and slowly scattered, each pinning a page | A new version is copied over the old |

| Mean growth between the rests, KiB | Upgraded: main heap | Legacy: main heap | Threads' heaps |
| --- | --- | --- | --- |
| 0.5.0 | 771.5 to 783.3 | +0.2 | +4 |
| The first three fixes | 765.8 to 778.2 | +0.5 | 0.0 |
| All four, without storing the paths again | 766.5 to 775.0 | +1.6 | |
| All four | to 769.4 | +1.8 | |

The figures are good to about 2 KiB. The last run's first reading is left out: its churn ended so near the rest that idle workers still held the table before the last. We had expected most from storing the paths again, and by itself it did nothing, since small blocks keep the holes apart.
Three more runs, one of them with no fast bins, told nothing. They shared the machine, at 30 to 47 routers to a core and 30 changes a second; the generators fell far behind, healthy links were withdrawn, and in one a restarted router's advertisement came later than promise 5 allows.

**The tenth soak, the first on these fixes (`a5ccd8b`), passed:** +0.58% at rest, and under load -0.9% in all and at most +2.9% in one router. The threads' heaps did not grow. Upgraded routers' main heap gained 9.5 KiB, and legacy routers' lost 0.3.

Copying over an advertisement has a cost. A part that once listed many prefixes keeps its room, up to 1 KiB, after they are withdrawn.

What remains is the heap's extent, which the largest failure so far sets. A region of its own for all paths and groups, copied whole from time to time, would end that. We did not build it: groups are freed by workers, so it needs counted generations, for under 0.5% of a router.

`tests/e2e/process/test_memory.py` puts a router through reloads, new sessions and stalls, and waits for it to come back to within 40 KiB of its size.
0.2.0 stays 112 KiB larger.

## After links began to keep what they send

The small soak failed twice over: a router stayed at 12 MiB with 4 KiB of link buffers, and another kept 247 KiB more at rest.

| Cause | Fix |
| --- | --- |
| Freed blocks lay in the heap, below something small | Blocks and large indexes are mappings. `live_heap_bytes` adds them |
| `link_buffer_bytes` left out retired sessions and lagged by 100 ms, so a router seemed to hold 10.8 MiB besides | It counts them, in every round. The most was then 4.4 MiB |
| The lab's delay line and the lists of missing datagrams kept their longest length | They shrink |
| The untouched table of recent deliveries counted as 24 MiB of live heap | It is a mapping |
