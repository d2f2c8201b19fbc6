# Queues and stalls in the lab

## The problem

0.6.0's lab had links of unlimited capacity that lost datagrams one at a time, and hosts that never stalled without it counting
as a change. So it could not show what real links showed, nor whether multipath carries more than default routes.

## One object for a direction of a link

`EmulatedLink` holds the conditions, the queue, the burst counter and the stall, all in atomics. The simulator has a vector of
them, and a real router maps 256 from its conditions file, so its workers and its control thread share each queue.

- **The queue is one time**, that at which it will be empty, moved on by compare-and-swap. No datagram is stored in it: the sender's
  delay line already holds them. `tc` would have needed root and a device for each link, and would have left the simulator with a second model.
- A datagram of any size is accepted while the backlog is within `queue_ms`. A limit in bytes would never pass a full datagram
  on a scaled link under 0.6 Mbit/s.
- **A stall is a deadline, not a pair of events.** Nothing has to undo it, so a lab that is busy cannot stretch a link's stall. A router's
  SIGCONT comes from a thread of its own, since the lab's main thread can be busy starting or weighing routers.
- The hold comes after the queue. Before it, a 200 ms stall would overflow a 20 ms queue and lose far more than the stated share.
- Short delays are sent at once, so what followed a stall or a backlog could overtake it. Such a datagram now joins the delay line
  while that holds any for its port.
- A burst of datagrams stays whole on a clean, unlimited link. Otherwise it is cut only where one is lost, doubled or reordered,
  or after 200 µs of sending.
- Bursts of loss begin with chance `loss / (burst - loss * (burst - 1))`, which keeps `loss` the share lost.

The order of random draws is as before: `scenarios/small.toml` gave the same fingerprint as 0.6.0 (80329e302a6d4f40).

## Scaling capacities

A million packets of the traffic model are walked along default routes. Each counts as its IP size (the mean), a 12-byte record header,
3 bytes for each hop so far, and a datagram of its own: 42 bytes of Ethernet, IP and UDP, 32 of header and tag, and 4 of prefix. Beats are added.
Flooding, and the second datagram of a 1,500-byte packet, are not. The fullest link's worst second, all legacy, with `load = 0.7`:

| | Simulator | Real routers |
| --- | --- | --- |
| 12 routers, 20,000 packets/s | 0.705 | 0.695 |
| Corvel, 300,000 packets/s | 0.672 | 0.620 |

Busy routers put several packets in a datagram, so on real Corvel **`load` is overstated by about 11%**: 1.75 is more like 1.55. How much they
bundle depends on how busy the host is, and routers are told the capacities before any traffic, so no constant is right. Counting full
datagrams instead would overload small networks by up to a fifth, and make `room = true` false. Quote a capacity beside an all-legacy run.

Above 0.9 the load rises in eight even steps, one a second. They are ordinary events, so the checker needs no case for them. One step at 8 s
would have given routers 2 s to follow a doubling of the load.

## What 0.6.0's links do under them

One run each. All break `recovery`, except where said.

| Scenario | Simulator | Real routers |
| --- | --- | --- |
| `stalls-small` | 1,479 of 202,643 lost | 1,491 lost |
| `impairments-small` | 33,898 of 324,226 lost | 33,521 lost |
| `capacity-small` | none lost; **passes** | 76.6% delivered |
| `stalls` (Corvel; simulated with `--thin 20`) | 884 of 779,996 lost; 127 healthy links costed out | 5.6% lost; 130 costed out |
| `capacity-50` (likewise) | 95.4% delivered; 150 costed out | 14% and 15% delivered |

The real runs shared a 32-core machine with builds, at load averages of 160 to 390 during the two Corvel scenarios. Their generators fell
behind, so those two figures show a starved host and say little about the router; a first run of `stalls` lost 37%. The simulator's are sound.
`capacity-small` probably differs because a host's hiccup fills a queue and a full link is then taken for a broken one; that was not traced.
An all-legacy run at 0.7 also lost 103 of 102,320 packets on that machine: what a router sends after 30 ms off the CPU overflows 20 ms of queue.

With stalls, bursts, data-only loss and rate limits drawn too, 15 of 60 random schedules of ten routers broke `recovery`.

## Limits

A real router applies its links' delays itself, so its stall also holds back what it had already sent. The simulator's does not.

`plantain sim scenarios/x3.toml --thin 50` passed in 296 s of user CPU and 2.2 GiB. With `--thin 200` it was at 8.7 of 35 s after 150 s on the same
busy machine, so what remains is probably the 1,260 control planes, which thinning does not touch.
