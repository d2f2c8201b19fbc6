# A burst of interleaved fragments left no datagram whole

- **Found by** an independent model-run test of the core.
- **It showed** when 40 senders each sent 32 KB at the same moment into a link of 10 Mbit/s, at half its load on average. Of 200 datagrams none arrived whole; on 0.9.0, 68 did. Now 115 do, and none in part (one run).
- **Cause.** It came with [exact shared fates](bug-full-queue-breaks-datagrams.md). Every first piece found the queue short, and every later one was then taken whatever the room. The queue grew past its lifetime, and gave up each datagram's tail.
- **Fix.** A first piece is judged together with the rest of the datagrams that the queue has already taken. UDP's header gives their size. For other protocols the last datagram's size stands in.
- **Not chosen.** Counting every open datagram would let first pieces whose rest was lost shut out everybody else's. So one counts only while its latest piece is still in the queue.
- **Tests.** `ABurstFromManySendersGetsAsManyWholeDatagramsThroughAsTheQueueHolds` and `FirstPiecesWhoseRestNeverComesTakeNoRoom`.
- **Left.** A link whose rate is neither stated nor learnt cannot tell how much it has room for. The first burst of large datagrams that are not UDP is underestimated.
- **Tried.** `experiments/edge-cures/growing-guess.patch` doubles the guess for a datagram that outgrows it, and gives that datagram up if the queue then has no room. Of the first burst still none arrived whole. To guess the largest size at first would refuse small datagrams that fit.
