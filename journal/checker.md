# Judging a run from traces

## The problem

The main job has 19 million packets and over 100 million visits, and must be judged in seconds. The stress test has
100 million packets on up to 1,000 hosts, whose records must be small enough to gather. The simulator needs the same
checker hundreds of thousands of times, with no files. Routers are killed with SIGKILL, and a record lost with one
would look like a lost packet or hide a loop. Timings here are from a shared machine, and only guidance.

## Records that survive SIGKILL

| option | |
| --- | --- |
| A buffered `write` | Loses the buffer, which holds the very packets that a crash test is about. |
| One `write` for each batch | A system call on every wake-up, and on a crowded machine a batch is often one packet. |
| Mapping the file a window at a time | A page fault every 256 records, and SIGBUS on a full disk unless each window is allocated first. |
| **One mapped 32 KiB buffer at the head of the file, written to its end when full** | Chosen. A copy and one store for each record, a constant 32 KiB of memory, and a full disk is an error code. |

Only the last was built; the others were ruled out on paper. A visit is written before the packet leaves, so a crash
can only end a journey early. Any gap in a journey therefore proves that records were lost, and the run is not judged.

## Exact delivery counts under sampling

The first plan was a record for each packet sent, and for untraced packets tallies by destination and time slice.
Across 1,000 hosts and 4,200 destinations nearly every tally holds 0 or 1, about 30 MB by their entropy. They also
cannot leave out a source that was cut off, or be cut at a fault that was made from outside. Then the traffic became a
pure function of the packet's id. So senders note only ranges, and a host can list every packet that should have
reached it and keep the ones that did not. Every packet's fate is exact, and the size follows the losses.

## Grouping visits by packet

A counting sort over the mapped logs. On `faults.toml` (18 million packets, 2.2 GB of traces, 12 cores):

| index | CPU, two runs | memory for each packet |
| --- | --- | --- |
| Arrays over all packets | 20 s, 26 s | 13 bytes: 13 GB for a half-hour soak |
| A ranked bitmap of the packets that have visits | 30 s, 38 s | 1.25 bytes if untraced |
| **The bitmap only when the scenario samples** | 20 s, 26 s | the better of each |

About half of the time is cache misses in the sort's two passes. The whole check takes 4 to 5 s, so it was left there.

## Order without clocks

Sorting a journey by time fails across hosts, and whenever two visits fall in one microsecond. Visits are chained by
ports instead: the next one is at the far end of the link that the last one left by. That also gives crossing times
between hosts for free, from which each host's clock error follows as in NTP.

## When was a packet lost?

Recovery must excuse a packet that the *next* event caught in flight, and an outage must be blamed on the right event.
A fixed margin at the end of each window would hide real losses there. So each loss gets a moment: a drop's own time,
the start of a pause that held the packet, or the failure of the link that it vanished on. Only untraced packets get a
fixed margin.

## Wrong guesses

The simulator's random schedules found five histories that the checker called violations and that were legal:

- A restarted router with an empty disk and a clock before 1970 makes the very same advertisement again. The checker
  had insisted that the one in force be new.
- Either end of a link can come up first, so "what the neighbour held when the link came up" was sometimes taken from
  its previous session, or previous life. The moment is now fixed by the restarted router's first send.
- The allowance for clock doubt picked the next session when two restarts came under 2 ms apart.
- A packet on a link with added delay was dated as lost when it entered, not when the link was cut.
- A pair that only a lossy link joins can lose its routes too, since flooding crosses the same link.

A test with real hosts found a sixth: a host that lost power listed everything after its death as missing, which
overrode the arrivals of its second run.

The checker that reads packet captures found a seventh. A packet that vanished just after one restart was dated to
the next, a second later, giving an outage of 1,020 ms. The look-ahead now stops at the time since the link last changed.

One scenario did not test what it claimed. `same-sequence.toml` passed, but its traces showed that the two
advertisements' sequences were one apart. The test now reads the traces to prove the collision, and likewise that some
of the ten restarts fall inside a summary exchange.

## Repairs that reconnect a pair

When a crashed router boots, its own customers lose packets until it has routes. By the definition of an outage that
belongs to the restart, and it then dominates the kind, hiding whether transit traffic lost anything. Leaving it out
would flatter the figure. `outage_ms` keeps it, and `outage_ms_connected` is reported beside it.

## A healthy link that was not

Twice, at 200 changes a second, a report said that one end of a healthy link had been withdrawn. No link had been costed out first, and the other end
had not followed, so silence was an unlikely cause. With only `link_down` events, and Corvel crowded onto 12 cores, 0.5.0 showed 83, 76 and 83 such withdrawals
in three runs. All 60 that the reports described were for a lost carrier.

The links had really failed. A router dated its records by the start of its turn. A hub that was woken for one link, and then waited for a core, saw a second
link's carrier gone, and recorded that as before the lab had taken it away. The checker allows 2 ms.

| Option | |
| --- | --- |
| Allow more in the checker | A turn has no longest length, and any allowance hides real alarms just before a failure. |
| Do not count a lost carrier | It would hide a router that misreads one. |
| Move the router's own time on within a turn | It could pass the next beat, and judge silence without having read the beats. |
| **Read the clock for each record** | Chosen, as packets' visits already did. The same three runs showed none. The checker and the routing are unchanged. |

The benchmark's own `churn200` agrees. In 15 runs each, in turn, on a host that took up to 57% of the CPU, 0.5.0 reported 20 healthy link ends withdrawn, and `a4a5299` none.
Every one that we read was for a lost carrier. Each commit costed out four, and the generators fell behind in most runs.
