# Prices that go by what other links have flooded

Four faults of the pricer were left once [large flows](large-flows.md) no longer met it. Figures are runs in the simulator that lose over 0.1% once the network should have settled.

## A stall took the price away

While a router stalls, its paths lie dormant for about half a second. The link behind it saw its load fall and cut its price, and the flows came back to 150% of it.
A price at rest now waits out a lull of a second, and good news is no reason to end the price of a link that was already empty. After a stall of 100 ms, 17 of 24 runs lost 0.39% on average, and now 2 of 24 do, with 0.02%.
The one that was traced had come to rest at 99% before the stall.

Waiting before every fall was tried first. It broke two tests: a price of 12 lingered past the 5 s in which pairs must have their quarters back, and small errors were never corrected.

## Nearly full links raced

Each took the others' rises for a load that does not answer, and doubled its gain. At gains of 4 and 5 one step moved 40% of a link.

| The gain does not grow on a small excess, and the aim is 95% | Three ways at 93%, of 32 | Four | At 96% | AS1755 at 1.9: packets lost, and the last second with loss |
| --- | --- | --- | --- | --- |
| Never | 15 | 7 | 32 | 8,311; 4 |
| Whenever another link has risen | 2 | 0 | 18 | 11,690; 9 |
| If load has also come back | 7 | 5 | 24 | 10,574; 8 |
| **If every way round has a price too** | 2 | 2 | 23 | 8,563; 4 |

In a large network some other link has always just risen, and a link that has met a pair's floor needs its gain. The second row broke recovery on AS1755 at 2.0. Only the map tells a rival from a stranger.
Smaller least steps, and a gain of 0.7, were no better: the latter failed 22 of 32 surges over eight ways, against 4.

The same search gives a lossy link the price of its way round while it is out. It used to return as the cheapest way, and overflow.

## Far sources were not waited for

With sources 150 ms and links 150 ms away, 0.8.0 failed 9 of 12 runs. It lengthened its wait by 200 ms after each overshoot. Measuring how long the load went on falling after an overshoot failed 5: it too learns by losing.
The right wait from the start failed none. So long links flood their round trips once they carry traffic, and a pricer adds those on the ways towards it. Links under 40 ms say nothing, and neither does an idle spur to a satellite.

## What could go

Each group was switched off, and the near-full, slow-link, far and stall cases were run again (three ways at 93% shown, of 16 or 24).

| Switched off | Failed | |
| --- | --- | --- |
| Nothing | 0 | |
| Measuring the answer after an overshoot, the gain's ceiling and its slowest cut, the least urgent rise, and a new gain after relief | 0 | Removed: six constants. |
| Those, and the limit on a rise while the link keeps up | 4 | Kept. |
| Gentle first falls, a calm link's slower gain, and the threshold for urgent rises, together | 7 | Kept. |
| The growing wait after a fall that was undone | 0 | Kept for large flows that no source has pinned, as 0.8.0's do not. |

## What is left

A link of 1 Mbit/s with a tenth too much still loses past 2 s in 6 of 24 runs, as before: its price must climb to 5 on counts of a dozen packets. Growing every unanswered rise changed nothing there, and cost the near-full cases.
With no stated rates, each way in turn must overflow before it has a price. A surge over eight such ways lost 1.3% after 2 s with 0.8.0's links, and loses 6.5% with the new ones, whose first price comes a second after the surge.

## A needed lossy link came and went

With links that may be advertised as clean for need, a lossy link's return relieved its way round, which ended the need. It was costed out for 270 ms every 2 to 4 s, and the way round overflowed each time.
It now stays while the way round has no sure room for its traffic. One run in 20 had lost packets after the mend, and now none of 40 does.

## Together with the new links

Before they were merged, the simulator held every promise on Corvel at 1.48 (20% upgraded) and 2.35 (50%), and on AS1755 at 1.9. Afterwards one run of AS1755 at 1.9 delivered 99.986%, but broke recovery: 170 packets were lost from 8 s on.
That was not traced, and Corvel at 80% was not measured. On real routers, three ways at 93% lost 14 and 487 of 119,480 packets in two runs, so they still slosh at times.

## A slow link's price went straight to 5

Its first three rises move nothing if a pair's floor is all that it carries. So a link whose count is in doubt by a quarter jumped to 5 after one rise that its queue outlasted (`experiments/links-and-prices/`).
Of 200 runs with no stated rate, 11 lost after 2 s against 24. With one, 7 did against 1. It was not kept.
