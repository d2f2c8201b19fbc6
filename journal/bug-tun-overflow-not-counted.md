# What overflowed the TUN device was in no counter

- **Found by** an independent model-run test of the operator's tools.
- **It showed** as 28,001 of 30,000 packets lost at a stalled ingress, with every overflow metric at 0.
- **Cause.** Only the access port's socket was asked.
- **Fix.** The device's `tx_dropped` counts as `access_overflow`, which `PlantainOverloaded` already watches. The same run now counts 28,001.
- **Test.** `test_what_overflows_its_queue_is_counted`.
- **What is left.** The packets are still lost: the sender is outside the network, so nothing can repair them. A run of TCP segments counts once,
  and a device in another namespace not at all.
  `test_a_stalled_ingress_loses_nothing` is expected to fail.
- **Tried: a longer queue,** in two runs each on three cores. Linux 7.3 refused 50,000.

  | `txqueuelen` | Lost in a pause of 0.5 s, at 20,000 packets a second | Mean and longest ping beside a flood, in ms |
  | --- | --- | --- |
  | 2,000 | 8,020; 8,013 | 7 and 84; 13 and 87 |
  | 30,000 | 0; 0 | 7 and 107; 44 and 136 |

  It is not the default. It only moves the limit, to 30 ms at a million packets a second. The queue has no classes, so voice waits behind all of it, and it is
  bounded in packets, so that 64 KB ones could take 2 GB for each worker. A length that the operator sets is left alone.
