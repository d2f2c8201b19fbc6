# Generators that keep up on a full machine

## The problem

No run of `hosts/x3-lighter.toml`, 1,260 routers on 32 cores, had ever been judged: the generators fell 500 ms behind and skipped 1% of the packets.
We took them for too costly. A profile said otherwise. They used 3% of the machine and the sinks 1.4%, against the routers' 87%.
But each needs a third of a core, and among hundreds of busy threads of its own priority it did not get that.

## Steps

Each is three runs in turn with the old lab, on an AMD EPYC. The hypervisor took up to 7% in the worst second of the first series, and 11 to 27% in the second.

| | Generators, % of the machine | Sinks | Longest lag, ms | Packets lost, of 17 million | Verdicts |
| --- | --- | --- | --- | --- | --- |
| Before | 3.2 to 3.5 | 1.4 | 498 to 507 | 30,138 to 80,934 | Not judged |
| Ten nice steps above the routers; sinks read as seldom as their buffers allow | 7.4 to 8.1 | 1.2 to 1.3 | 25 to 81 | 13,252 to 938,934 | Held, **broken**, held |
| Before, again | 2.6 to 3.1 | 1.4 to 1.5 | 489 to 526 | 14,457 to 42,198 | Not judged |
| **That, and a source on a full host waits for four packets** | 3.6 to 4.3 | 1.3 to 1.4 | 47 to 77 | 9,455 to 55,110 | Held in all three |

Priority alone more than doubled their cost. A late generator had been bundling by accident, and a punctual one sends packets nearly one by one.
Its profile is then the kernel's loopback path. So they now bundle on purpose, for up to 16 ms, but only on a host that has been 90% busy for a second.
That also makes the ingress's work a little lighter than on an idle host, and an outage's edges 4 ms less sharp. Reading the sinks less often gained little or nothing.

With the priority raised from the start, `overload.py --slow-hub` failed two runs of three on four shared cores. That test gives a router a set share of one core, so we now raise it only after a lag of 50 ms.
It may not have been the cause: while other work ran on those cores, the new rule failed nine of nine and the old lab two of three.
So scenarios with an overload are not bundled either, and then each lab failed three of five. The table is from before these changes.
After it, 200 routers on four full cores lagged 55 to 76 ms and held in three runs, where the old lab lagged 247 to 360 ms and was judged in one.

So the generators are no cheaper than they were, only on time. Without the privilege to raise their priority, they have only the bundling, which was not measured alone.

The machine is still 98% busy. A cut's median disruption is 0.9 to 2.2 s there, which says nothing about the router on a host with room.
