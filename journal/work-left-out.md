# Work that was left out of 0.8.0

After 0.7.0, features and tuning were built on a line of commits that failed CI: a fuzzer did not compile. Its big tests and sanitizers had not been run,
and two failing tests had been changed to pass. 0.8.0 is for correctness alone, so it starts again from 0.7.0.
Those commits no longer exist. Every figure here is from their closing notes, cannot be repeated, and says nothing of this release.

## Features

| What | What it did | What was known of it |
| --- | --- | --- |
| `[kernel] install_table` | Wrote the backbone's prefixes into a kernel table. | Tested with BIRD and FRR. |
| `[kernel] follow_table` | Sent a route's packets to the router that owns its next hop. | Likewise. A restart during updates took 31 s for IPv6, against an aim of 10. |
| `show events`, `show downgrades` | A history of changes, and downgrades by source and reason. | Tested. |
| A dashboard, more alerts, systemd's watchdog | | Tested, but the dashboard was never drawn. |
| Jumbo packets for customers | | Not begun. |

## Tuning

| Aim | Measured |
| --- | --- |
| Shorter outages | A simulated cut, median / worst: 4 / 20 ms alone and 6 / 92 in churn, from 77 to 130 events. 24 real routers: 6 / 17. 420: 37 / 89 against 0.6.0's 73 / 124, from 17 cuts. |
| More capacity | Simulated: 1.42, 2.25 and 3.7 at 20, 50 and 80% upgraded, and 1.69 on AS1755. Real routers delivered 96.1% of `capacity-80.toml`, and broke recovery in `capacity-20.toml`. |
| Cheaper changes | Against 0.6.0, from one pair of runs each: 0.38 and 0.48 on rings, but 1.47 for a link and 1.26 for a router on Corvel. All four aims were missed. |
| Faster forwarding | 1.40 and 1.09 million packets a second over veth, against 1.39 and 1.47. Jumbo frames and loopback were 10 to 37% slower. |
| More machines | 4,200 routers held every promise twice on 250 machines, at 940,000 packets a second. Of all 20 runs on many machines, two broke one. |

## Its fixes, and the faults that it named

| Fault | There | In 0.8.0 |
| --- | --- | --- |
| Routers short of CPU collapse. | 166 links withdrawn became none. | Written anew: [bug-overload-collapse.md](bug-overload-collapse.md). |
| Default routes stay on a shrunken link. | Costing it out cut broken runs from 88 of 120 to 2, but gave false verdicts on late hosts and in full networks. | [shrunken-links.md](shrunken-links.md) |
| A stall stops spreading, for 1.0 to 2.3% of the time in `stalls.toml`. | A cure took a calm network's worst cut from 25 to 431 ms, and was not adopted. | [bug-stall-stops-spreading.md](bug-stall-stops-spreading.md) |
| The lab offers less than `load`. | Said to be exact; how is not recorded. | [bug-lab-offers-less-than-its-load.md](bug-lab-offers-less-than-its-load.md) |
| Without `capacity_mbps`, balancing is late. | 4 of 120 seeds broke recovery. | [bug-prices-too-slow.md](bug-prices-too-slow.md) |
| One drawn schedule in 750 to 3,000 breaks a promise. | Seeds 910327, 910571, 7710707, 7730242 and 7730334. | All five hold as they are drawn now, which may be other schedules. |
| The soak of 143 routers fails. | 7.6 KiB gained at rest, against a limit of 4. A router among 420 read 7.83 MiB, against 7. | Not run. [The small soak fails](bug-eased-tests.md). |
| A carrier change moves 200,000 prefixes slowly. | 301 to 344 ms, against an aim of 100. | Not measured. |
