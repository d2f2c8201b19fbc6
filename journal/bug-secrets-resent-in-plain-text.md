# Encrypted packets were sent again in plain text

- **Found by** an independent model-run test of encryption, link keys and roaming.
- **It showed** on a link that lost 10%: in the 5 s after encryption was turned off, 16 to 18 datagrams showed a packet that had been delivered 10 s before.
- **Cause.** A link keeps plain text, and sealed it with the key of the moment. That held for the specimen, and also for repairs and for the queue.
- **Fix.** A datagram that was begun while the link encrypted is always sealed with the last encrypting key. A specimen that may stem from one is blanked.
- **Tests.** `EncryptedLink.ShowsNoEarlierPacketOnceEncryptionIsOff`.
- **Cost.** One comparison for each datagram; not measured. Workers keep the last encrypting key until the session ends.

Encrypting everything until the old datagrams were gone was rejected, since newer ones would then leave encrypted and be repaired in plain text. A packet that is taken back is routed afresh, and its secrecy does not go with it.

That last is not owed. `encrypt` is a setting of one link, and 0.9.0's page already said that its packets take other links, encrypted or not, when it fails. The same packet takes that way a moment later anyway, and may have been on it before, as flows spread. Dropping what is taken back would hide nothing, and lose packets.
