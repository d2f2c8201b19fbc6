# Carrying TCP's frames whole

## The problem

An edge cut each 64 KB frame of its device into 45 segments, summed, looked up, stamped and counted each, and the egress checked each sum and joined them again.
Our own code was a fifth to a third of both cores. [An earlier entry](edge-speed.md#the-roofline) gave up one record for a frame on paper. A prototype then gained a third on a Xeon, but changed the wire for everybody, counted a frame as one packet and dropped it whole.

## The design

Rule P10. A frame has no rules of its own: it goes whole only while every step would treat all its segments alike, and is cut at the first that would not. So holding, dropping, marking, taking back and errors are all the code for packets.
`tests/forward/frames_test.cpp` gives two networks the same segments, singly and as a frame, and compares every delivery, counter and visit.

| Question | Chosen | Given up on paper |
| --- | --- | --- |
| How large? | The whole frame | Runs of six segments fit a record of 10,800 bytes and need no change to the links. But the egress would copy them again to join them. |
| Where does a piece belong? | Four more bytes, only in a frame's pieces | A longer prefix for all datagrams, as in the prototype, which 0.10.0 cannot read |
| A short last segment | It goes as an ordinary packet | In the frame, Linux would drop it with the rest before a narrow circuit. |
| Rule P3 | Every segment is remembered and looked up | One entry for eight aligned segments would quarter the writes. But every ordinary segment would need a second look-up, and a segment that came back in fragments would not be known. |
| A CE mark on one datagram | One segment is marked | Marking all 45 would mislead DCTCP and L4S. |
| Pieces that wait for a repair | A sender that keeps 64 MiB cuts its frames | 8,192 unfinished frames would be 512 MiB for each stream. |

Inside a router a frame's header has the size of one segment's record. So stamping cannot overflow it, and the limits on size and hops are the packet's own.
A frame runs far into the send buffer's next block, so that block is held until it is full. Other records leave as before: six drawn schedules and `scenarios/small.toml` gave the same counts with and without this work.

## What it gained

Zen 3, one worker, medians and ranges of three alternating runs. "Before" has the bundles, the restart's keeper and the borders, which had never been timed.

| | 0.10.0 | Before | With frames alone |
| --- | --- | --- | --- |
| 32 streams, Gbit/s | 6.78 (6.47-7.21) | 6.63 (6.57-6.90) | 7.57 (6.16-8.60) |
| With segmentation off | 4.01 (3.38-4.65) | | 4.78 (4.50-5.08) |
| IMIX at the edge, thousands a second | 232 (222-238) | 228 (227-233) | 226 (199-231) |
| IMIX in transit, millions | 2.24 (2.10-2.46) | 2.42 (2.38-2.42) | 2.26 (2.00-2.26) |

So frames gain 12% and 19%, where 30% and 20% were wanted. Nine later and noisier runs gave frames alone 25%: 6.8 (4.9-8.0) against 5.4 (4.4-7.9). The figure for transit still had the stall that is among the wrong guesses below.
[The benchmarks](../docs/reference/benchmarks.md#customer-to-customer) have them together with [the shorter queue](standing-queue.md#a-shorter-queue).

## The roofline

Percentages of the core, with frames, from one profile each on Zen 3.

| | Kernel | Tags | Our copies | Rule P3 | Our other code | Most that is left to gain |
| --- | --- | --- | --- | --- | --- | --- |
| TCP, ingress | 64 | 17 | 4 | 1 | 14 | 1.23 |
| TCP, egress, which polls for 14 more | 53 | 14 | 2 | 4 | 13 | It is not the limit. |
| IMIX, egress | 87 | 2 | 0 | 3 | 8 | 1.12 |
| IMIX, in transit | 39 | 32 | 4 | 0 | 26 | 1.42 |

A quarter of the ingress is the customer's own TCP, which runs inside our write of each acknowledgement. 13 is the copy into the link's socket, and 5 is fetching the send buffer.
So on this processor 1.7 times 0.10.0 is out of reach with no code of ours at all, and so is 1.25 for IMIX at the edge. Transit would reach 1.3 only without four fifths of our code and copies.

## Not built

- **Fetching the send buffer while the last burst is signed** gave 7.1 Gbit/s (4.2-9.4) against 6.7 (3.6-8.3) in nine runs, and not fetching it at all 6.7 (3.0-8.1). That is within the noise.
- **A leaner path for transit.** `Engine::receive` is 13% of a hub on Zen 3, and its profile is flat. [An earlier try](forwarding-speed.md) of a separate path saved a twelfth of the forwarder's time. A cache of decisions by header, path ID and trail might save a tenth of the core in a star, where it always hits. A router among 420 sees thousands of such keys.
- **Tags by 256-bit carry-less multiplies** would about halve Zen 3's 32%, but Debian's libraries lack them, and we write no cryptography.
- **Lending the send buffer to the kernel** by `splice` gained a prototype 13% on veth, and nothing with a card's segmentation.

## Wrong guesses

- That a third on a Xeon would be a third elsewhere. On Zen 3 the tags and the kernel's copies, which go by the byte, are twice the share.
- That returning a piece's place as a struct of three shorts was free. The compiler stored them singly and loaded them together, which was 3% of `Engine::receive`.
