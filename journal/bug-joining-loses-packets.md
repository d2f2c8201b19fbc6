# Joining lost a packet that fitted, and recut tiny TCP segments

- **Found by** an independent model-run test of the customers' side.
- **It showed** at a busy egress with a circuit of MTU 1,400: a datagram of 1,200 bytes that followed a probe of 1,450 was lost, 496 times in 500. And of 1,224 TCP segments of under 8 bytes, over 1,160 did not arrive as sent. Both are now 0.
- **Cause.** A shorter packet could end a frame, and Linux judges a frame by its longest piece. Linux also raises a TCP frame's segment size to 8.
- **Fix.** Only packets of one size are joined, in TCP as in UDP, and no TCP segments of under 8 bytes. Nor is a segment whose checksum is zero, which can be written in two ways; reading found that one.
- **Tests.** `AShorterPacketIsNeverJoinedToLongerOnes`, `SegmentsThatAreSmallerThanTheKernelCutsAreNeverJoined`, `ASegmentWhoseChecksumIsZeroKeepsItsSpelling`, and `tests/e2e/edge/test_like_linux.py`.
  The older tests cut frames with the router's own code, and so could not see what the kernel does.
- **Cost.** One more write for a run that ends short. It was [measured only with other fixes](bug-helpers-reorder-flows.md).
