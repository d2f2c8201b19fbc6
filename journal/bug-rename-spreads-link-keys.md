# Renaming a router handed its link keys to others

- **Found by** independent model-run tests of link keys and of the operator's tools.
- **It showed** as 4 of 5 other routers holding the renamed one's secrets, in place of the network's key.
- **Cause.** A key file counted as a router's own only under its present name, so the renamed router's was taken for the network's.
- **Fix.** Any `*.toml.keys` that one router alone names is its own. No router whose ports name keys is a model for others, and a link starts only from keys that both its ends have. Ends that disagree on a secret are refused. The old file is removed, and so are the drafts of a killed run. Where another router takes the old name, the keys are first moved aside. A router with no link left gets a key that nobody shares. `config check` finds keys that have strayed.
- **Tests.** `KeyHistory`, which draws renames, swaps of names and runs that fail at any write.
- **Cost.** None for routers.
