# Stamped packets at a failed link

## The problem

On real routers a told failure cost legacy sources 11 ms at p99 and upgraded ones 38, and a silent cut 64 against 82.
We had put that down to fibre: the source must hear before it stops stamping the path. It was two choices of ours.

- A stretch is addressed to the link by which it ends. If that link failed, every router still took the packet to its
  owner, which dropped it, though it had a way round and had known first.
- An upgraded router left its ID's port only when that was *down*. A cut link is only *suspect* for 800 ms, so the router
  that had found the cut went on sending stamped packets into it.

## Options

For the second, the router downgrades at a suspect port, but only if its default route can take the packet another way.
Otherwise a false alarm would drop what the link could have carried.

For the first, the route to a failed link's address can lead to its far end, or to the packet's egress. Neither rewrites
the header, so a legacy router still cannot deliver an unmarked stamped packet, and the next upgraded one marks it.

Simulator, half upgraded, 60 pairs at 1,000 packets/s, isolated failures on their paths. Worst outage in ms, and packets lost.

| | Before | To the far end | To the egress |
| --- | --- | --- | --- |
| Corvel, 40 told failures | 9, 62 | 5, 43 | 3, 42 |
| Corvel, 40 cuts | 65, 2,986 | 61, 3,031 | 60, 3,044 |
| Corvel, 20 crashes | 15, 274 | 13, 226 | 13, 228 |
| Cogentco, 34 told failures | 85, 1,250 | 85, 1,066 | 85, 1,034 |
| Cogentco, 34 cuts | 178, 9,365 | 183, 8,372 | 183, 8,314 |
| Cogentco, 19 crashes | 131, 1,206 | 131, 773 | 131, 709 |

We expected the egress to win clearly, as it is the shorter way and survives the far end's crash. It wins by about 1%
of packets. The far end keeps a legacy router what the design says it is, with one route for each address and no look
at the egress, so we took that. We later found what it loses to [a false alarm](false-alarms.md), and changed to the egress.

One pair of real runs on a shared machine (34 told failures during churn) lowered the worst from 25 to 21 ms. The
figures on an idle machine are in [past-runs.md](past-runs.md#outages-and-control-plane-cost).

## What is left, and what it costs

The worst case did not move on rings, and on Corvel it is now the packet that crossed a site from one core router to the
other just before the failed link: the way round starts by going back, which the first promise forbids. Deflecting it to any
neighbour outside its trail would often work, but a good choice needs a tree for each neighbour. Not built.

Every transit packet pays one bit test, and each failure anywhere publishes a new table in every router. A false alarm now
downgrades the stamped packets that meet it, where before they went through.
