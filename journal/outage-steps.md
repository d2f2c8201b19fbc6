# What each step of repair gains, and how it compares with FRR

Everything here was measured in half an hour on a shared 32-core machine whose load average ranged from 60 to 470. That does not touch
the simulator's figures, only how many events it had time for. With under 100 events the p99 is the worst, so cells are median / worst
in ms. *Disruption* is lost or over 10 ms late; *lost* is watched packets per event; *lossless* is the share of events that lost none.
Commit `7576566`, except the first two rows of the first table (`d6b80e3`). No later change to the links is in these figures.

## Method

`bench/outage/run.py --simulate --series failures --pps 2000` plays told failures, cuts, crashes and pauses in turn, three a second, each
held for 1.33 s, so up to four overlap. The simulator has fibre delays but no shortage of CPU. A checksum of the events shows that
0.6.0 drew the same ones. Its simulator saves no traces, so its figures are loss alone, by its own checker, and can only flatter it.
Events are drawn from the watched pairs' shortest paths, not from second paths.

## Corvel and other networks, simulated

Cells: disruption; lost; lossless. Every promise held in every run.

| Network, and probes a second for each pair | Events of each kind | Told | Cut | Pause | Crash |
| --- | --- | --- | --- | --- | --- |
| Corvel, 1,000 | 49-50 | 0 / 2; 0.2; 86% | 14 / 25; 0.1; 96% | 24 / 46; 61.6; 0% | 24 / 51; 57.1; 0% |
| With `fast_reroute` | 49-50 | 0 / 1; 0.0; 98% | 13 / 20; 0.0; 98% | 19 / 44; 48.2; 0% | 21 / 37; 53.2; 0% |
| 0.6.0, loss alone | 49-50 | 1 / 3; 1.8; 48% | 49 / 60; 105.3; 0% | 48 / 63; 253.8; 0% | 4 / 16; 18.5; 0% |
| Corvel, 20% upgraded, 250 | 9-10 | 0 / 4; 0.0; 100% | 16 / 24; 0.0; 100% | 20 / 36; 14.8; 0% | 24 / 32; 16.0; 0% |
| Corvel, 80% upgraded, 250 | 10 | 0 / 4; 0.1; 90% | 16 / 24; 1.1; 90% | 20 / 36; 11.5; 10% | 24 / 32; 14.5; 0% |
| Corvel with 1,000 pairs, 100 | 6 | 0 / 10; 0.3; 83% | 20 / 30; 1.3; 83% | 20 / 30; 37.5; 17% | 30 / 30; 19.2; 0% |
| Uneven, 250 | 9-10 | 0 / 4; 0.2; 80% | 20 / 28; 1.5; 80% | 24 / 40; 20.2; 0% | 24 / 48; 14.5; 0% |
| Rings (Cogentco, 60 pairs), 250 | 14-16 | 4 / 36; 5.4; 36% | 24 / 44; 5.5; 36% | 36 / 116; 47.9; 0% | 28 / 100; 26.7; 0% |
| With `fast_reroute` | 14-16 | 4 / 12; 2.4; 50% | 20 / 32; 3.4; 64% | 32 / 84; 41.5; 0% | 24 / 88; 23.3; 0% |
| 0.6.0, loss alone | 14-16 | 16 / 104; 13.7; 14% | 52 / 156; 41.8; 0% | 60 / 168; 111.3; 0% | 12 / 124; 24.4; 6% |

One restart took 174 ms to reconnect its pairs (`no_prefix`; seed 1, at 34.35 s), where 0.6.0's worst of 50 was 30. We did not find the cause.

Rows at 250 probes a second resolve 4 ms, and those at 100 resolve 10. They miss short losses, so their lossless shares are too high, and their
counts of lost packets are not comparable with those at 1,000.

We planned on 4 s of CPU for a simulated second of Corvel, which is 0.6.0's cost. It is now over 10, and the planned 100 events of each kind
had to be cut. The top entry of the profile, at 10%, is the simulator's own check of nonces.

## Each step alone

24 routers of Corvel (`bench/peers/scenarios/corvel-24.json`), simulated; 30 pairs at 1,000 packets/s; the same 25 events of each kind,
of which 20 to 25 touched a watched pair. Cells: disruption; lost; lossless.

| | Told | Cut | Pause | Crash |
| --- | --- | --- | --- | --- |
| 0.6.0, loss alone | 1 / 3; 2.0; 32% | 48 / 59; 137; 0% | 51 / 58; 190; 0% | **4 / 5; 7.9**; 4% |
| Default | 0 / 2; 0.1; 95% | 14 / 24; 5.0; 83% | 15 / 28; 42; 0% | 16 / 33; 32; 0% |
| Without hand-over | 1 / 2; 2.2; 29% | 23 / 26; 62; 0% | 25 / 31; 112; 0% | 26 / 44; 89; 0% |
| With `suspect_ms = 45`, as 0.6.0 had | 0 / 2; 0.1; 95% | 39 / 48; 10.6; 78% | 40 / 54; 57; 0% | 41 / 61; 37; 0% |
| With `fast_reroute` | 0 / 0; 0; 100% | 14 / 15; 0; 100% | 15 / 27; 42; 0% | 17 / 36; 30; 0% |

- **Hand-over** (off: `DataLink::hand_over` returns at once) buys the losses: a twelfth of the packets in a cut, and every lossless cut. It takes 9 ms off the
  median, but only 2 off the worst, where packets have no way round. It costs 0.002% of packets reordered, against none, and 0.024% downgraded, against 0.004%.
- **Flooding after 20 ms, not 45,** buys the time: 24 to 28 ms on every silent failure.
- **`fast_reroute`** removes the tail of link failures, and does nothing for a dead router.
- **A crash is worse than in 0.6.0**, which took the far kernel's ICMP error as proof. Now it waits as a pause does.

There were no alarms in any of these runs. We did not measure each step's CPU or memory, nor switch off the notices to neighbours or the choice of second paths.

## A cut just after three short stalls

The same network. One end of a link stalls three times, 300 ms apart, and 300 ms later the link is cut; 18 cuts a row, none of which lost a packet.
*Fixed* is a build in which `SilenceWatch` learns nothing. Cells: disruption; alarms in the run.

| Stalls | Adaptive | Fixed |
| --- | --- | --- |
| None | 14 / 20; 0 | |
| Router, 30 ms | 43 / 51; 58 | 19 / 24; 151 |
| Router, 60 ms | 49 / 54; 201 | 20 / 28; 237 |
| Router, 150 ms | 50 / 57; 240 | 21 / 31; 240 |
| Link, 60 ms | 47 / 49; 101 | |

0.6.0's simulator has no stalls, so both releases also played pauses of 60 ms: it lost packets for 123 / 125 ms, and we were late for 49 / 54.
Adapting costs 24 to 29 ms here. It saves three fifths of the alarms at 30 ms, and few or none at longer stalls, of which three are too few to learn from.
Its real job is a host that is late all the time, which this does not test.

## Real routers, beside FRR

`bench/peers/compare.py` now runs Plantain too, behind TUN devices, so that all stacks have the same namespaces, relay, probe and events.
50 pairs send 1,000 probes a second over 64 flows. One long-haul link fails every 4 s, for 1 s: 20 told and 20 silent, on nine links each (not the same nine).
All pairs count towards every event, since second paths are hit too. Frames that are already in the relay survive a cut, for every stack.
One Plantain run and one FRR run went side by side, at nice -15. Nice alone did nothing, because the kernel's autogroups rank it only within a session:
routers still stalled for 100 ms until the session had that nice too. Even then, the worst cases below are mostly the host's.
`link_up` harms nothing by itself, so it shows that noise. Healthy adjacencies lost are those beyond the 80 that the events explain; Plantain's are alarms.

| Run | Load at start | Told; lost | Cut; lost | `link_up` | Healthy adjacencies lost |
| --- | --- | --- | --- | --- | --- |
| Plantain | 71 | 4 / 338; 1.9 | 25 / 112; 12.9 | 82 / 886 | 14 |
| Plantain, again | 61 | 16 / 356; 2.2 | 27 / 409; 15.1 | 96 / 1,986 | 87 |
| With `fast_reroute` | 316 | 1 / 57; 0 | 16 / 74; 0 | 4 / 64 | 0 |
| 0.6.0 | 471 | 4 / 203; 11.6 | 52 / 132; 182 | 46 / 487 | 0 |
| OSPF, BFD 10 ms × 3 | 71 | 9 / 22; 28 | 30 / 36; 102 | 0 / 491 | 36 |
| The same, again | 62 | 9 / 713; 310 | 33 / 65; 108 | 0 / 757 | 72 |
| OSPF, BFD 20 ms × 3 | 295 | 5 / 13; 18 | 55 / 62; 175 | 0 / 37 | 0 |
| IS-IS with LFA, BFD 10 ms × 3 | 471 | 142 / 592; 630 | 58 / 149; 181 | 4 / 209 | 26 |

The load average predicts little: the two calmest runs, with `fast_reroute` and with BFD at 20 ms, shared three minutes at a load of 300. By loss alone our worst cut in the first run was
32 ms, and 0.6.0's 60. Forwarding in user space makes packets late whenever the host is busy, which forwarding in the kernel does not. We did not
find out how much of that is adaptive batching. These runs should be repeated on a quiet machine.

We expected IS-IS with LFA to be FRR's best, and it is not. The kernel has neither MPLS forwarding nor SRv6, so there is no TI-LFA. With plain LFA
no told failure took under 105 ms, although IS-IS's own frames cross without the fibre's delay; we did not verify that FRR 8.4.4 ever switches to its alternates.
OSPF with no SPF throttle at all (`0 0 0`) is about as fast as we are on so small a network. BFD at 10 ms, FRR's least, did not hold on this host, and
its false alarms lost up to 8,114 packets, where ours after a `link_up` lost none. At 20 ms it held.

## What TCP sees

13 streams each write 1,000 bytes every millisecond. This is the longest wait for data on any of them, over 8 events of each kind.

| | Cut | Told | `link_up` (16) |
| --- | --- | --- | --- |
| Plantain | 34 / 42 | 14 / 22 | 13 / 20 |
| With `fast_reroute` | 29 / 37 | 12 / 16 | 13 / 22 |
| 0.6.0 | 64 / 286 | 14 / 25 | 15 / 44 |
| OSPF, BFD 10 ms | 39 / 63 | 10 / 15 | 5 / 11 |
| IS-IS, BFD 20 ms | 245 / 276 | 157 / 282 | 6 / 25 |

IS-IS with BFD at 10 ms gave no figure in two tries: some record never arrived or was never sent, and we did not find out which.
A first try with 50 streams overloaded the relay (40% of frames over 1 ms late under FRR, whose runs then failed). Cuts there paused TCP for
55 / 72 ms, for 45 / 170 with `fast_reroute`, and for 83 / 284 in 0.6.0.

## A flaw in the judge

A packet that waits over a second in a paused router or on a cut link, and is then dropped, is blamed on a `link_up` that came 330 ms after it was sent.
So repairs show outages that are not theirs, and a pause can read up to 17 ms short.
