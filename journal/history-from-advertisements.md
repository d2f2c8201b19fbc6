# Explaining a loss from one router

**The problem.** In a trial of 0.8.0 an ingress dropped 3,458 packets and logged nothing. A partition and a withdrawn prefix both counted as `no_prefix`, logs said "router 4",
and finding the cause meant reading every router's log.

## Where events come from

| Option | Verdict |
| --- | --- |
| Flood each change's cause as a new item | Not built. Nearly all can be read already: suspect, a proof, a degree of loss, the cost of a shrunken link, a neighbour that is restarting. 0.8.0 would send none. What stays unknown far away is lost carrier against a removed port. |
| Compare the graphs that routes are built on | Not built. They hold only costs, fold changes together, and know nothing of prefixes or load. |
| Compare each advertisement with the one that it replaces | Chosen. One call before the database stores it. A link counts as its worse end says, so two ends' reports make one event with no search for duplicates. |

A restart needs no announcement: within a life sequences grow by ones, and a new one begins at least 2^20 on. The highest of all parts is kept for each router, since a day of load reports
between two versions of part 0 would look like a restart.

Prefixes are summed over a burst. Compared part by part, one that moves to another part would seem withdrawn, and a million would push all else out. After 32 parts only counts are read.
Asking the prefix table for its difference would be exact, but takes the control thread as long as the change is large.

Only descriptions are added to flooding, as notes that change when they are edited.

## Drops

The forwarder keeps the first three packets of each reason after each reading of its counters. Taking every 64th would miss a short incident, and taking all costs most in an overload.
The control thread read the counters each second already, so nothing new wakes.

## Wrong guesses

- We took "down, and not suspect before" to mean lost carrier. A lossy link is slow to be suspected, and a crash behind one went straight to down. That line now names no cause.
- We worded `queue_full` as "their link is full". A cut link that is the only way fills its queue too, and an older test caught the false line. A spell now notes whether its link was silent.
- We meant to sample addresses for `unacknowledged`. A link keeps only the header of what it gives up, so those samples have just the egress.
- A model that had not seen the code explained three incidents, drawn at random, from one router. What a returning router says of its links read to it like a second failure, so such lines now say that they are late.

[Benchmarks](earlier-benchmarks.md#history) has what it costs the control thread. Forwarding gains two additions at the ingress. Three alternated runs of `forward-core` on a busy machine could not resolve that:
the ingress took 342, 275 and 351 ns before and 262, 368 and 203 after, or 1.11 to 1.15 and 1.13 to 1.22 times the next router's time.
