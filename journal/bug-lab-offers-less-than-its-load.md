# With small packets the lab offered half of its `load`

**Found by** an independent model-run test of the tools. `load = 0.8` with 64-byte packets filled a real link to 0.43, and a simulated one to 0.80.

**Cause.** Capacities are scaled for a datagram to each packet, which is half of a small packet's bytes. The lab's own generator held packets for 2 ms
and handed them over together, so they left in one datagram at any rate over 500 a second. That had been put down to the routers.

**Fix.** Where a datagram's headers are over a fifth of the load, the generator sends each packet on time, and routers do not pause for batches.
Other scenarios are played as before: `"imix"` gives 0.77 here.

| Fullest link on a line of three, by packets a second on it | 1,000 | 2,000 | 4,000 | 10,000 | 50,000 |
| --- | --- | --- | --- | --- | --- |
| Before | | 0.47 | | 0.43 | |
| No bundles from the generator | 0.78 | | 0.72 | 0.55 to 0.60 | |
| And a timer slack of 1 µs, as now | | 0.78 | 0.77 | 0.67 to 0.74 | |
| And a least gap between a source's packets: dropped | | | | 0.71 to 0.72 | 0.46 |

**A bug of the fix.** An independent model-run test found that at 400,000 a second the single packets used up four cores, and broke 3 of 4 runs that had held, with the link no fuller.
So only up to 50,000 a second are spaced.

**Not fixed.** What comes faster than a router wakes is still bundled, and so is what waits with it for a core: beside two busy programs a core, 10,000 a second gave 0.44.
Scaling for full datagrams instead would overload quiet hosts ([lab-capacities.md](lab-capacities.md)).

**Test.** `test_load_is_the_fullest_links_share_with_small_packets_too`, which is expected to fail at its higher rate. **Cost.** A system call for each such packet.
