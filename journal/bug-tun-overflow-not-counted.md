# What overflowed the TUN device was in no counter

- **Found by** an independent model-run test of the operator's tools.
- **It showed** as 28,001 of 30,000 packets lost at a stalled ingress, with every overflow metric at 0.
- **Cause.** Only the access port's socket was asked.
- **Fix.** The device's `tx_dropped` counts as `access_overflow`, which `PlantainOverloaded` already watches. The same run now counts 28,001.
- **Test.** `test_what_overflows_its_queue_is_counted`.
- **What is left.** The packets are still lost: the sender is outside the network, so nothing can repair them. A run of TCP segments counts once,
  and a device in another namespace not at all.
