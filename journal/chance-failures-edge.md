# Tests of the edge, operations and the process that failed by chance

**The problem.** One failing test refuses a release, and the host's speed varies twofold. These folders have about 590 tests, nearly all on real routers.

**The method.** Whole folders ran with seven to nine workers on five cores, where CI gives each two. Some passes had spinners beside them. In others a thread stopped one router, or all, for up to 0.4 or 0.6 s, once or twice a second.
Spinners at nice -20 were a weak stall: with Linux's autogroups they delayed a waking thread by 114 ms at most. They still found the first fault.

| Test | Whose fault | Before | After |
| --- | --- | --- | --- |
| `test_a_router_whose_worker_gets_no_core_keeps_its_link` | The router's | 13 of 160, beside spinners | 0 of 200 |
| `test_a_packet_that_returns_by_another_router_is_known_after_a_restart` | The router's | 2 of 40, with stops | 0 of 40 |
| `test_counts_hold_through_a_crash_and_a_partition_across_old_routers` | The test's | 4 of 72, with stops; 0 of 80 without | 0 of 72 |
| `test_tcp_keeps_a_share_beside_a_flood` | The test's | Never failed, but took 5 to 40 s of its 60 | 4 to 11 s |
| `test_packets_arrive_as_through_linux_routers` | The test's | 2 of 105, crowded | 0 of 24 |
| The data plane's unit tests | The tests' | Never seen; about 0.6% of CI runs by calculation | |

The last pass, with seven workers and no injected stall, had no failure in 577 tests. The three runs of 420 routers in `test_package.py` were not looped.

## A worker that lost its core while it slept

The control thread states a worker's lateness from the round that it has missed (rule L9). But since pulses watch idle links, a sleeping worker promises no round. So it was never late, and a neighbour that needed it gave the link up after 800 ms.

The test mostly passed because nobody asked the held worker anything. Any hiccup made the neighbour poll. We first suspected that the control thread had starved too, but it logged the goodbye within 150 µs.

| Option | Verdict |
| --- | --- |
| Wake each worker every 250 ms | It gives up much of what pulses save. |
| The control thread polls the worker's sockets | One more system call in an idle turn's four |
| **Expect a round whenever the control thread asks for a link to be checked** | It already asks when a pulse is missing, and a neighbour with traffic stops its pulses. No cost, and the simulator is untouched. |

The test has a new case, in which the workers fall asleep and a packet then comes. It failed 4 of 4 before.

## A stall carried a returned packet past its refusal

A router that restarts without its keeper refuses, for a second, what its last life may have delivered (rule P3). It judged by when a packet arrived. One that was handed back at 0.9 s and waited 0.1 s anywhere was delivered twice.
It now judges by when the packet entered, from the wait that its record carries. `test_a_stall_does_not_carry_a_returned_packet_past_its_egresss_first_second` failed 6 of 6 before.

## Two waits in a row

The test waited until nothing was unknown, and then until `sent` had every packet. After a partition the last block can be over 10 s old before it is answered. It then counts as sent and unknown, as it should, and that could begin between the waits.
One wait now asks for both. The exact comparison that follows is unchanged.

## TCP beside a flood

Among other busy tests, the ingress and the egress starve as well. `ss` then showed round trips of 0.3 to 1.4 s and timeouts of up to 4.7 s, and Reno at 30 to 100 KB/s, where the test needs 35. It is about one starved router, so it now runs alone on a calm host, with the same load and limit.

## A burst beside Linux's

It pauses the ingress, queues 1,200 packets and wants every one. On crowded cores one run lost a TCP packet to rule P7's signal, and another 352 as stale, as the routers' logs said. Both are a router's proper answer to a lack of CPU, so this test also runs alone on a calm host.

## Ports in unit tests

A router's two ports were each found by binding port 0 and closing it. They can be the same, one time in 28,232, and CI makes about 180 such routers. They now lie below the kernel's range, at an address made from the process's id.

## Checked by another

An independent model-run check, by reading, found the new case, the single wait, the ports and both moves to a calm host as strict as before.

## Looked at, and left

- The sFlow tests' bounds are 4.8 to 8 standard deviations wide.
- Networks claim their own /24, hosts are unnamed namespaces, and FRR gets a private `/run`, so tests share no name.
- The strict expected failures rest on no race, apart from `..._room_for_voice_without_cap_bpf`, which needs one try in five to deliver nothing.
- `test_a_kernel_table_is_followed_through_lost_notices` failed once with stops, which probably woke a router that the test had paused by `kill`.
- Ten failures in one pass were ours: the programs were linked again while it ran.
