# Transit, a fifth search

## The problem

A hub of one worker was to carry 1.3 times 0.10.0's mixed packets. It carried 0.92 times. [The roofline](frames.md#the-roofline) on Zen 3 gave the kernel 39% of the core, tags 32% and our code 30%, so we tried one change for each.

## Figures

`bench/edge/run.py` on a quiet Zen 3 of 32 threads, with three rigs at once and the versions in drawn order. Each figure is of 14 to 18 runs of 1.5 s: median (range), mean.
One binary's runs fall into two groups a third apart, so the means are the steadier, to about 4%. No run in transit lost or reordered a packet.

| Each change alone | IMIX in transit, millions a second | 32 TCP streams, Gbit/s |
| --- | --- | --- |
| 0.10.0 | 1.78 (1.42-2.48), 1.90 | 6.5 (4.9-8.3), 6.45 |
| Rule P7 looks into every packet, as before | 1.77 (1.33-2.29), 1.76 | |
| **It looks only into those that it has drawn**; the rows below have this too | 2.02 (1.47-2.36), 1.99 | 7.5 (4.5-8.7), 7.13 |
| Our code: a short way for the usual packet | 1.98 (1.41-2.30), 1.89 | |
| The kernel: lending it the send buffer | 2.04 (1.69-2.35), 2.04 | 7.0 (4.6-9.5), 7.09 |
| The kernel: reading four long messages in a call | 2.03 (1.54-2.46), 1.97 | |
| Tags by 256-bit multiplies | 2.55 (1.67-2.89), 2.40 | 8.0 (6.6-9.9), 7.97 |
| The short way, lending and those tags together | 2.31 (1.79-2.82), 2.31 | |

The patches are in `experiments/transit-speed`. An earlier series found nothing in not fetching the send buffer (1.87 against 1.80, and 7.1 against 7.2) or in acknowledging every 64 datagrams (7.4).

## What was kept

[The shorter queue](standing-queue.md#a-shorter-queue) allows 1 ms, so a busy hub nearly always has a share to signal. It then parsed every packet, to see whether it was TCP or held some.
Now the share is drawn from all packets by their size alone, and a draw that falls on other traffic lapses. TCP's chance is the same. Each draw is shifted by the golden ratio, or flows that take strict turns would get all of them or none.
In a flood every packet is still looked into, since sparing TCP needs the mix.

## What was not

- **The tags** are the only large gain: 1.26 times 0.10.0 by the means and 1.43 by the medians, and 1.23 for TCP. They equalled the library's at all of 9,000 sizes, with drawn keys.
  But they are a hundred lines of our own cryptography, for processors that have such multiplies and lack AVX-512. On Zen 5 they take 168 ns for a datagram, and the library 105. They belong in a library.
- **Lending** had gained a prototype 13% on a Xeon. In a loop of sends on Zen 5, a burst took 11.3 µs against 11.2 and 12.4: pinning and releasing 16 pages costs what zeroing and copying them did. Filling the buffer again and receiving it both became slower.
- **The short way** saved 27 instructions a hop of about 1,000, by Callgrind, over a line with legacy routers and an egress. They pay for trying it. It would have been a second copy of the rules.
- **A cache of decisions** was again left on paper. It could save at most the fifth of our instructions that choose the port, and only where it hits.

So with Debian 12's libraries, transit stays at 1.05 times 0.10.0 by the means, and TCP at 1.1.

## Wrong guesses

- That the loss against 0.10.0 was noise, or the frames'. No profile showed it, since a hub that is not full has no queue.
- That TCP's ingress is short of our own cycles. In one profile on Zen 5, 44% of its core went in writing acknowledgements to the device, over half of that in the customer's TCP and what it then sends. Its frames were 30 kB on average, and not 64.
