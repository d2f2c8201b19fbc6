# Old keys were not wiped, and keys were renewed by age alone

- **Found by** a model-run review of encryption.
- **It showed** only in the code. With `rekey_s = 3600`, a fast link could pass GCM's usual margin.
- **Cause.** A session's keys were plain arrays, and nothing counted bytes.
- **Fix.** A numbered key wipes itself. A generation is due once its port has sent 256 GiB, just under the limit of TLS 1.3.
- **Tests.** `Keys.AreWipedWhenTheyGo` and `AreRenewedByVolumeAtEitherEnd`.
- **Cost.** An encrypted link's figures are read at each quiet beat; not measured.

Copies on stacks are not wiped. A worker also kept the last encrypting key once encryption was off, for repairs. Dropping that after a fixed time is not safe, since a paused worker may still hold such a datagram. Each review now wipes it once the oldest kept datagram does not need it (`EncryptedLink.ShowsNoEarlierPacketOnceEncryptionIsOff`). The control thread's copy goes at the next renewal, as on an encrypted link.
