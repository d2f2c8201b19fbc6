# An overloaded ingress dropped voice too

- **Found by** an independent model-run review of the known limits.
- **Cause.** What a worker has no time to read overflows the TUN device, and Linux drops whatever comes last.
- **Fix.** The [filter that counts frames](bug-fresh-packets-taken-for-stale.md) keeps the last eighth of a queue for expedited ones, once the queue has stood for 20 ms. The limit lapses after 0.9 s unless the worker renews it, since a device can outlive its router.
- **A wrong first try** took frames that had overflowed for queued ones, and so kept everything else out until the queue was empty.
- **A fault of the fix,** found by an independent model-run reading: a flood of expedited frames held the queue above the limit, and shut out all others. Each other frame that passes now lets just one exceed it: `test_a_flood_of_voice_shuts_out_no_other_packet`.
- **Not chosen.** A queue of its own would spare voice the wait too. It needs a `multi_queue` device, which one that was made for a single worker is not.
- **Test.** `test_an_overloaded_ingress_keeps_room_for_voice`, which fails without the fix.
- **Cost.** A stall that comes within 0.9 s of such a queue finds an eighth less room in it.
- **Left.** Voice still waits in the queue, and is dropped with the rest once if that takes 0.9 s; the queue is [then kept short](bug-tcp-starves-beside-a-flood.md). Nothing is kept for it at the access port, or without `CAP_BPF`.
