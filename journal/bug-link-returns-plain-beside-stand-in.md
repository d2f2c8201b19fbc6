# An encrypted link returned in plain text beside its stand-in

- **Found by** an independent model-run test that drew histories of `config generate`.
- **It showed** when a line with `encrypt` in its files was replaced by one on other interfaces, and later returned beside that. It had no `encrypt`, and there was no warning.
- **Cause.** A link that replaces another takes over its ports and their settings. Nothing is then left of the first, and it returns as a new link.
- **Fix.** A new port gets `encrypt` if another to that neighbour has it, unless the inventory decides that for either. The run says so.
- **Not chosen.** A new port for the stand-in would leave a lasting replacement in plain text. It would also renumber a link whose addresses are merely changed.
- **Tests.** `StandIn.AnEncryptedLinkReturnsSoBesideIt` and `StandIn.TheInventoryCanKeepALinkBesideItPlain`.
- **Cost.** A link that really is new may be encrypted though nobody asked.
- **Left.** The other settings stay with the stand-in. `StandIn.StillKeepsTheOtherSettingsOfALinkThatReturns` is expected to fail.
