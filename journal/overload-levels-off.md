# Overload levels off

## The problem

420 routers on six cores (`scenarios/crowded.toml`) delivered 15,000 of 300,000 packets a second. We worked on 285 of them on four shared cores,
where 0.8.0 delivered 8,000 of 200,000, withdrew 86 sound links and costed out 436. The scheduler's counts for each thread showed three things.

- **Fixed costs took the machine.** A wake-up cost 110 to 200 µs. Every router beat every 15 ms for a second after any news, and every worker made a round at least every 8 ms.
- **A hub got an equal share,** 1 to 5% of a core, and made the smallest batches: it stopped reading after 4 ms, most of which it had spent off its core.
- **A starved worker looked like a cut link,** and each alarm cost every router two more changes.

Apart from that, an egress short of CPU dropped 78% of its own customers' light traffic. It read 256 KB from the links for each frame from the device.

## What is built

Rules L9 and F7. Workers share their time evenly among inputs. Beats stay calm through news. A starved worker pauses for up to 50 ms and reads for longer.
The control thread states its workers' lateness. A link to a neighbour that is behind refuses the packets with fewest hops first.
A worker that refuses much leaves its customers' packets to the kernel.

## The steps

One run each, on four cores of a shared machine whose speed changed twofold within minutes. So only large differences count. Figures are packets delivered within 1 s, each second.

| 285 routers | Offered | Delivered | Withdrawn; costed out |
| --- | --- | --- | --- |
| 0.8.0 | 200,000 | 8,000 | 86; 436 |
| Calm beats, stated lateness and long pauses | 200,000 | 185,000 | 0; 18 |
| The same | 800,000, of which the generators sent half | 134,000, and 194,000 too late | 0; 21 |
| And longer reading, refusal by hops, and *behind* until the socket is empty | The same | 297,000; 183,000 | 42; 86 and 0; 77 |
| The same, with the generators raised so that they send all | 800,000 | 60,000; 7,000 | 24; 199 and 624; 933 |
| And no withdrawal while either end is late | 800,000 | 41,000 | 0; 171 |
| And links spared only below 16 KiB, not 256 | 600,000 | 101,000; 123,000 | 0; 11 and 0; 21 |

The first three changes were not measured apart here. A prototype had: calm beats alone gave 16,000 of 150,000, and no verdicts of silence alone 15,000.

| 190 routers on three cores, generators apart, 800,000 offered | Delivered | In the last 5 s |
| --- | --- | --- |
| No worker raises its priority | 398,000 | 453,000 |
| **One that is behind does, as before** | 456,000 | 585,000 |
| Every starved worker does | 327,000 | 395,000 |
| Dropping what has waited 300 ms, not 600 | 382,000 | 468,000 |

Time shared evenly among inputs, alone: the egress's customers lose 0% where they lost 78%.

Twelve routers of a ring on one core, offered 480,000, delivered 43,000 and 62,000 while they read all that customers sent. With the gate at the ingress they delivered
68,000 and 112,000, and 0.8.0 72,000 and 89,000, not all in time.

The figures on a 32-core machine are in [the benchmarks](earlier-benchmarks.md#short-of-cpu).

## What failed

- **Priorities in proportion to a worker's rate.** We expected them to be the cure, since lowering the edge routers by hand had helped. With hubs at up to nice -8, 30,000 were
  delivered against 123,000, with 591 alarms: the hubs' own control threads starved. With light workers lowered to nice 12, control took 2.6 of the four cores, and 156 were delivered.
- **Pauses of up to 120 ms** gave 14,000 against 7,000 in a storm of withdrawals. The storm was the fault.
- **Lateness that only postponed withdrawal,** by up to 800 ms. A hub's backlog reached 1.5 s at the onset, and a withdrawal's work made others late.
- **Believing an overdue worker only while the control thread is on time.** That was to tell a stalled host from a starved worker, but on a starved host control is never on time.
- **"Refusing a packet is cheap."** It is a cold copy and a look-up, which cost as much as a hop. 0.8.0 had done better in the ring by accident: it read so little that the kernel dropped the rest.
- **A short access socket alone.** At an edge router that admits 400 kB a second, half a megabyte is over a second. Packets there are now dropped by age too.
- **Calm beats while a backup copy waits** (rule F6). It then left up to 100 ms late, and before the neighbour's digest could cancel it.
- **Long pauses beside a paced link.** An independent model-run test lost 34% of 8 Mbit/s on a stated 10, on busy cores, where 0.8.0 lost 9%. A pace saves up too little for such a pause.
- **Adding the two ends' lateness.** On a host whose hypervisor took a fifth of the time, a cut cost 91 to 127 ms at the median, against 62, 63 and 189 before. The larger end's now counts, less 20 ms.

## What it costs, and what is left

- While an end is late, a cut is found that much later. A link that drops only data is costed out after up to 1.6 s, and withdrawn only when the lateness is over.
- The first 2 s of a sudden overload deliver about a third of the later rate. Shedding waits to see that it is no hiccup, and by then the sockets are full.
- Shedding goes by the age of what is unread, which says little between ends that each get a core only every 200 ms. In `OverloadAtBothEnds` they deliver 7% of what is offered,
  where they could read 24%. The next thing to try is a window in bytes, sized by what the neighbour reads in a round.
- Joined with the new link health, rate controller, load reports and prefix groups, `crowded.toml` delivered 75,000 to 82,000, where these rules alone had given 194,000 to 292,000 on other machines.
  Two late changes are suspects too: no long pauses while a queue is paced, and rates learnt up to 100 ms of lateness. Together they let a false pace end a hub's batching.
- The onset still costs out some sound links for a moment, since the control thread looks at its workers only every 100 ms.
- A router that leaves its customers' packets to the kernel cannot choose among them, by destination or class.
- **One tick for all liveness was not built.** By count, sending idle polls on the worker's tick saves one wake-up of a link's four. Polls and answers wake the far end whenever they leave,
  and answering only at its own tick would double the time to find an idle link's failure.
