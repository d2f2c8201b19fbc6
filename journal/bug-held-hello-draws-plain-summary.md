# A hello that was held back drew a summary in plain text

- **Found by** a model-run review of encryption.
- **It showed** with `encrypt` at one end. An answer from before that setting, delivered any time later, opened a plain session at the other end.
- **Cause.** A nonce stayed good for as long as no session used it.
- **Fix.** A hello opens no session if the stamp that it echoes is older than `dead_ms` and 2 s. Its sender has given it up by then.
- **Tests.** `Encryption.AHelloFromBeforeTheDemandDrawsNoPlainText`.
- **Cost.** A router that was paused for longer in mid-handshake needs one more round trip.

Putting the demand in Noise's prologue would not help, since the deceived end runs no such handshake. No fix can close the last seconds: an end that has not heard of the setting cannot act on it, as in a running plain session whose notes are dropped. Set `encrypt` at both ends, or wait for `encrypted`.

An independent model-run test of the first fix found that an end with a long `dead_ms` repeated a refused confirm for 6.8 s. An unconfirmed session now waits 2 s and a round trip at most.

## A hello that is held for under 2.8 s

It still drew a summary in plain text. Whoever holds the hello could have had the same summary by letting it through at once. Two cures were built, and are in `experiments/held-hello/`:

| Cure | Why not |
| --- | --- |
| `veil.patch`: an end that opens on an answer hides its control datagrams under a key derived from the session's, until the neighbour speaks in plain text. | It costs no time. But no plain link can then be read from its start: 41 tests of the independent wire checker failed, as any monitor written for 0.9.0 would. |
| `wait.patch`: that end sends no summary until it has heard the neighbour. | Every plain session opens later. On a link of 300 ms, the ends had routes after 1,862 ms in place of 1,548, at worst of ten. That leaves routers further away too little of their 2 s. The patch also stops waiting too soon, at the first note. |

No cure by waiting can work. Whatever word the deceived end waits for, its neighbour may send just before the setting changes, and the same hands may hold that. Only hiding every session's first datagrams would do, which is the first cure.

**Fix.** A third form of that cure veils only the items, and keeps each one's header and size. The datagram is signed as before, so a monitor that knows nothing of veils still checks its tag and status, and skips the items.
It costs no time and no bytes. It lasts until the neighbour sends more than a note in plain text: lifting it at any control datagram would let an encrypted summary draw plain advertisements while notes are dropped.
Monitors miss a session's first summary unless they unveil it, which took the wire checker 12 lines. A router of 0.10.0 neither veils nor is sent veiled items.

**Tests.** `Encryption.ARecentHelloFromBeforeTheDemandDrawsNoReadableSummary` and `NorAnyAdvertisementThoughLaterNotesAreDropped`.
