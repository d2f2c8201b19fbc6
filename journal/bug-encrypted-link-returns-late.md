# A long encrypted link returned late

- **Found by** an independent model-run test of encryption, link keys and roaming.
- **It showed** as loss until 2.54 to 2.62 s after a restart behind 290 ms, against 1.7 s in plain text. With key notes filtered, the cause `no_keys` never showed.
- **Cause.** Everything waited for an exchange that began only in the open session. A plain link needs six delays, so 300 ms leaves no room for even one more.
- **Fix.** Answers and confirms carry an ephemeral public key, under the hello's tag and its echo of a fresh nonce. libsodium's `crypto_kx` makes early keys of them, which Noise's first generation replaces. A session that gets no note ends with `no_keys`. Loss now ends at 1.68 s, in three of three crashes.
- **Tests.** `Encryption.TheLongestLinkIsBackWithinTwoSecondsOfARestart` and `FirstKeysThatCannotBeAgreedAreGivenAsTheCause`.
- **Cost.** 32 bytes in two hellos, and one more X25519 exchange for each session. The secrecy of its first round trips rests on X25519 alone, since the ends may sign with different shared keys. Beside 0.9.0 the link is as late as before.

Noise's own messages in the hellos were rejected. When answers cross, each end is the initiator of one exchange, and the responder of another. The exchange that was chosen has no such roles.
