# An interrupted roll threw the new keys away

- **Found by** an independent model-run test of the operator's tools.
- **It showed** at 5 of 19 moments of killing `--roll-keys drop`. The repeat asked for `use`, which went back to the old key.
- **Cause.** A key's age was its place in one end's file, and one that this end had dropped sorted as the newest.
- **Fix.** An end that lacks a key takes its age from the other. `use` and `drop` check both ends for the step before, and no id is drawn that a neighbouring port still names. `add` draws a key whenever the newest already signs, so a roll that follows an unfinished one replaces the key too.
- **Tests.** `KeyHistory.ARollEndsWithoutTheOldKeyWhereverItsStepsAreCutShort`.
- **Cost.** None for routers.

A log that makes the whole run atomic was rejected: replaying it would write over edits made since, and it would not mend folders that 0.9.0 left half written.
