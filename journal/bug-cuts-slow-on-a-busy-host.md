# Cuts were eight times as slow on a busy host

## The problem

With the new rules for links and load, `outage.toml` gave a cut's median as 492 to 578 ms, against 0.8.0's 63 to 70, while a hypervisor took 31 to 48% of the CPU.
And 420 routers on six cores delivered 80,000 packets a second, where rules L9 and F7 alone had given 290,000. On a quiet host cuts were level with 0.8.0's, at 56 ms.

To have a busy host at will, we tied each router to two of 32 cores, and let a program at nice -20 take 40% of each core in spells of 6 ms on average.

| 420 routers, one run each | A cut's median, ms | Control threads' cores; wake-ups a second each |
| --- | --- | --- |
| 0.8.0, twice | 84; 120 | 2.0; 75 |
| The new rules | 572 | 13.6; 352 |
| With pauses bounded by idle time | 541 | 13.9; 337 |

## Wrong guesses

We blamed the stated lateness and the 50 ms pauses, then false paces that ended those pauses, and then routers waking each other to state their lateness. Mending all three left `crowded.toml` at 64,000 to 81,000.
A profile of the control threads then showed them reading load reports.

## The cause

A link whose neighbour stalls is quiet, and its packets queue. Rule B7 took any growing queue for an overrun, and flooded it: 7,500 reports in 15 s, each read by 420 routers.
That starved the workers, which stalled more, paused for 50 ms and stated a long lateness. Now only a queue behind a pace, or behind a stated rate that is nearly reached, is flooded.

| One run each, on shared cores | `crowded.toml`, delivered | 76 routers on a busy host: a cut's median, ms; control's cores |
| --- | --- | --- |
| 0.8.0 | | 65; 0.3 |
| Pauses bounded by idle time, and lateness stated less eagerly | 65,000; 81,000 | 82; 0.9 |
| And no rate learnt at any lateness | 64,000 | 88; 0.8 |
| **And no overrun for a stalled neighbour** | 278,000 | 64; 0.2, with 30% taken, not 40% |

The first three changes are kept, since each removes work that cures nothing, but their gain after the fourth was not measured.
