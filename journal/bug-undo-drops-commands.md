# An undo dropped costs and drains that were set by command

- **Found by** an independent model-run test of the operator's tools.
- **It showed** when the trial had edited the same setting: a confirmed drain was lifted, and deleted from the disk.
- **Cause.** Commands were inferred by comparing values, which misses one that sets what the trial has set.
- **Fix.** Each command is also applied to the settings that would run without the trial.
- **Tests.** `test_an_undo_keeps_commands_for_the_settings_that_were_tried`.
- **Cost.** None.
