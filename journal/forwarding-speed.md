# Packets per core

The goal was five times the kernel's IMIX rate on one core. We reached 2.7 times on one processor and
7 on another. The figures are in [the benchmarks](earlier-benchmarks.md#forwarding); this is how they came about.

Three machines appear below. "Zen 3" is an idle 32-thread EPYC VM without AVX-512. "Zen 4" is a shared and heavily loaded
one with AVX-512, good only for comparisons made back to back. "Zen 5" has AVX-512 too, and was idle only for the published figures.

## The tag: intel-ipsec-mb or OpenSSL

Both are built and give the same tag (a test compares 2,000 sizes).

| | intel-ipsec-mb 1.3 | OpenSSL 3.0 |
| --- | --- | --- |
| Zen 3, real router, transit IMIX, M/s | 2.57 (2.02-2.74) | 2.09 (1.35-2.12) |
| Zen 4, forwarder alone, IMIX, ns a packet, best of 3 | 113 | 290 |
| Zen 4, forwarder alone, 64 bytes | 50 | 153 |

On Zen 3 the ranges touch, since both are held to 128-bit carry-less multiplies there. With AVX-512 the gap is wide.
So ipsec-mb on x86-64, and OpenSSL elsewhere, chosen when building. We built and tested the OpenSSL path on x86-64
only, not on Arm hardware. Two details mattered:

- The library's manager is some 200 KB, which 420 routers would each pay. We make one, copy two function pointers
  out of it and free it. A key is then about 1 KB.
- Its three GMAC calls took 104 ns for a full segment on Zen 4; one GCM call with the segment as associated data, 90.

## The router's own code

`perf annotate` on `forward-core` showed little work and much waiting: a header changed a field at a time and then
loaded whole, an `optional` built in halves and copied whole, and vector loads that the compiler made of fields
just stored. Each is a failed store-to-load forward. Storing the header by field, parsing in place and
`-fno-tree-slp-vectorize` for that library, with the single GCM call, took an upgraded hop from 141 to 113 ns for IMIX
and from 63 to 48 ns for 64 bytes (Zen 4). Inlining everything, which we tried first, gained nothing we could measure.
The ingress's gain is in [prefix-lookup.md](prefix-lookup.md).

## Where the rest goes

The first run on Zen 3 gave 2.1 M/s, where prototypes on a newer processor had given 6. Profiles of the router's core:

| share | IMIX, neighbours asleep | IMIX, neighbours polling | no GRO, neighbours asleep |
| --- | --- | --- | --- |
| GMAC | 33% | 39% | 13% |
| kernel copies, in and out | 19% | 21% | 8% |
| waking the receiver | 13% | under 1% | 15 to 18% |
| forwarder, with its copy | 16% | 17% | 5% |
| the rest, nearly all kernel | 19% | 23% | over half |

- **Waking.** On loopback the sender pays for an interrupt to the receiver's idle virtual CPU. A wire asks no such
  thing, so the benchmark's neighbours now poll. That is a change to the method, not a gain; the comparison below is without it.
- **The floor.** At 2.6 M/s a packet takes 390 ns: about 150 for two tags and 80 for two copies. Five times the kernel
  is 214 ns. No work on our own 65 ns closes that. Zen 3 has 256-bit carry-less multiplies that would about halve the tags, but
  neither library, as Debian 12 ships it, uses them, and we will not write our own cryptography.
- **Without GRO** each 1,472-byte datagram costs the kernel a buffer, a queue and a copy on both sides, and the profile
  is flat. Reading 32 at a time instead of 4, and sending by bytes read rather than by reads, is where that row's
  gain should come from. Beyond it lie AF_XDP or a larger MTU.
- **Considered and not built.** Zero-copy sends are copied anyway on loopback. Authenticating only headers at each hop
  would remove most of the tag's cost, but would let a forged payload cross the backbone.

## A second search

We looked for anything that would close the gap, on Zen 3 unless said. The same binary's rate there falls into two groups
a quarter apart, probably as its virtual CPU does or does not share a core, so lists are of single runs, sorted.

**The ceiling.** With no tag at all, which only an experiment may do, transit IMIX gave 3.5, 3.9, 4.0 and 4.9 M/s against 2.1 to 2.4,
and without GRO 1.2 to 1.6 against 0.9 to 1.2. The kernel forwards 0.96. So on this processor even a free tag would reach five times
the kernel only in a lucky run, and twice the kernel without GRO never.

| tag, ns | 100 bytes | 1,456 bytes | the same on Zen 4 |
| --- | --- | --- | --- |
| **intel-ipsec-mb 1.3** | 37 | 258 | 24 and 70 |
| OpenSSL 3.0 by EVP | 224 | 399 | 174 and 320 |
| **OpenSSL 3.0, `CRYPTO_gcm128`** | 78 | 238 | 65 and 208 |
| libgcrypt 1.10 | 88 | 253 | 73 and 216 |
| Nettle 3.8 | 61 | 412 | 53 and 341 |
| Nettle's UMAC-128, another algorithm | 77 | 276 | 62 and 223 |

Nothing in Debian 12 that we timed beats the present tag by enough to carry two libraries. But OpenSSL's lower interface now serves
the builds without ipsec-mb, which the table at the top predates.

| tried | M/s | without it | |
| --- | --- | --- | --- |
| Reading one coalesced message at a time | 1.91, 2.38, 2.51 | 1.91, 2.37, 2.42 | no gain |
| Bursts of 32 kB, to fit the L2 cache | 1.90, 2.08, 2.17 | the same | worse |
| Both, with 24 kB | 1.72, 1.72, 2.26 | the same | worse |
| Prefetching the segment being filled | 1.89, 2.12, 2.53 | the same | no gain |
| Prefetching the next one | 1.89, 1.89, 2.26 | the same | no gain |
| Sending after 512 kB read, not 2 MB | 2.23, 2.45, 2.57, 2.59 | 2.06, 2.09, 2.43, 2.44 | within noise; smaller bursts for hubs |
| No GRO: not asking for the sender's address | 1.02, 1.11, 1.15 | 0.84, 0.96, 1.03 | **kept** |
| No GRO: bursts of 24 kB | 0.80, 0.84, 1.00 | the same | worse |
| No GRO: sending after 256 kB | 0.92, 0.93, 1.12, 1.18 | 0.90, 0.93, 0.99, 1.19 | no gain |

The working set was our first suspect, and shrinking it gained nothing. Without GRO, about an eighth of the time is the kernel's
interrupts to hand freed buffers back to the core that allocated them. Gather sends were not built: they would save our own copy (5%),
and give the kernel and the tag some 180 pieces a burst to walk. Nor were connected sockets: the route lookup is about 1%.

In `forward-core` on Zen 4, an upgraded hop of a 64-byte packet took 38 ns. Inlining the path check made it 37 (**kept**). A separate
path for plain transit made it 34, but the egress 58 instead of 52, for a second copy of the header logic. Counting by datagram and `-O2` gained nothing.

## A third search, on Zen 5

Here the tags are a fifth of a packet's time and the kernel nearly half. `forward-core` gives an upgraded IMIX hop 88 ns, or about 135 when
its virtual CPU seems to share a core, so each change was compared within one group. Patches are in `experiments/forwarding-speed`.

| tried | ns a hop | without it | |
| --- | --- | --- | --- |
| Signing a burst's datagrams back to back, when it is sent | 88, 119, 120 | 92, 124, 127 | **kept** |
| Verifying 16 datagrams before reading any | 88, 120, 127 | 88, 119, 120 | no gain |
| Copying a record whole, then moving what overran its datagram | 89, 138 | 88, 140 | no gain |
| Building for x86-64-v3 | 86, 139 | 88 to 94, 144 | too little for a second build |
| Link-time optimisation | 86, 142 | the same | the same |
| Profile-guided optimisation | 90, 130 | the same | shows that hints could gain a tenth at most |

A real router among four neighbours, nine alternating runs on shared cores, gave 4.43 M/s (4.18-5.16) as 0.2.0, 4.67 (4.26-5.28) with signing together,
4.57 (3.86-6.16) when also reading long messages singly, and 4.76 (4.02-5.56) with prefetching on top. None of that is clear of the noise, and
on the idle machines no gain shows at all (below). We had expected cheap tags to expose our own copies, but they are 6%.

The other aims are as far off. A 64-byte packet takes 81 ns against the aim's 50, and the forwarder alone 36 to 57 of that. Without GRO the tags and our
code are under a fifth of the time, and the rest is the kernel's work for each datagram.

## A fourth search: the kernel's part, and four cores

All on one Zen 5, whose host drifted more than any change did: within 20 minutes the same binary gave 4.4 to 8.2 M/s. Only alternating runs are compared.

**The kernel's half** has nothing to remove. A trace showed that nearly every send is a full 64,768 bytes. Of the core, the two copies take 12%,
allocating and zeroing pages 8 (this kernel zeroes every page that it hands out), freeing buffers that a neighbour has read 5, the route lookup 1.3 and the IP ID 0.7.
The rest is spread over some hundred functions. So connected sockets could gain 2%, and `sendmmsg` about 1; neither was built. Splicing our pages into the socket
would avoid the zeroing and a copy, but on loopback nothing says when the receiver has finished with them.

**The tag** of a full datagram takes 70 ns, and the library's bare GHASH 64. Storing the nonce in one piece, or a whole burst's nonces ahead, changed nothing.

| `forward-core`, ns a hop, best of five | IMIX: second router | seventh | 64 bytes: second | seventh |
| --- | --- | --- | --- | --- |
| Before | 82 | 89 | 33 | 40 |
| Counting legacy stretches only before one, and a short way for a record that is cut once: **kept** | 79 | 83 | 32 | 35 |
| That, and joining a cut record in the receive buffer | 81 | 81 | 36 | 38 |

| a real router, transit IMIX, M/s | five runs | eleven runs, minutes later |
| --- | --- | --- |
| Before | 6.6 (6.3-8.0) | 7.8 (6.9-8.1) |
| What was kept | 6.8 (6.5-8.0) | 7.8 (6.9-8.2) |
| Joining in the receive buffer | 7.0 (6.5-7.6), alone | 7.9 (7.2-8.5) |
| Prefetching the datagram being filled | 6.8 (5.9-8.1) | |
| Prefetching the next | 6.9 (6.4-7.5) | 7.8 (6.7-8.2) |
| Sending after 512 kB read | 6.5 (6.0-6.9) | |
| Bursts of 32 kB | 5.6 (5.4-6.0) | |

So one core gained nothing that this benchmark can see, and its published rise from 3.95 to 4.8 is the host's. What was kept helps on long paths, which the benchmark lacks.
Joining in place cost 64-byte packets a tenth (22.5 M/s against 24.8). We did not build a cache of decisions by path ID and trail: the benchmark's 56 paths would always hit, and we doubt that a hub's would.

**Four cores** did gain. The disassembly of intel-ipsec-mb 1.3 shows a store to one global error code at the start of every call that hashes, so workers pass its cache line round
twice a datagram. [Its makers fixed that](https://github.com/intel/intel-ipsec-mb/issues/112) after 1.3, which is Debian 12's version. OpenSSL's tag takes three times as long, and building
the library ourselves would cut it off from Debian's security updates. So each further worker loads the same file again with `dlmopen`, and keeps to the shared one if that fails.

| four workers, M/s | one library | a copy each |
| --- | --- | --- |
| Four alternating runs | 24.2 (23.1-25.7) | **28.2** (28.0-29.8) |
| Five, on a busier host | 19.4 (19.2-20.2) | **21.2** (20.2-22.5) |

It costs 100 kB a copy, and nothing with one worker. It works under the systemd unit's sandbox. It can go once the oldest supported system has 1.4.

## What the detour round a failed link costs

Since `b702c37`, a legacy router looks through the trail once more for each stamped packet. Three alternating runs each on Zen 3 show no cost in any rate.
Nothing that we changed explains the gain at 64 bytes, or the two slow runs of the sleeping delay.

| | `b702c37` | `f01c840` |
| --- | --- | --- |
| transit IMIX, M/s | 2.71 (2.22-2.87) | 2.53 (2.23-2.58) |
| 64 bytes | 8.1 (8.1-8.4) | 9.5 (9.5-9.6) |
| Corvel offered 4 M/s, delivered | 3.55 (3.38-3.61) | 3.58 (3.52-3.61) |
| sleeping hop p99, µs | 106, 108, 115 | 108, 252, 261 |

## Against 0.2.0

Three alternating runs each. Only the delay, the loss and perhaps 64-byte packets changed; the move from Zen 3 to Zen 5 is no gain of ours.

| | 0.2.0 | `a63e2bc` |
| --- | --- | --- |
| Zen 5: transit IMIX, M/s | 4.14 (3.86-4.47) | 3.95 (3.76-4.43) |
| Zen 5: Corvel at 4 M/s, lost outside outages, % | 1.6, one run | 0, 0.13, 0.34 |
| Zen 3: transit IMIX | 2.56 (2.36-2.62) | 2.55 (2.54-2.76) |
| without GRO | 1.11 (1.01-1.13) | 1.14 (1.00-1.14) |
| 64 bytes | 7.2 (7.0-8.7) | 8.9 (8.8-9.5) |
| ingress | 2.33 (2.22-2.36) | 2.39 (2.33-2.68) |
| four cores | 8.3 (7.7-8.4) | 8.1 (8.0-8.6) |
| TCP by TUN, Gbit/s | 5.7 (4.7-5.9) | 5.6 (5.4-6.0) |
| hop delay p99, µs | 129 (105-222) | 29 (24-49) |
| Corvel at 3 M/s, lost outside outages, % | 1.2, 1.6, 5.6 | 0.15, 0.19, 3.0 |

On another Zen 3, with the same forwarding code at `b989675`, 64-byte packets gave 9.4 (9.2-9.9) then and 9.7 (9.6-9.7) now, so that gain is doubtful.
Corvel at 3 M/s lost 0.59, 0.73 and 1.4% then, and 0, 0.15 and 0.21% now.

## Against `first-working`

Zen 3, three alternating runs each, `--sleeping-edges`, `--daemon` naming the old binary. Median (range).

| | `first-working` | 0.1.0 | |
| --- | --- | --- | --- |
| transit IMIX, M/s | 1.80 (1.52-2.03) | 1.89 (1.66-2.30) | no gain shown |
| 64 bytes | 6.40 (5.89-6.79) | 7.57 (7.36-8.04) | 1.18 times |
| without GRO | 0.67 (0.66-0.69) | 0.98 (0.88-0.99) | 1.47 times |
| ingress | 1.16 (0.85-1.18) | 2.03 (1.94-2.15) | 1.74 times |
| TCP by TUN, Gbit/s | 4.60 (4.50-4.76) | 5.41 (4.83-5.58) | 1.18 times |

On another VM of the same kind, minutes earlier, `first-working` gave 1.68-2.05, 5.70-6.46, 0.73-0.84, 0.67-1.52 and
4.05-4.67, so the gain without GRO may be nearer 1.3. One profiled IMIX run of the present code gave only 1.74.
The benchmark's own `four_cores_speedup` was 3.5 to 4.7, more than four, because its one-core half ran slowly among
twelve busy neighbours. The docs divide by the better `imix` row instead.

Repeated after the second search, in the same way, the gains were smaller: IMIX 2.05 (1.57-2.25) then and 1.83 (1.52-2.05) now, 64 bytes
6.4 (6.1-6.5) and 7.2 (5.0-7.4), without GRO 0.80 (0.78-0.87) and 0.96 (0.94-0.96), ingress 1.53 (1.17-1.74) and 1.50 (1.47-1.57), TCP 4.3 (4.1-4.7)
and 5.0 (4.9-5.2). Only the gains without GRO and for TCP are clear of the ranges both times.

After the third search, five alternating runs each on Zen 3. Only ingress and delay are clear of the ranges.

| | `first-working` | `926463a` |
| --- | --- | --- |
| transit IMIX, M/s | 1.92 (1.86-2.17) | 2.11 (1.97-2.21) |
| 64 bytes | 6.7 (6.7-7.0) | 7.4 (6.3-7.7) |
| without GRO | 0.81 (0.64-0.82) | 0.86 (0.79-1.01) |
| ingress | 1.26 (1.09-1.48) | 1.95 (1.81-2.14) |
| TCP by TUN, Gbit/s | 5.1 (4.6-5.6) | 5.5 (5.1-5.7) |
| hop delay p99, µs | 114 (90-138) | 46 (24-66) |

After the fourth search, three alternating runs each on Zen 5. The ranges overlap for IMIX and TCP.

| | `first-working` | `b702c37` | |
| --- | --- | --- | --- |
| transit IMIX, M/s | 4.07 (3.73-4.08) | 4.29 (4.01-4.43) | no clear gain |
| 64 bytes | 12.1 (11.4-12.5) | 14.2 (13.9-15.1) | 1.2 times |
| without GRO | 1.22 (1.20-1.22) | 1.63 (1.59-1.67) | 1.3 times |
| ingress | 1.25 (1.03-1.29) | 2.98 (2.95-3.04) | 2.4 times |
| TCP by TUN, Gbit/s | 10.9 (9.5-11.5) | 10.5 (10.0-11.9) | no gain |
| hop delay p99, µs | 134 (103-143) | 26 (22-47) | |

For 0.5.0, three alternating runs each on Zen 3, with `--sleeping-edges`.

| | `first-working` | `323766e` | |
| --- | --- | --- | --- |
| transit IMIX, M/s | 2.47 (2.03-2.48) | 2.47 (2.21-2.54) | no gain |
| 64 bytes | 7.4 (6.6-8.0) | 8.7 (8.7-9.1) | 1.2 times |
| without GRO | 0.85 (0.81-0.88) | 1.03 (0.99-1.04) | 1.2 times |
| ingress | 1.63 (1.33-1.66) | 2.08 (2.05-2.09) | 1.3 times |
| TCP by TUN, Gbit/s | 5.5 (5.1-6.2) | 5.6 (5.3-6.2) | no gain |

## Against 0.1.0

Three alternating runs each, with polling neighbours. Every pair of ranges overlaps, so the second search shows neither gain nor loss.

| | 0.1.0 | `92819eb` |
| --- | --- | --- |
| transit IMIX, M/s | 2.45 (2.16-2.50) | 2.62 (2.43-2.86) |
| without GRO | 0.95 (0.87-1.10) | 1.02 (0.99-1.03) |
| 64 bytes | 8.0 (6.8-9.2) | 8.8 (8.3-9.2) |
| ingress | 2.30 (2.08-2.50) | 2.05 (1.76-2.12) |
| four cores | 8.0 (7.9-9.5) | 7.4 (6.9-8.4) |
| TCP by TUN, Gbit/s | 5.9 (5.3-5.9) | 6.2 (5.7-6.9) |
| hop delay p99, µs | 118 (106-125) | 112 (101-114) |

## Delay

The first method subtracted the median across two routers from the 99th percentile across three, and gave 190 µs. That
charged three routers' wake-ups to one. A capture at the middle router's socket gives 61 µs at the median and 111 at
p99. With polling it is 10 and 26, so five sixths of the median is waking an idle virtual CPU with cold caches. Polling
everywhere would cost every lightly loaded router a whole core, so [only a pinned one does it by default](staying-awake.md).

Kernel trace points, which add some time of their own, split a median hop so: 40 µs from the sender's wake-up call until the
worker runs, 4 to leave `ppoll`, 7 to receive, 4 to forward and 6 to send. Two ways of staying awake failed (`experiments/staying-awake`):

| two runs each, µs | p50 | p99 |
| --- | --- | --- |
| Sleeping until the next packet | 55, 61 | 109, 247 |
| Naps of 50 µs, to keep the CPU out of deep sleep | 55, 65 | 114, 266 |
| Naps of 120, 170 and 400 µs | 48 to 67 | 100 to 140 |
| Spinning for 100 µs after each packet (on another VM, where sleeping gave 69, 70 and 141, 143) | 59, 75 | 127, 245 |

A spin helps only if it lasts until the next packet, and then it is `"poll"`.
