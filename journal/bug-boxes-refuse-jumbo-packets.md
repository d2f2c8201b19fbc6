# Upgrading two boxes stopped the jumbo packets that the IGP had carried

- **Found by** an independent model-run test among stock routers: with MTUs of 9,000, all 350 packets of 1,550 bytes were refused.
- **Cause.** `access.mtu_bytes` was 1,500 unless set, and the guide did not mention it.
- **Fix.** Beside an IGP it is 9,216 unless set. The far host then answers for its own circuit's MTU, as it did before the upgrade.
- **Test.** `test_boxes_carry_the_jumbo_packets_that_the_igp_did`, which failed before.
- **Left.** Towards a box of 0.9.0 that has not set it, the limit is still 1,500.
