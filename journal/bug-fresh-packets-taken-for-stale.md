# A busy ingress dropped fresh packets as stale

- **Found by** an independent model-run test of [the fix for late returns](bug-late-return-loops.md).
- **It showed** beside TCP that kept the TUN device from ever being empty. With a long `txqueuelen`, or with the device in another namespace, all that waited was dropped every 0.9 s, voice too.
- **Cause.** Linux does not say how many frames wait in the device. The router had to assume a full queue, and in another namespace one of 131,072.
- **Fix.** A BPF filter that passes everything counts each queue's frames into shared memory. Less those that were read, and those known to have overflowed, that is the true length.
  Only frames that may have waited 0.45 s are dropped, where all were. The length and the overflows of a device in another namespace are now asked for there.
- **Given up on paper.**
  - A marker sent through the queue needs a socket in the device's namespace, passes the host's firewall, and is lost when the queue is full.
  - Reading the whole queue into the router shows its length without privileges. But it takes tens of megabytes a worker, and doubles the wait behind a full queue.
  - Dropping only what is 0.9 s old would keep an overloaded queue at just that wait, which leaves nothing of the egress's second for the way there.
- **Tests.** `tests/e2e/test_standing_device.py`, which fails without the fix, and `device_backlog_test.cpp`.
- **Cost.** One atomic addition in the kernel for each frame.
- **Left.** Without `CAP_BPF`, or before Linux 5.5, nothing is counted: `StillDiscardsAShortQueueInAVeryLongDeviceThatIsNotCounted`. The systemd unit grants the capability.
