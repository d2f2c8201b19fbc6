# Four more ways to start without the confirmed configuration

**Found by** a model-run review of [the first fix](bug-wrong-configuration-after-trial.md) (the first row), and an independent model-run test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With a state disk that hung, the router never started, trial or not. | It waited to learn whether there was a fallback. | It waits 5 s for that, and then starts from its files. If the disk later shows a trial, that is undone. A fallback that is known to exist is still awaited. |
| A wrong key came back at a restart, if any setting was edited before the trial's deadline. | The undo kept only the fingerprint. | The undo notes the fingerprint of the files as they then are. |
| After a slip in the file during a trial, a crashed router exited 2 for good. | The files were loaded first. | The three lines that name places are read alone, and the fallback is used. |
| A restored folder brought a withdrawn key back, over the same files since confirmed. | A matching fingerprint was believed even in a copy. | A copy undoes nothing. |

A restart's undo also left a ready-made device with the trial's MTU, and now puts it back.

**Wrong guesses.** Edits after an undo were at first told by the files' times. The time of writing survives `cp -p`. An independent model-run review found that the time of the last change misses a new symbolic link, and counts `chmod`. It also found that a start with files that did not load wrote over the fingerprint.

**Tests.** One for each in `test_trials_and_restarts.py`.

**Cost.** A folder that is moved by copying while an undo stands loses that undo, as a missing one does. Nothing tells that from a backup, and confirmed files count for more. A backup that 0.9.0 wrote, or on a file system with no times of birth, is still believed.
