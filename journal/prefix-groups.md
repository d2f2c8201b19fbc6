# Prefix groups, generations and aggregates

**Problem.** Seven known issues had one cause: a router's prefixes were a flat set, with no preference and no way to say "these all" or "more to come".
A circuit with 990,000 routes failed over in 2 s at best. A stopping owner lost what another could take, and a starting one drew what it could not deliver.
Every wait for missing parts ended after 1 s, and then a shorter prefix's owner got the packets. Each had a test that was expected to fail, and its own entry here (`bug-large-circuit-fails-over-late.md`,
`bug-half-applied-prefixes-misdeliver.md`, `bug-restarted-owner-draws-packets.md`, `bug-restart-behind-slow-link.md`, `bug-stop-loses-distant-packets.md`, `bug-large-part-never-crosses.md`).

Whatever was built had to be flooded by 0.8.0's routers, and leave them no worse off. So parts, their prefixes and the checksum are as they were, and all that is new is in items.

## What each change gains by itself

Each row has a test that failed before, and depends on that change alone unless it says otherwise. Times are from four cores.

| Change | Case | 0.8.0 | Now |
| --- | --- | --- | --- |
| A flag for each circuit | 990,000 routes lose carrier, behind 1 Mbit/s | 2.0 and 2.8 s | 6 to 51 ms. Through a next hop object 182 to 348, which misses the aim of 200. |
| No time limit on a generation, with aggregates | A part of a split never comes | The gateway gets its packets after 1 s | None in 10 s |
| Restarting routers are expected | An owner is killed and restarted three times | The gateway delivers several packets each time | None |
| Open generations | An owner of 50,000 kernel routes restarts ten times | It draws packets and drops them | None |
| Last resort | The nearer of two owners stops, and the news is 100 packets late | Packets on their way are lost | None |
| A wait unless the bypass is poor | A stop that also cuts off a leaf, 400 ms from the source | Packets are lost | None |
| Aggregates, with links first | A restart behind 1 Mbit/s, beside 60,000 or 300,000 prefixes | Over 2 s for 60,000 | Under 2 s |
| Pieces | A hub's links over a link that drops datagrams over 600 bytes | Cut off | No loss from 2 s after the restart |

## A generation needs no second table

The plan was to build each generation aside and swap it in. But if additions apply at once and removals only when the generation is whole, every address already goes from its old owner straight to its new one.
That was 0.8.0's rule but for its time limit, which existed because a withdrawal must not wait for ever. Aggregates replace the limit.

| Option for a withdrawal whose generation is not whole | Verdict |
| --- | --- |
| Release it if it overlaps no aggregate | Fails the first case: a /8 that is split into 560 hosts overlaps them, so the whole /8 stays. |
| Make the held prefix a last resort | Wrong. If its owner split it, an equal owner is now a shorter one. |
| Count all the owner's prefixes only within its aggregates | Chosen. It needs nothing for each prefix, and the rest of that /8 goes within 100 ms, where it took 1 s. |
| Parts that each cover a range of addresses | Exact, but a split of one part rewrites its neighbours, and 0.8.0 would see prefixes move. Not built. |
| Number every version, and track the lowest missing | It would free withdrawals under steady change and loss, when parts seldom add up. But a part that is rewritten twice before it arrives leaves a hole for good, and the part with room is rewritten all the time. Not built; `docs/reference/limits.md` has the limit. |

Aggregates are ranges, not prefixes: 39,999 consecutive hosts are one range and about twenty prefixes. They can only grow, so a survey in slices makes them anew after removals.
At first they were exact, and `test_one_prefix_among_many_costs_one_advertisement` counted six advertisements for three prefixes. Stating them late would leave a restarted router unaware of a new prefix meanwhile.
Instead a gap of under half its neighbour's size is closed. A prefix far from all others still costs two.

## Newcomers must not disturb a running network

The first idea was that any incomplete owner's aggregates block shorter prefixes. A new border with a full table behind a slow link would then stop all traffic for a minute, everywhere.
A running router has an old answer for each address, and may keep it. So a newcomer blocks only owners that were first reached with it or after it. For a router that has just started that is everyone.

A kill and restart misdelivered for another reason: the new session takes the link out, so the owner is unreachable for some milliseconds. A grace for every lost owner would delay each real failover to an aggregate.
The neighbour knows the difference, so it says so. That was not enough: in the random test the owner's first advertisement, with no links, overtook its neighbour's and looked like a goodbye. So the owner says it too.

## A flag is only a fast path

A failed circuit's prefixes are still withdrawn one by one behind the flag. 0.8.0 needs that, and it lets flags be few and forgetful: a lost flag costs time, never a wrong state.
Keeping the prefixes in place would make a circuit's return instant too, but only where no router runs 0.8.0, and only for a lost carrier, since Linux deletes the routes of an interface that is shut down. Not built.

A group cannot be "the circuit that the route uses now". With a backup route by another circuit, the flag would hand the prefix to a shorter one until it was advertised again. So a prefix is in a circuit's group only if all its routes use that circuit.
For the same reason a circuit whose routes have all moved away is closed with no flag, which would overtake the moves.

The host's thread read the device's state before the notices, and any question waits while the kernel deletes a million routes. It now reads notices first. With a next hop object the kernel deletes first and tells afterwards, so that case is slower.

## Two kinds of last resort

A drained, stopping or starting owner yields only to the same prefix: it can deliver, and a default route cannot. A route with a dead next hop loses a share for certain, so it yields to aggregates too, but not to a default route, which would lose all.

A starting owner is first *awaited*, so that a sole owner's packets are dropped at the ingress rather than carried to it. That ends after 1.5 s, when what it has read so far is better than nothing.
Linux can take tens of seconds to list a changing IPv6 table, so each family is closed by itself. Until then the router's own customers could otherwise send nowhere.

## A restart behind a slow link

With aggregates a link can come up before the table, at any router. Two things remained. The summary alone is 286 kB for a million prefixes, 2.3 s at 1 Mbit/s, so links get a summary of their own first.
And a link that is still filled by the table would draw transit, so it is advertised as drained. Both apply only where some router has several parts, which leaves the lab's networks as they were.

## Tests that changed

- `test_a_stop_loses_no_packets_for_a_prefix_that_has_another_owner` held back all news until the router had exited, so no router could have passed it. It now holds the news for 100 packets after the signal, and still allows no loss.
- `test_a_restart_is_over_in_two_seconds_behind_a_slow_link` slowed its link by sleeping in the relay, which also held the other direction to 80 datagrams a second, fewer than the polls. Its result ranged from 1.3 to 3 s. It now queues one direction at the same rate.
- Three unit tests pinned the old mechanism: no egress until the table is whole, one advertisement for a prefix at the edge of the aggregates, and no new table at a far router's restart. They now state the new one.
