# Waiting for a batch, or not

**Problem.** A wake-up and a send cost about the same for one packet as for a hundred. With 420 routers on one
machine, waking for each arrival fills every core at any load. The scheduler then shares cores equally, and the hubs,
which need more than an equal share, overflow their sockets. With a core to itself a router should never wait.

**The signal.** Packet rate cannot tell the two cases apart. The kernel can: `/proc/thread-self/schedstat` says how
long this thread has queued for a core. A busy worker reads it every 50 ms; an idle one never.

**What went wrong on the way** (Corvel at peak load, 20 cores of a shared machine):

1. Doubling the pause while crowded, up to 1 ms. The routers still burned 18 cores, and 126,000 packets were lost at
   the hubs' sockets. The cap was too low, and rounds that only released the lab's delayed packets took no pause.
2. A pause of 12 times the mean wait, up to 8 ms, and shorter the larger the last batch, so that a busy hub hardly
   pauses. No overflow. But packets in flight are part of an outage, and on the loaded machine a hop took 5 to 7 ms more than its fibre.
3. The gain halved, and the lab's delayed bursts leave at whichever end of a pause is nearer their due time, not
   always the later. So on a crowded machine an emulated delay is right on average, and off by up to half a pause.

**Compared** on an idle 32-thread EPYC (Zen 3), one 6-second run each. Peak load is 540,000 packets/s with five link
changes a second; transit time includes the fibre. Two figures in a cell are from two VMs.

| rule | peak: routers' cores | transit p50, ms | p99 | worst outage, ms | lost at 3.2 M packets/s |
| --- | --- | --- | --- | --- | --- |
| never wait | 24.9, 22.9 | 15.3, 19.8 | 52, 63 | 15.8, 14.8 | 28% |
| always 1 ms | 23.1 | 17.5 | 46 | 18.6 | 31% |
| adaptive, gain 3 | 23.6 | 17.3 | 46 | 13.0 | |
| **adaptive, gain 6** | 22.0, 20.6 | 17.5, 18.5 | 42, 46 | 13.1, 14.8 | 19% |
| adaptive, gain 12 | 19.4 | 19.4 | 46 | 16.9 | |
| adaptive, gain 24 | 19.2 | 17.5 | 40 | 13.6 | 15% |

We expected waiting to cost delay and outage. On a full machine it did not: time not spent in a pause is spent queueing
for a core, and never waiting had the worst tail. Outages differ by less than the runs do. A 300 µs time slice for
workers, and `SCHED_BATCH`, changed nothing beyond that noise either.

With a core to itself the adaptive rule does not pause. A fixed pause would add up to its length to each hop; our
`delay` row cannot show that, because its packets come just over 1 ms apart, and it gave the same median for both.

**First choice: adaptive, gain 6.** It beat never waiting on CPU, tail and overload, and cost nothing on a machine with room.
Corvel's routers then delivered 2.0 M packets/s without overflow.

## A second look, at a full machine

At 3 M/s sockets overflowed while 15% of the CPU was idle and the busiest worker had 37% of a core. So the hubs were
short of turns, not of capacity. And a kernel trace of one lightly loaded hop showed a pause after every other packet: the kernel
counts the 40 µs that an idle virtual CPU takes to wake as queueing, which came near our threshold of 50. It is now 100.

Each row is 6-second runs on one Zen 3 VM, against the first choice on the same VM. The VMs differ by more than the rules do.
*w* is the mean wait for a core. "Cap" limits the pause to the time that a batch of that size takes to arrive; "blend" adds the
reciprocals of the two times.

| rule | offered, M/s | lost | first choice lost | at peak load: transit p50 and p99, ms | first choice |
| --- | --- | --- | --- | --- | --- |
| light routers at nice 10, hubs at 0 | 2.8 | 0.35% | 1.8, 2.4% | | |
| 24 *w*, cap 256 kB | 2.8 | 0.03% | the same | | |
| the same with those priorities | 2.8 | 0.02% | the same | | |
| 6 (*w* − 100 µs), cap 1 MB | 3.0 | 8.4% | 3.5% | | |
| 24 (*w* − 100 µs), cap 1 MB | 3.0 | 0.19% | 3.5% | 18 and 43, twice | 15-16 and 36-38 |
| *w*² / 50 µs, cap 1 MB, delay line's buffers reused | 3.4 | 0.14, 0.69% | not run | 16 and 38-39 | 15 and 34-35 |
| ***w*² / 50 µs, blend 512 kB** | 2.9 | 2.6, 3.5% | 7.5, 10% | 17-21 and 43-53 | 17-22 and 39-57 |
| the same | 3.1 | 1.5, 2.0% | 6.3% | | |
| the same, 8 ms limit applied after the blend | 3.1 | 0.57, 0.59% | 6.3% | 16-19 and 38-45 | 15-16 and 35-36 |

- We guessed that hubs suffered from alternating long pauses with full rounds. The cap with a low gain did not help;
  what helps is that the light routers pause longer and leave cores free.
- Priorities help, but a thread without privileges cannot take its priority back, and longer pauses do as much.
- `SCHED_BATCH` again changed nothing.
- The delay line's freed buffers went back to the kernel and faulted in again, some 2.5% of the machine. Reusing them cut the
  loss at 3.4 M/s from 1.1 and 5.3% to 0.44 and 0.07%, but took the largest router at peak load from 3.0 to 4.5 MiB. With
  only large buffers reused and the 1 MB cap it was still about 4. So they are now reused only while 256 kB is in flight; that form was not measured apart.

**Choice: the square, blended at 512 kB.** It is not the rule that carries most: the 1 MB cap with reused buffers delivered
3.4 M/s. But it is the only one that left delay and memory (2.5 to 2.9 MiB against 3.0 to 3.2) at peak load no worse, and peak
load is the real job. Those delays were measured while the VM's host was busy, so a cost of a millisecond could hide in them.
The worst outages of a run differed between repeats more than between rules. The other rules are in `experiments/batch-waiting`.

**Against 0.1.0 there is no gain.** The "first choice" above ran in a daemon that had just begun to give free heap back at once, which
0.1.0 does not, so it was probably a weakened baseline. We saw that only when we alternated whole versions, three runs each:

| lost, % | offered, M/s | 0.1.0 | now |
| --- | --- | --- | --- |
| Quiet host, 6 s, before buffers were reused | 2.3 | 0.02, 0.02, 0.02 | 0.03, 0.06, 0.14 |
| | 2.8 | 0.3, 0.4, 1.1 | 0.2, 1.0, 1.7 |
| Busy host, 12 s, `92819eb` | 2.3 | 0.4, 0.8, 2.4 | 0.15, 0.6, 1.1 |
| | 2.8 | 3.9, 5.3, 5.7 | 6.9, 11, 17 |

The last row is worse. The host kept the VM's CPUs waiting longer in those three runs (45 to 107 s against 14 to 44), so we cannot tell
how much of it is the router's.
A repeat on a quiet Zen 3 host showed no regression. Three alternating 12-second runs lost 0.15, 0.52 and 0.70% at 2.8 M/s with 0.1.0, and 0.14, 0.18 and 0.34%
with 0.2.0. At 4 M/s they lost 10, 13 and 21% against 3.7, 5.3 and 18%.

**The miss on Zen 3.** No rule reached 4 M/s; the best delivered 3.6 M/s of 4.0 offered. At 3.2 M/s without overflow, 65% of the machine
was in workers (tags 13%, kernel copies 9%, our copies 4%), 10% in control threads, 11% in generators and sinks, and 14% idle. Each
packet is forwarded about eight times. Scaled to 4 M/s that is 105% of the machine.

## A third look: outlasting a stall

Two different things lose packets. Near its limit a machine still has idle time, but a hub's 4 MiB is some 30 ms of its traffic, and a hub is
sometimes kept from its core for longer. Beyond the limit there is not enough CPU, and no rule helps.

We tried remedies on a quarter of the job: 101 of Corvel's routers on 8 Zen 5 cores of a shared machine, 1.8 M/s, two 7-second runs each.
Then some on the whole, at 4 M/s on a Zen 3 whose host was busy, three runs each.

| | the quarter: lost, % | the whole: lost, % |
| --- | --- | --- |
| As it was | 0.69, 1.4 | 26, 26, 39 |
| Workers' nice values from 5 down to 0, by their rate | 0.43, 1.1 | |
| The same from 10 down to 0 | 1.1, 1.1 | |
| From 5 down to −10 | 0.13, 0.13 | 17, 18, 29, with 16 MiB |
| A 300 µs slice for hubs | 0.28, 0.36 | 6.5, 19, 23, with 16 MiB |
| 3 ms for hubs, and 30 for the rest | 0.43, 0.82 | |
| Pauses over three times as long, up to 16 ms | 0, 0.001 | 14, 22, 28 |
| **Sockets of 16 MiB** | 0, 0 | 18, 31, 31 |

We expected priorities to win, since a hub needs more than an equal share. They help only when far enough apart to put forwarding above
the control threads. Longer pauses work, but every packet pays for them, in delay and so in outage. A larger socket costs nothing until it is needed.

**Choice: sockets that grow with the rate served,** from 4 MiB at 40 MB/s to 16 MiB at 170. A fixed 16 MiB would give a starved, light router a
queue of many seconds. Growing needs `CAP_NET_ADMIN` or a larger `rmem_max`. Without either, a router is as it was.

**Where the machine goes.** The profile is flat, and what we found came to a few percent. "Cost" is the workers' samples over those in
the tag, which is fixed work; that ratio moves less with the host than a rate does. Single profiles of the quarter, overloaded:

| tried | cost | without it | |
| --- | --- | --- | --- |
| Reading long messages one at a time, into one warm buffer | 7.6 | 7.9 | **kept** |
| That, and reusing delay buffers by rate: page faults fell from 2% of the machine to 1.1 | 7.5 | 7.8 | **kept** |
| Prefetching the next datagram's memory | 7.5, 7.7 | 7.2, 8.2 | no gain shown |
| Hubs pausing for 2 MB, not 512 kB | 6.9, 7.1 | the same | a little, for more delay |
| Pauses of up to 16 ms | 7.1, 7.2 | the same | the same |
| Generators sending every 6 ms, not 2 | 7.3, 7.8 | the same | no gain shown |

Doubling the pauses again gains so little that most of what remains must be paid by the byte or the packet, not by the turn.
Handing the bundler's buffer to the delay line was not built: all of our own copies together are under 6% of the machine.

**What is left.** With the larger sockets, Zen 5 delivers 5.3 M/s when overloaded and still lost 0.13 and 0.34% in two runs of three at 4. On Zen 3
the loss comes in spells of 0.1 to 0.8 s, far longer than any stall that the lab saw.

## A fourth look: the starved hub

We sampled every socket's queue and every worker's scheduler counts each 60 ms, on 107 of Corvel's routers and 12 Zen 5 cores at 2.8 M/s. Every spell looked alike. The data socket of one of the
four busiest routers filled its whole 32 MB. Its worker, which needed a fifth to a third of a core, ran for 7 to 30% of the time and queued for the rest, for up to a second. It was
not blocked, no time was stolen, and 2 to 10% of the machine was idle. So it is the share, not the buffer or the pause.

A first sift, two runs each at 2.3 M/s on 10 cores. Other work took anything up to half of them, so this only chose what to try next.

| | lost outside outages, % |
| --- | --- |
| As it was | 0.16, 0.62 |
| **Nice 0 while behind** | 0, 0.05 |
| Nice 0 to 10 by rate | 0, 1.3 |
| Nice 5 to 14 by rate | 0, 0.9 |
| Sockets of up to 64 MiB | 0.14, 66 |
| A 20 µs sleep while behind, to be placed afresh | 4.9, 9.1 |
| Leaving its core by changing its affinity | 0.29, 55 |
| A 10 ms slice while behind, and `SCHED_BATCH` otherwise | 4.2, 6.1 |

Then with a second condition, that the worker has queued longer than it has run, so that one which is simply overloaded does not take time from its planner. Alternating runs:

| lost outside outages, % | as it was | **nice 0 while starved** | that, and usually nice 9 | that, and sockets of 48 MiB |
| --- | --- | --- | --- | --- |
| The quarter, 2.5 M/s, shared cores | 0.014, 0.28, 0.31 | 0, 0, 0 | 0, 0, 0 | |
| The whole, idle machine, 4 M/s | 0, 0, 0, 0, 0.003 | 0 in five | | |
| 5 M/s | 0, 0.19, 0.31 | 0, 0, 0.013 | | |
| 5.5 M/s | 0.051 | 0 | 0 | 0 |
| 6 M/s, on a busier host | 9.5, 16 | 9.2, 9.4 | 8.2, 9.8 | 2.7, 8.0 |
| 7 M/s | 29 | 7.9 | 15 | 25 |

Calling 512 kB a backlog, not 1 MB, gave 0, 0 and 0.22 on the quarter. This host was quicker than the one that missed at 4 M/s, and the old rule met that goal here too. The gain shows nearer the limit.
It is no cure there: eight more runs at 5 M/s lost 0 to 0.004% in five and 0.12 to 0.25% in three.

**Choice: nice 0 while starved.** Light routers keep their priority, and nothing happens until 1 MB waits, so a machine with room is as it was. Lower priority for all and larger sockets gained nothing clear.

- **Control.** A raised worker is level with the control threads, never above. No run with this rule had a false alarm, up to 7 M/s. A hub that shared one core with its control thread and a busy
  program carried 754,000 packets/s against 397,000, also with none.
- **Memory.** The largest router at 4 M/s took 3.9 to 6.4 MiB against 6.0 to 8.2, since less piles up to be delayed.
- **The lab.** Past the limit, raised workers now starve the generators too, and such runs end as not judged instead of broken.
- **Privilege.** A thread cannot lower its nice value without it. Handing the work to a second thread that had kept nice 0 would need none, but costs every router a thread and its
  memory; it was not built. The unit's `LimitNICE` is accepted by systemd, but our machine may not raise that limit, so the rule was exercised only as root.

**What is left.** In one run at 5 M/s the loss came in the first tenth of a second, and the counters suggest the same of others. The load arrives all at once, and pauses and sockets are adjusted only every 50 ms.
The report's `socket_overflows` left those moments out, and now counts them.

## A fifth look: an equal share of the raised

0.4.0 still lost 0.1 to 4% at 4 M/s unless the Zen 5 host was at its quickest. On a slow day it delivered 3.07 M/s when overloaded, yet lost 1% at 2.5. So a
fifth of the capacity could not be used. The loss was all through the run, and not at its start as we had thought.

The scheduler's counts for every thread, at 2.7 M/s, showed why. Nearly all drops were at one hub, which was already at nice 0. It ran for 0.34 to 0.38 of the time and queued for 0.61.
Some 115 other workers, 14 control threads and the lab's 8 traffic processes were queueing too, so a third of a core was its fair share, and it needed nearly half. The generators and sinks got the same third, and
that was why runs ended as not judged.

Each group below is runs in turn. The host's speed changed by a factor of 1.5 within the hour, so only figures in one group can be compared. All are in [graded.patch](../experiments/batch-waiting/README.md), or are its simpler forerunners.

| Offered, M/s | Rule | Lost outside outages, % |
| --- | --- | --- |
| 2.9 | As it was | 0.59, 2.7, 3.3 |
| | All workers usually at nice 12 | 0.09, 0.30, 0.97 |
| | Every starved worker to nice -5; to -10 | 2.4, 2.9, 17; 5.9, 8.3, 8.8 |
| 3.0, with 2.5 times the traffic processes | As it was | 11, 11, 13 |
| | Usually at nice 10; at 15 | 6.4, 9.4, 11; 1.7, 4.7, 5.3 |
| | Usually at 10, and starved at -3 | 2.0, 2.8, 3.6 |
| 4.0 | As it was | 0.42, 0.68, 3.0 |
| | Light workers lowered by their use of a core, as far as nice 12; as far as 15 | 0.36, 0.97, 1.4; 0.12, 0.33, 0.58 |
| 4.0, a quicker host | As it was | 0, 0.010 |
| | Buffers kept from 6 MB/s, to save the 5% of the machine that page faults take | 0, 0.12 |
| | Pauses of up to 16 ms; with those buffers | 0, 0.023; 0, 0.002 |
| 4.3 | As it was | 0.21, 0.29, 1.4 |
| | **Starved hubs raised by their rate, as far as -8, and the traffic processes to -5** | 0, 0.014, 0.081 |
| | **That, and sockets twice as large** | 0, 0.001, 0.008 |

- Raising every starved worker was worse than nothing. Dozens are starved at once, so the hub gains nothing on them, and together they starve the generators.
- Lowering the light workers helps, but is unsafe. Twelve routers on two cores, beside four busy programs, delivered packets over a second late and **broke recovery** in 2 of 4 runs at nice 12. With a slice shortened
  to match they held in 4 of 4, as they did unchanged, but Linux takes such a slice only from 6.12.
- Longer pauses save about a core, and every packet pays for them.

**Choice: raise only starved hubs, by their rate.** Nothing changes below 100 MB/s, which Corvel's hubs reach at over twice its peak load. As built, only the sockets' limit is doubled, and the traffic processes follow the hubs' scale.

| In turn, lost outside outages, % | Before (`2c9923c`) | After (`323766e`) |
| --- | --- | --- |
| 4.0 M/s | 0, 0, 0, 0.037; and 0, 0.026, 0.066, 0.25, 0.58 just before | 0, 0, 0, 0.0025 |
| 4.6 M/s, far past a host that had slowed again | 10, 16, 20 | 14, 29, 32 |
| delivered then, M/s | 3.4, 3.7, 3.8 | 3.1, 3.3, 4.0 |

**The cost** is in the last two rows. Past the limit the generators now keep up, so more is offered and lost, and hubs spend time on packets that others then drop. Three runs of a hub at 3.2 to 3.6 times its capacity
had no false alarm. A router run as root can now outrank other programs on its host; the packaged service cannot.
