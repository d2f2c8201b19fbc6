# With small packets the lab offered half of its `load`

**Found by** an independent model-run test of the tools. `load = 0.8` with 64-byte packets filled a real link to 0.43, and a simulated one to 0.80.

**Cause.** Capacities are scaled for a datagram to each packet, which is half of a small packet's bytes. The lab's own generator held packets for 2 ms
and handed them over together, so they left in one datagram at any rate over 500 a second. That had been put down to the routers.

**First attempt, since removed.** The generator sent each small packet on time, and routers did not pause for batches.

| Fullest link on a line of three, by packets a second on it | 1,000 | 2,000 | 4,000 | 10,000 | 50,000 |
| --- | --- | --- | --- | --- | --- |
| Before | | 0.47 | | 0.43 | |
| No bundles from the generator | 0.78 | | 0.72 | 0.55 to 0.60 | |
| And a timer slack of 1 µs | | 0.78 | 0.77 | 0.67 to 0.74 | |
| And a least gap between a source's packets: dropped | | | | 0.71 to 0.72 | 0.46 |

What came faster than a router wakes was still bundled. And an independent model-run test found that at 400,000 a second the single packets used up four cores, and broke 3 of 4 runs.

**Fix.** The generators bundle as they always did, and the capacities allow for it. Their times follow from the traffic model, so the lab rehearses 1,000 wake-ups of each source,
and counts the datagrams that those bundles need on each link. That applies where a datagram's headers are over a fifth of the load; other scenarios, and the simulator, are scaled as before.

| Fullest link for `load = 0.8`, by packets a second in all; one run each | Line of three: 1,000 | 2,000 | 20,000 | 400,000 | 12 routers: 5,000 | 20,000 | 100,000 | One watched pair: 3,000 | 30,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Single packets | | 0.78 | 0.67 to 0.74 | | 0.76 | 0.70 | 0.42 | 0.59 | 0.54 |
| Bundles by a formula of the mean rate: dropped | 0.70 | 0.75 | 0.79 | 0.82 | 0.74 | 0.76 | 0.79 | 0.59 | 0.76 |
| Rehearsed, as now | 0.76 | 0.78 | 0.79 | 0.81 | 0.76 | 0.77 | 0.79 | 0.79 | 0.78 |

**Test.** `test_load_is_the_fullest_links_share_with_small_packets_too`. **Left.** Bundles that a transit router makes of several sources' packets are not counted.
