# Behind a narrow path with no ICMP, a link lost packets for good

- **Found by** an independent model-run test of the hosts' side.
- **It showed** behind a router with an MTU of 1,492 or 1,400 whose ICMP is filtered: 0.5 to 2.4% was lost, and the link never fell back to small datagrams.
- **Cause.** Linux sets DF on a lone datagram, but not on the segments of one send. So bursts passed in fragments and cleared the evidence, while every repair was dropped.
- **Fix.** A socket forbids fragments from its first segmented send. It allows them again for a lone datagram that the kernel knows to be too long.
- **Test.** `tests/e2e/links/test_narrow_paths.py`, whose case with no ICMP fails without the fix.
- **Cost.** Such a link now sends datagrams of 512 bytes until `mtu_bytes` is set.
