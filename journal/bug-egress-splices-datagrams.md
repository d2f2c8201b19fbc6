# The egress spliced two datagrams, and lost sound ones

- **Found by** an independent model-run test of the customers' side.
- **It showed** in five ways:

  | Trigger | 0.9.0 | Now, one run each |
  | --- | --- | --- |
  | 45,000 datagrams a second, in two pieces, lose 2% for one second | 1.2% reach the application with another's bytes, and that goes on | 0 of 314,998 |
  | 32 hosts interleave datagrams of 60,000 bytes | 10% lost | 0 of 1,280 |
  | Another customer is sent 100,000 stray pieces a second | All lost | 0 of 1,000 |
  | Ten reloads | 30 of 180 lost | 0 |
  | A datagram's pieces leave by two routers | Lost, but at a low rate | Not run; no piece waits |

- **Cause.** All came from the gate that held pieces at the egress until their datagram was whole. It kept an orphan for 2 s, which is longer than a fast sender's 16-bit number takes to come round.
  It then released the orphan next to a new first piece. That defeated Linux's own guard, which discards a piece once 64 others of its sender have followed it. The new tail became the next orphan.
- **Fix.** The gate is gone. [Why it was not mended](fragments-pass-unheld.md).
- **Tests.** `WhateverWasLostBeforeEachPieceLeavesAtOnce`, and `tests/e2e/edge/test_like_linux.py`, which fails on 0.9.0.
- **Cost.** Pieces that are lost anywhere but in a link's full queue leave their siblings in the far host, as with any router.
