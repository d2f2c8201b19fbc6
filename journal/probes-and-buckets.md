# Faults that were left in the verdict on shrunken links

They remained after [its redesign](leaving-a-link.md). Figures are in virtual time unless a line says otherwise.

## Probes cost a link on the same uplink

A train passed if it fell no more than 5 ms behind, which was meant for a host's jitter. Lost polls counted against the same allowance, so a short train passed with four of them lost, and the next was longer.
A train now fails once it has lost a tenth. Packets lost by the other link, in 18 runs on an uplink with a queue of 5 ms:

| That link's load, with headers | 89% | 93% | 97% |
| --- | --- | --- | --- |
| Before | 9 | 399 | 1,715 |
| A higher pace on the other link | 9 | 286 | 1,201 |
| A train may lose a tenth and one poll | 0 | 37 | 1,082 |
| A tenth (chosen) | 0 | 1 | 960 |

**Left.** At 97% any test of the rate costs the other link a dip, which it cannot make up for.

## A bucket looked like a rate

A link with no `capacity_mbps` was held to what it had carried for 0.4 s, and a bucket of a tenth of a second can pass a third more for that long.

| Option | Verdict |
| --- | --- |
| Wait for 1.2 s, as after a return | Dropped on paper. A link that shrinks after a second of traffic would never be left. |
| Wait for 0.8 s | The same for a collapse within 0.8 s, which costs most. |
| That, but a fall to half of what it carried for 0.4 s counts too (chosen) | A bucket of under 0.2 s misleads at no load: it either lasts too briefly or hides too little. |
| Compare the learnt rate without its headers, to find smaller falls | 4 of 150 sound, overloaded links on stalling hosts were left, against 1. |

**Left.** A bucket of a second is, until it is probed, the same as a link that shrinks after a second. It is left once, for a way that does no worse.

## A limited class was tried again with customers' packets

A class's limit may be the link's own, which no probe can exceed. So a link with no `capacity_mbps` returned blindly after 10 to 70 s, and lost the class's excess until it was left again.
After 5 s the same probe is now sent in the default class. If that passes, the limit is the class's, and the link stays out until the class's probe passes.

A limit on the default class alone now counts as one on the link. One on the lower-effort class still does not: underlays limit that class on purpose, and leaving would move all others for its sake.

## A collapse both ways came back

[Counting undelivered bytes on a lossy link](flooded-links.md) had cured that, but left 5 of 96 sound links. The rule now also needs every glance to be under half of a rate that was stated, or carried for 1.2 s.
Of 150 other sound, overloaded links on stalling hosts, one was left with or without it. In one run on real routers, the collapse lost nothing after 2 s.

## Probes that mislead

A link that passes its probes and fails its traffic came back ten times in six minutes, where 0.8.0 allowed five in five. The fourth departure in a row now waits a minute, and the fifth ten. Need still ends the wait.

## Tried later, and not kept

The patches are in `experiments/links-and-prices/`.

- **A bucket of a second.** Holding a link only to what its neighbour has seen it carry for 1.2 s kept the sound link in 3 of 3 real networks. But one that shrank after 0.9 s of traffic was then never left, and lost 68% for good, against none. Until then the two deliver the same, so no rule can tell them apart.
- **A train's cost to a link on the same uplink.** Keeping the losses of a train's time from the other links' rate controllers, in four ways, changed little: at 95% load, 1,453 to 1,567 packets were lost in 120 runs, against 1,692. On real routers whose host was overloaded it did not help either.
- **A shrunken link that a pair needs.** In 3 of 200 runs it slows down, probably for its probe, and is costed out. Asking for an overrun of 12 readings left 1, and would delay every second shrinking (`Room.StillCostsOutAShrunkenLinkThatAPairNeeds…`).

## The tests of a shared uplink told half the truth

The plain test denied any loss at 93%, and passed by its seed: 10 of 20 seeds lose, 20 packets in all. The expected failure ran at 97%, where the uplink loses 4,815 packets in 120 runs with no probe at all, and 7,192 with them.
Now the expected failure runs at 93% and checks that the same seed loses nothing without probes. The plain test bounds the loss of five seeds. On real routers at 91%, about one network in six still loses some 200 packets at once, which was not traced.
