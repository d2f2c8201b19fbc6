# What a false alarm costs

## The problem

We had called a false alarm harmless, since a suspect link still carries what is sent to it. Then 4,200 routers on 120 machines
broke recovery by 11 packets in 24 million, at two moments when a healthy link was costed out. A destination that gets under
1,000 packets in a window may lose none.

Suspicion is installed at once, in no order, because a real cut must be. So the trail rule turns a moment's disagreement into drops.
The simulator shows it with no failure at all ([experiments/false-alarms](../experiments/false-alarms/README.md)): a router or a link stalls
for 120 to 300 ms, on rough hosts, while traffic surges. The dropped packets were of three kinds.

1. A router that has heard hands a packet to one that has not, which would hand it back.
2. A packet has come some way on the old route. The new one avoids its trail at the next hop, and meets it further on.
3. A stamped packet is led off its path, and from where it is downgraded the way to the egress is back through its trail.

## Options

- **Order the installs, as for a planned change.** It would add a round trip and a margin to every real cut. Dropped on paper.
- **Deflect** to any neighbour outside the trail. The second promise says that a downgraded packet takes the default route. Dropped on paper.
- **Hold** a packet that both routes would turn back, and try it on each new table. This is for the first kind, and costs a real cut nothing.
- **Look ahead** along the whole new route, and keep to the previous one if it meets the trail. This is for the second. Each route names its
  last router but one, so the table spells out whole routes. Only a route that has just moved is walked.
- For the third, most came from our own local repair. A packet for a suspect link went round to the link's far end, often through that
  router's twin, by which the far end then wanted to leave. Either **make no detour**, or **head for the egress**, and only if the look ahead is clear.

Packets dropped by the trail rule, three seeds of each kind of stall. The first rows look ahead on every route.

| | Corvel, of 7.0 million | Cogentco, of 1.5 million |
| --- | --- | --- |
| Before | 735 | 300 |
| Hold | 479 | 420 |
| Look ahead | 260 | 179 |
| Both | 171 | 230 |
| Both, and no detour | 46 | 121 |
| Both, and head for the egress | 96 | 189 |

Each change to the router redraws the hosts' hangs, so these differ by chance too; Cogentco's second row is no real loss. Six fresh seeds of each, all packets lost:

| | Corvel, of 14 million | Cogentco, of 3.0 million |
| --- | --- | --- |
| Before | 513 | 497 |
| Look ahead, and head for the egress | 308 | 209 |
| Those and hold: **chosen** | 54 | 86 |
| Look ahead and hold, with no detour | 68 | 97 |

We had guessed that the first kind was nearly all of it. Holding alone cured a third. The egress and no detour are level here, and only the egress also saves packets when
the link has really failed. It reverses [an earlier choice](local-repair.md): a legacy router now reads a packet's egress, though still never its ID.

## An alarm that is over at once

[The check from the wire](independent-check.md) then broke recovery on six real machines, by 12 packets. A host stalled for 60 ms, so its links were suspect for
only 10 to 17 ms. Packets had set out round one of them, and met routers that had already heard it was back. Those sent them towards the link's owner, which
was in their trail. Our stalls had all been longer, and traffic surged only when the alarm was raised.

Now a packet whose trail bars the way to its link goes on towards its egress. With stalls of 55 to 80 ms, and a surge over both moments, six seeds of each kind:

| | Corvel, of 14 million | Cogentco, of 3.1 million |
| --- | --- | --- |
| As chosen above | 61 | 61 |
| And going on: **chosen** | 19 | 63 |
| Going on, but no detour round a failed link | 41 | 56 |

At first a route counted as just moved until the next change, which we took to cost only time. The check from the wire then saw downgraded probes leave
the default route in a stable network. The router now forgets a move within 2.4 s, and that check stands as it was.

## What is left, and what it costs

A false alarm in the middle of a legacy stretch still moves the route to the stretch's end, and the stamped packets then in it are the third kind. A legacy
router cannot tell them from packets on a new path that counts on the new route. Keeping the old route for all would need sources to wait before using any new
path, after every real cut too. So about a seventh of the loss remains, and [the promise](../docs/reference/promises.md) says that a stall long enough to raise an alarm counts as a change.
The 4,200-router run was not repeated.

A route takes 12 bytes, not 8. A worker that holds packets wakes every millisecond, for at most 100 ms after the last, and touches up to 256 KiB. On a ring
a real failure's packets are held in vain.

## The other way round: a real cut taken for a false alarm

The same scenarios, with real cuts of 300 ms once a second, gave outages of up to 302 ms where an isolated cut takes 60. Other routers see only that a suspicion was brief,
and three in a row made them all patient. Our benchmarks hold every fault for at least 0.5 s, so none had met it.

The link's own ends know the difference, since a false alarm loses no beat. They could say so in a flag, which older routers would ignore. Or others could discount
a suspicion that both ends raise, but a stalled tunnel between two machines raises both. We chose to leave a link that really lost beats suspect for 350 ms in all, which is longer than any alarm
that counts. That needs no new bit, teaches older routers too, and damps a link that has just failed. The worst of those 30 cuts fell to 58 ms, and the packets lost from 4,117 to 2,109.
A link that is back after a cut of under 400 ms waits up to 350 ms longer for its traffic, unless it is the only way.
