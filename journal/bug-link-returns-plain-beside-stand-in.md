# An encrypted link returned in plain text beside its stand-in

- **Found by** an independent model-run test that drew histories of `config generate`.
- **It showed** when a line with `encrypt` in its files was replaced by one on other interfaces, and later returned beside that. It had no `encrypt`, and there was no warning.
- **Cause.** A link that replaces another takes over its ports and their settings. Nothing is then left of the first, and it returns as a new link.
- **Fix.** A new port gets `encrypt` if another to that neighbour has it, unless the inventory decides that for either. The run says so.
- **Not chosen.** A new port for the stand-in would leave a lasting replacement in plain text. It would also renumber a link whose addresses are merely changed.
- **Tests.** `StandIn.AnEncryptedLinkReturnsSoBesideIt` and `StandIn.TheInventoryCanKeepALinkBesideItPlain`.
- **Cost.** A link that really is new may be encrypted though nobody asked.
- **The other settings** at first stayed with the stand-in. Now a link that takes over another's ports leaves a record of them, and one that comes as a new link on that wire gets them back. Both ends are in one file, so that a run which is cut short cannot part them.
  Test: `StandIn.EachLinkThatReturnsBesideOthersHasTheSettingsThatItLeftWith`.
- **In place of its stand-in** it took over that one's settings, since that looks the same as interfaces that are renamed and renamed back, which must not revert later edits. The record now also holds the stand-in as it began, so the return is a three-way merge.
  What came with the stand-in goes with it, and what was edited later stays. Restoring everything would have turned off encryption that was added meanwhile. Tests: `StandIn.ALinkThatReturnsInItsPlace…` and `StandIn.WhatWasEditedAfterItCame…`.
