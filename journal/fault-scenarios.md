# What the fault scenarios found on real processes

All on a shared machine, 20 cores, default timers. No scenario's seed, load or timing was changed to make it pass.

## The small cases

Fourteen scenarios of 7 or 12 routers, ten seeds each. In the first round 139 of 140 passed. In the other, a router
died of SIGUSR1: the lab signalled a carrier change between forking a restarted router and blocking its signals. The
lab now blocks them first. The second round passed 140 of 140. Small networks have CPU to spare, and the simulator
had already been over the same ground.

## 420 routers: a storm that fed itself

| `faults.toml`, seeds 1 to 10 | passed | collapsed for good | not judged, with no violation |
| --- | --- | --- | --- |
| before | 5 | 2 (seeds 1 and 3) | 3 (seeds 4, 7 and 10: generators 322 to 505 ms late) |
| with patience that grows | 10 | 0 | 0 |

The collapsed runs also ended as "the generators fell behind", and the machine's load average was over 300, so
the first guess was other people's work. But delivery was clean until exactly the heal at 22.0 s, and then about 80%
was lost to the end of the run, ten seconds after the last event. The control traces of seed 1:

| time, s | healthy links costed out for silence, a second | advertisements made, a second |
| --- | --- | --- |
| 22.0 | 64 | 240 |
| 22.5 | 356 | 650 |
| 23.5 | 1,056 | 1,780 |
| 24 to 42 | 700 to 1,460 | 1,300 to 2,600 |

A burst of link-ups makes hubs late with their beats. Each false alarm and its retraction are flooded to 420 routers,
which makes more of them late. A false alarm loses next to nothing by itself, which is what had made fast detection look
safe; its cost in CPU was the feedback. Seed 3 did the same at 32 s, after several restarts at once. The simulator
cannot show this, since its routers do not share processors. The cure is in [failure-detection.md](failure-detection.md).
The machine's other load differed between the two rounds, so the table is not a controlled comparison. Seed 2
took 1.3 s to return to 99.9% once: 66 packets were lost when a hub fell silent and was costed out, 1.3 s after the partition.

## Overload

The first three attempts were not judged: the generators could not make 4, 3 or even 1.3 million full-size packets a
second. The lab sized its generators by packet count alone. With size counted, 1.3 million is offered
in full, 1.8 times what the hub carries. That was a limit of our asking and not of the lab: 2.6 million were generated at the first try.
`overload.py` now works the factor out from the report, counting only what was dropped at the hub. For CI it slows the hub instead: its
forwarding thread gets 4% of a core, and 200,000 packets a second are then about eight times too many.

## The soak

It broke no promise at the first try, and judging its 972 million packets took about 30 s. But memory rose 21% from minute 1 to
minute 29; [daemon-memory.md](daemon-memory.md) has the profile. A restart resets what a router has leaked, so the soak restarts only two,
and judges the memory of the rest.

The second soak's outages, on the shared machine and with 5% of the probes traced, so that blame is approximate:

| event | count | p50, ms | p99 | max |
| --- | --- | --- | --- | --- |
| `link_down` | 586 | 2.4 | 101 | 224 |
| `link_cut` | 631 | 53 | 108 | 303 |
| `cost` | 1,241 | 0 | 0 | 53 |
| `link_up` | 1,222 | 0 | 1 | 49 |

Of the 26 cost changes and repairs that were blamed for a loss, 21 had their first lost packet sent 17 to 250 ms before they happened. Those
look like the losses of a failure just before, which the rule gives to the latest event on the path.

## Timing pauses, restarts and first events

- A pause of 0.5 s lost nothing in 78 of 102 events, because the queue was delivered within the second that a packet has. Held for 1.33 s,
  every pause loses packets. Changes are made and undone in batches of four so that this takes no longer.
- A restart's 67 to 87 ms, for pairs that end at the router, were 7 to 16 of starting the process, 10 to 25 of handshake and flooding, and
  50 of waiting in case a port had been rewired. A neighbour now says when it has not.
- In two short runs the worst cut and the worst pause took 138 and 193 ms. The pause was the first second's, and we suspect the same of the
  cut: routers that boot together are late, and stay patient for a while. The series now wait 3 s.
