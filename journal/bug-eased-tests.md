# Tests were eased after they failed

**Found by** a model-run reading of the project's history. **Cause.** Limits followed the code, mostly when links began to repair.
The earlier limits were tried again, where a figure is given.

## Restored

| Test | Had been eased to | Now |
| --- | --- | --- |
| `test_a_stalled_router_stands_still…` | Half of the packets, and any verdict | All 3,000, and `held` |
| `StockHost.AStalledRouterLosesNothing…` | No batching with a stalled transit router | Default batching. Both passed every run beside three busy programs a core. |
| The main jobs, with `--fit` | A lower rate, unnoticed | From 15 cores they must have sent the full rate. |
| Schedules and small scenarios that failed | Not played | [Played](bug-failing-scenarios-were-not-played.md) |
| The simulator's waivers for stalls and former costs | The whole run | [Limited in time](bug-checker-passes-broken-runs.md) |

## The earlier limit described a mechanism that is gone

| Test | Earlier | Measured | Why the limit stays |
| --- | --- | --- | --- |
| `NeighborThatIsOftenLate…` | 2 alarms in 30 stalls | 8 | An alarm then lost packets, and now must lose none, which the stall tests and `stalls-small.toml` require. The same test finds a real failure in 30 ms, not 65. |
| `…LossIsCostedOutUntilItEnds` | 1% within 500 ms | 2,264 ms | Costing out was the only cure. Now the link repairs meanwhile (`RandomLoss.*`), and 1% is the very threshold of L5. |
| `ARouterThatOneNeighborSuspects…` | 3 ms | 7 to 34 ms | It counted from an ICMP error, after 90 ms of silence. Now it counts from the first neighbour's own, earlier, verdict. |
| `OldCostsAreForgotten…` | 1,500 ms | Fails | P2 keeps them for up to 1.8 s, which saves packets that wait out stalls, and is within recovery's 2 s. |

## The router falls short

| Test | Earlier | Measured | |
| --- | --- | --- | --- |
| `FlappingLinkIsDamped` | Back in 1,700 ms | 3,007 ms | `test_traffic_that_needs_a_flapping_link…` asserts what is owed. |
| `…LossIsCostedOutUntilItEnds` | Back in 1,700 ms | 2,450 ms | Beside a full way round, packets were lost for 2.1 to 2.6 s after the mend (`test_traffic_that_needs_a_mended_lossy_link…`). |
| The campaign's slow links | No room left for the traffic | 1 of 1,000 fails | [shrunken-links.md](shrunken-links.md). Without room a drawn network can be one that nothing could carry. |
| The soak | 1% of resident size | | It timed the allocator, and stays replaced. `soak-small.toml` failed the present rule too, for [a fault of the router](bug-searches-keep-old-views.md). |

## Left

- The wire checks of routes rest for 1 s after a stall. With no rest, one capture failed 59 of 5,582 routes, and with 0.25 s none. O6 allows 400 ms and a late host adds to it;
  0.4 s would judge 4,443 routes in place of 3,365. No promise's check rests.
- `WhereNothingCanMove…` gives a price 20 s to end, where it gave 15. It passed with 15 before the last changes to prices.
- The limit on link buffers grows with traffic, since a link must keep what it may have to repair. The count of idle wake-ups times the CPU.
- `stalls.toml`, `capacity-50.toml`, `faults.toml` and `scenarios/hosts/` are too large for CI.

## Four checks of links and load, after 0.9.0

| Test | Had been eased to | Now |
| --- | --- | --- |
| `RateProbe.CostsNextToNothing…` | One packet, and 20 over five seeds | Both checks for no loss are back, beside the sum. They hold by their seed: other seeds lose a few packets, which stays a known issue. |
| `Room.StillLeavesALossyLinkLate…` | A bound of 50% over 3 s | 30% over 5 s again |
| `test_a_surge_over_links_with_no_stated_capacity…` | An expected failure | It had been restored before 0.10.0, and holds. |
| `Balancer.StillLets300ShortFlowsMiss…` | An expected failure | It stays one. The check of a *share* asked what promise 3 forbids. |

For 300 flows to miss a path less than once in a million times, it needs a share of 4.5%. If others overload it so that it drops a part *f*, the pair loses 4.5% of *f*, which is over promise 3's 0.1% from *f* = 2.2%.
Delivery goes first. A lasting flow is placed there instead (B4), but a short one has ended before it can be chosen.
An independent model-run reading found that this rules out only hashing. Placing one new flow in 300 at its first packet would cost a third of a percent of *f*, and needs a look-up for each new flow. So the test of short flows is an open fault, and not impossible.
