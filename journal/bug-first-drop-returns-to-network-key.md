# An interrupted first `drop` put links back on the network's key

- **Found by** an independent model-run test that drew histories of `config generate`, and killed it at each write.
- **It showed** at 3 of 13 moments, if the map listed links in another order than their keys were drawn in. The repeat asked for `use`, which chose the network's key, and `drop` then deleted the link's own.
- **Cause.** [An end that has dropped a key](bug-interrupted-roll-keeps-old-key.md) got it back just before that link's new one. The network's key belongs to all of a router's links, and so seemed newer than the keys of some.
- **Fix.** A dropped key goes before all that its end holds.
- **Wrong guess.** Putting every missing key as early as it can go also moved newly added ones, so that a repeated step rewrote its files.
- **Test.** `KeyHistory.AFirstDropThatIsCutShortCanBeRepeatedInAnyOrderOfTheLinks`.
