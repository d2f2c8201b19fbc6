# Acknowledged links on busy hosts

## The problem, and how we knew

The new links passed their unit tests and the simulator's campaign, and then lost packets in calm networks where 0.6.0 lost none.
Neither model had hosts that are late in the way that real ones are: for tens of milliseconds on end, and more so when the network reacts.

## Lateness passed for a queue

122 routers on an 8-core machine, 90% busy, with no event: up to 17,440 of 1.15 million packets lost, all on healthy links.
A delay of 1.5 ms that lasted two rounds began a trial. The lateness went away, which "cured" it. A steady source then gave the same
rate twice, which "confirmed" it, and the link's own queue dropped what the link had room for.

| Option | Result |
| --- | --- |
| 25 ms everywhere until a rate is confirmed | No false finding, but the pace outran the offered load, so a true one was never confirmed: voice waited 93 ms |
| **25 ms only to begin a trial, and the pace holds while a delay builds** | 0 lost in 15 runs; every full-link test passes |
| Kernel arrival stamps | Not built: they remove the receiver's lateness, but not the sender's |

Frequent stalls did the same by another way. Rounds were dropped only after a silence of the *learnt* suspect time, which had grown past the
stalls. Seven of eight seeds lost 166 to 3,164 packets. Using the fixed 10 ms broke links of 1 Mbit/s, whose answers are always that far apart.
A silence now interrupts a round at 20 ms plus four usual silences, and all eight lose nothing.

## A storm on 60 machines

1,260 routers on 60 four-core machines, `x3-lighter.toml`. 0.6.0 held, with 2 false alarms. The new links lost 232,730 packets and withdrew 453 healthy links.

We blamed the acknowledgements, and then the rate finder. In calm runs of 10 s:

| Change | Lost | False alarms |
| --- | --- | --- |
| None | 286,187 | 1,418 |
| Acknowledge at 12 ms, poll a third as often | 222,865 | 1,299 |
| No rate finder | 143,677 | 1,203 |
| 0.6.0 | 0 | 2 |

Both guesses were wrong: the new routers made fewer sends than the old. The alarms gathered on one machine with 49 routers, on links inside it.
A worker read up to 2 MiB before it answered anything, which by our estimate takes a starved hub 300 ms. Each alarm then cost all 1,260 routers two changes,
and made other hosts late. In calm runs of 7 s:

| Change | Lost | False alarms |
| --- | --- | --- |
| Read for at most 4 ms, and count that as being behind | 753 | 255 |
| That, with hesitation that grows as the square, and workers at the control thread's priority | 3,691 | 66 |
| That bound alone, with `suspect_ms = 60` | 0 | 0 |

So no link was ever 60 ms late until alarms made it so. Hesitation learnt from false alarms comes too late for the first burst. A slower default would
cost every small network its detection time. We kept the bound and the square, and let hesitation begin at 1 ms for each 20 routers past 500: alarms are both more
frequent and dearer in a large network. A silent link keeps its packets meanwhile, so this delays them and loses none.

| The whole scenario, one run each | Lost | False alarms | Worst cut, lost or late | Promises |
| --- | --- | --- | --- | --- |
| 0.6.0 | 2,949 | 2 | 122 ms | Held |
| The bound alone | 493 | 559 | 106 ms | Spreading broken for 1 of 23 pairs |
| **With hesitation** | 466 | 0 | 123 ms | Held |
| Again, on other machines | 541 | 3 | 103 ms | Held |

The price: at that size a cut is found no sooner than in 0.6.0, even on quiet hosts. Control CPU per change was 1,125 ms against 647, which we did not profile.

## Two more ways to find a rate that is not there

The independent check's campaign found both, in 2 of 2,500 schedules. A trial whose rounds kept being interrupted never ended, so any interruption now drops
an unconfirmed pace. And a route that grew by 37 ms under 0.8 Mbit/s was "cured": a delay counts as a queue only if two datagrams fit in it, and at the trial's pace they no longer did.
