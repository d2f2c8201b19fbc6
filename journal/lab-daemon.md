# A daemon for the lab

`plantaind` held link emulation and tracing, and a setting that switched off the trail rule, and so the first promise.
Through the same files ran the code that gave idle pages back to the kernel. The next link design has to change those
files, so both were taken out first.

## The seams

| Seam | Calls | The lab's side |
| --- | --- | --- |
| `Underlay`, one for each worker | virtual, one for each batch read, burst sent and round | `EmulatedUnderlay` |
| `ControlUnderlay` | virtual, a few for each turn | `EmulatedControlUnderlay` |
| `PacketObserver` | null in `plantaind`; it replaces the shell's virtual `observe()` | traces |
| `ForeignRouting` | null in `plantaind` | `route_like_a_stock_router` |
| `Access` | not virtual | none |

Each program hands `run_daemon()` a function that makes its `Wiring`. That of `plantaind` makes an empty one.

Options that were weighed and not built:

- **A virtual `Access`.** The forwarder delivers one packet at a time, from memory that it reuses. A virtual `deliver()` is a second
  indirect call for each packet, and gathering a batch is a second copy on the way to the TUN device. The lab wraps nothing there.
- **Stock routing with no hook,** by giving the forwarder tables whose neighbours have ids that no trail holds. A packet addressed to a link
  of a visited router would still be turned, and the hop limit would be 255, not 64. So it would not be a stock router.
- **Parsing `[lab]` in the lab.** `config check`, `config generate` and reloads all read and write whole configurations. The section stays
  plain data in `daemon/config`. Nothing in `plantaind` acts on it, except to refuse it.

## What stays of the trimming

- `ScratchBuffer`, so that a large buffer takes no memory until it is written, and never a huge page.
- Giving up a part of a packet after a second. That had been a side effect of releasing scratch.
- One `malloc_trim` after the start, and after a reload of a long list of prefixes, whose parse takes ten times what is kept.

`BurstStore` existed because a heap would give its end back, and fault it in again, at each swing. Delayed bursts are plain vectors now.

## Figures

All are from a 32-core machine with a load average of 90 to 400 from other work, so they can show a large change only.

| | before | after |
| --- | --- | --- |
| `forward-core`, ns for each packet at the six transit routers, 2 runs each in turn | 127 to 159 | 126 to 163 |
| `bench/forward/run.py`, 5 runs each of 1 s: `imix`, Mpps for each core | 2.6 to 4.3 | 2.1 to 4.7 |
| the same: `ingress` | 1.5 to 2.7 | 1.9 to 2.7 |
| the same: `tcp`, Gbit/s | 2.0 to 6.3 | 1.5 to 2.6 |
| `peak-50.toml`, 1 run each: minor page faults | 2.7 million | 1.3 million |
| the same: CPU for each packet delivered | 30.0 us | 29.8 us |
| the same: largest router | 4.3 MiB | 6.0 MiB |

A sixth run of `run.py` failed its own check with both programs, as 0.2% of the packets were not stamped. Neither run of
`peak-50.toml` was judged, since the generators fell behind. The cost is memory: a router now keeps the pages of its worst stall.
