# A wrong key passed its trial on an encrypted link

- **Found by** an independent model-run test of encryption, link keys and roaming.
- **It showed** as a link that stayed up in silence, and went down for good up to 180 s after the `confirm`.
- **Cause.** An encrypted session uses a shared key only to renew, and only the lower id's first.
- **Fix.** After any change of keys an end sends offers until one is answered, which is just what a new session would need, both ways. 0.9.0 answers them too. Otherwise it warns, and shows `no_keys`.
- **Tests.** `Encryption.AFirstKeyThatTheNeighborLacksShowsUntilItIsMended` and `test_foreseen_cuts.py`.
- **Cost.** A few hellos at each step of a roll.

Ending the session instead was rejected: a correct roll would then cut a link whose control port is blocked or flooded.
