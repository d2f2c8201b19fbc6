# Rounds by the clock

## The problem

420 routers took 25 of 32 cores for 400,000 packets a second, and one watched packet in 50 was over 10 ms late with no event. A worker made 700 to 880 rounds a second. Its pause followed its own wait for a core,
which is short until the host is nearly full. So the rule held the host at 90%, where every change's work made a queue, and pauses came and went.

The workers' profile is flat: sends 27%, reads 11%, sleeping and polling 10%, tags 5%. Fixed periods of 4.2 and 6.3 ms put the packets' own cost at 4.4 cores, and a round's at 95 µs. Only fewer rounds can help much.

## The options

Eleven seconds of cuts on Corvel at that load, on a 32-thread EPYC, in turn with 0.8.0. Rows with one figure are single runs. *Places* are the instants in a period at which workers wake.

| Rule | Routers' cores | Late with no event, thousands |
| --- | --- | --- |
| 0.8.0, nine runs | 23.5 to 25.2 | 38 to 79 |
| Its rule, with a slower fall | 24.9 | 10 |
| That, ending pauses on a grid of 4; 2; 1 places | 23.9; 18.9; 13.9 | 15; 72; 113 |
| Always 4.2 ms, on no grid | 17.0 | 8 |
| Always 4.2 ms, all workers at one place | 14.1 | 57 |
| Always 4.2 ms, four places | 15.0 | 10 |
| Always 6.3 ms, on a grid of 2 ms | 11.8 | 48 |
| Up to 4 ms, while each worker itself queues for a core, three runs | 16.9 to 19.4 | 14 to 30 |
| **Up to 4.4 ms, while the host stays busy and switches often,** three runs | 15.6 to 17.3 | 10 to 12 |
| That, with a slice of 400 µs, three runs | 15.8 to 17.0 | 11 to 34 |
| That, with a slice of 100 µs at the control thread's priority, two runs | 16.1, 16.5 | 10, 17 |

- Waking together saves 12 to 17%, in interrupts and cold caches we suppose. But workers at one place run in no certain order, so a hop takes either no time or a whole period. Four places keep most of the gain.
- A worker's own wait is a poor reason to go on. Once the others pause it has none, and stops pausing.
- Load alone is a poor reason to begin. Pausing wins nothing back from a hypervisor or from a program that computes, hence the count of switches.
- We expected a short slice to let workers pass the planners. It changed nothing beyond the noise.
- Phases cannot be chosen so that waits do not add up: what one direction of a link saves, the other waits. Nor can only the ingress pause, since each arrival is split among several links at the next hop. Neither was built.

**The price** is delay on a host over half busy: by arithmetic 2.2 ms a hop on average. The lab calls a packet late against its path's median, so the table does not show that.

## What is urgent

An inquiry and its testimony cross eight to ten workers, and would wait 20 ms in all. Each worker therefore has a second socket for the expedited class, which ends its pause. The kernel steers by the outer DSCP,
so a class's polls stay behind its data. Its gain was not measured alone. While a worker pauses, the lab rounds a link's delay to the nearer round, which flatters such a trip by a few milliseconds.

## The onset of an overload

420 routers on four cores, with the traffic on others. It took half a second to find the host full, in which hundreds of links were costed out. Their floods then kept 55% of the CPU for ten seconds.
The length of the run queue is known at once. And an edge router's own lateness says too little of the hub beside it, which gets no larger a share, so it now states a multiple. One run of 15 s each:

| Offered, thousands a second | Delivered before | Sound links costed out | Delivered now | Costed out |
| --- | --- | --- | --- | --- |
| 300 | 156 | 455 | 283 | 0 |
| 600 | 110 | 720 | 207 | 1 |
| 1,200 | 18 | 1,076 | 166 | 2 |

What is left is the start: edges fill the hubs' sockets before anything is shed, and the last two rows reach 340 only at their end.

On four slower Xeon cores, of which raised generators took 0.8 to offer 450,000, it still collapses: idle routers alone take 1.1 cores there, and control threads wait 30 to 50 ms.
Two runs delivered 2,000 and 5,000 a second. With transit served first, at nice -3, they delivered 13,000 and 16,000, so that stays. All four withdrew sound links, 27 to 208.
