# Carrying customers' traffic through the TUN device

## The problem

With a core at each edge, 0.8.0 carried half of what the kernel's share would allow. Its egress spent half its time in our own code, and wrote each UDP packet singly.
The targets were 1.3 times for TCP, 1.15 with a card's segmentation, 1.8 with jumbo packets, 2 for bursts of UDP, 1.1 for small packets, and 2 for one link into four workers.
[The results](../docs/reference/benchmarks.md#customer-to-customer) meet those for UDP. TCP falls just short, at 1.26 to 1.29 and 1.13, and jumbo packets and TCP into four workers well short.

## What each change gave

Runs of one build differ by a third, even on a quiet host. Each line takes one change out of the build of its day. Figures are medians on Zen 3, in Gbit/s for sixteen streams.

| Change | With | Without | Runs each |
| --- | --- | --- | --- |
| [Cheap rule P3](cheap-deliveries.md), ns a packet in memory | 341 | 708 | 4 |
| Checksums by AVX2 | 5.5 | 5.4 | 8 |
| One look-up and one stamp for a frame's segments | 5.5 | 5.6 | 8 |
| Prefetching the send buffer, as before | 5.5 | 5.8 | 8 |
| Holding a growing frame for 150 µs: **removed**, see `experiments/held-frames` | 6.4 | 6.3 | 14 |
| Sending every 0.4 ms: **now only with voice** | 5.5 | 6.4 | 14 |
| [Signalling a standing queue](standing-queue.md) | 6.4 | 6.9 | 14 |

The three lines of eight runs show nothing: their common "with" ran while a UDP flood shared the host, and most of the rest did not.
The checksums and the single look-up stay on the evidence of profiles. The look-up, the stamp and their set-up were 9 to 10% of an ingress, and are now 3 to 5.
Before that change, a million followed routes took one run from 8.0 Gbit/s to 4.8.

Joined UDP and the write pool were not taken out alone. In `small` the first is all that changed but for rule P3, and in `four-workers-imix` both did.

## The roofline

Shares of a core on a Xeon, under sixteen streams:

| | Ingress | Egress |
| --- | --- | --- |
| Writes to the device, with the customer's TCP and waking it | 19 | 31 |
| Reads from the device | 10 | 3 |
| The link's socket | 30 | 21 |
| Tags | 7 | 8 |
| Our copies and checksums, and fetching the send buffer | 11 | 6 |
| The rest of ours, and polling | 23 | 31 |

So with no code of ours at all, the ingress would carry 1.5 times as much, which is 1.9 times 0.8.0 at the very most. The aim of 1.8 needs less work in the kernel, which here zeroes each page that it then fills.
With a card's segmentation the kernel has 70% of the ingress. Jumbo packets divide every cost that goes by the packet by six and gain only 14%, so what remains goes by the byte.
Carrying a whole frame as one record was therefore given up on paper: it would change the wire to save less than that.

Our first guess was that the egress was the limit, as it had been. Once rule P3 was cheap the ingress was, and it had been close behind.

## Joining UDP

A frame is kept open for each flow, since flows interleave. Packets are joined only if the kernel would cut the frame into the same bytes: a datagram without a checksum, or with bytes beyond its length, goes alone.
Linux gained a check in March 2024 that keeps such a frame from reaching its own tunnels whole. We take 6.9 as the first release that is sure to have it, and join nothing before that.
The cost is at the ingress, whose device now counts 64 datagrams as one packet, so a flood of them stands longer there.

## One link, several workers

| Option | Outcome |
| --- | --- |
| The sender deals flows among several lanes | Given up on paper. Each lane has its own buffers, polls and shorter bursts, and an old neighbour gains nothing. |
| The lane's worker hands records to the others | Given up on paper for transit: it would still read and verify all, and a one-worker neighbour cannot send much faster than that. |
| Idle workers make its writes to the device | Chosen. Mixed UDP went from 167,000 packets a second to 443,000. |

## A third of the links lost GRO

The `card` row fell below 0.8.0's, to between 1.7 and 3.8 Gbit/s. The data port had gained a socket for pulses, without `UDP_GRO`. Linux's `udp4_gro_lookup_skb()` passes no packet to the steering program,
so it asks a socket that it picks by hash. With all three coalescing, that build's row went from 3.4 (1.7-3.8) to 3.5 (2.6-3.9), in separate series. `test_every_socket_of_the_data_port_coalesces` holds it.

## Wrong measurements

One series of seven pairs ran on a host whose virtual CPUs waited longer than they ran, and is left out. Both versions carried 0.3 to 2.7 Gbit/s in it.
Bursts were first searched in even steps up to what the client can send, so 0.8.0 read either about 73,000 or 146,000. The search now goes by ratios.
