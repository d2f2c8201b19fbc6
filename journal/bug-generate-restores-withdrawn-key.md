# `config generate` brought a withdrawn key back

- **Found by** an independent model-run test of the fixes to keys.
- **It showed** in a folder of 0.9.0 whose routers took the network's key from a file elsewhere, and all had a link with its own key. A run without the inventory gave them the stale `network.keys`, and `config check` passed.
- **Cause.** 0.9.0 notes no source in a router's key file. With no other key file in the folder, `network.keys` was taken for it.
- **Fix.** Such a router follows the usual file only on evidence: its keys are one step of a roll away, or a link to a router that reads that file needs them. Otherwise the run is refused until an inventory gives `key_file`. The look at the folder's other files is gone.
- **Tests.** `KeyHistory.DrawnRunsWithoutTheInventoryEndAsWithIt` draws withdrawals, edits of the map, rolls, cut runs and files without a source. After each run without the inventory, one with it must change nothing. `TheNetworksKeyIsRolledInFilesThatNameNoSource` keeps the documented roll working.
- **Cost.** One refused run, in such a folder.

A stale `network.keys` and one that was just replaced look the same. Keeping the routers' keys with a warning would leave a withdrawn key in the second case, and files' times do not survive a copy. A stale file that happens to be one step of a roll ahead is still followed.
