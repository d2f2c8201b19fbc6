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
- **Tests.** `tests/e2e/edge/test_standing_device.py`, which fails without the fix, and `device_backlog_test.cpp`.
- **Cost.** One atomic addition in the kernel for each frame.

## Without `CAP_BPF`

Nothing counts the frames then. So once the queue's wait may be 0.45 s, the worker reads ahead as many frames as it handles in a tenth of a second. If that empties the device, it knows that all later frames are fresh.

- **A wrong guess.** 512 frames seemed plenty for a queue of about 350. But TCP refills the device while it is read: most searches failed, and packets were still dropped. They took up to 1,600 frames, and the limit is 2,048.
- **On real routers,** with 128 TCP streams and a `txqueuelen` of 32,000, none of four runs dropped a packet as stale. Three of four did before, 9,000 to 24,000 each.
- **Tests.** `AShortQueueIsKeptInAVeryLongDeviceThatIsNotCounted`, an expected failure before, and `FindingAShortQueuesEndAdmitsNothingOldAfterAStall`. A test on real routers was tried and dropped: it topped the queue up by what was read, so no search could end.
- **Cost.** The peak of memory was 77 to 127 MB, where it was 32 to 46. TCP carried 5.5, 7.0, 6.6 and 3.0 Gbit/s, against 6.9, 6.7, 7.0 and 1.7, on shared cores.
