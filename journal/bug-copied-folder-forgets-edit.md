# A copied state folder forgot an edit, and a backup undid confirmed files

- **Found by** an independent model-run test that drew histories of trials, restarts, reboots, moves and backups.
- **It showed** in three ways. Files that were edited during a trial were started from, once the state folder had been moved by copying. After a reboot, a restored backup undid files that had been confirmed. Without systemd, a file that was emptied during a trial kept its router down.
- **Cause.** All that a reboot left of a trial lay in the state folder. So a copy could be a moved folder or a backup, and [was half believed](bug-moved-folder-forgets-undo.md), which is wrong for each. And only the file led to the folder.
- **Fix.** A note beside the configuration says which trial is open, where its folder is, and which was last settled. The service cannot write there, and gets a cache folder for it. A copy of the open trial is believed as the original is, and one of a settled trial not at all. A file that loses its `state_dir` during a trial is undone with it.
- **Not chosen.** Believing every copy that is not known to be settled needs no mark for an open trial. But on a rebuilt host a backup would then undo all that was confirmed before its trial's deadline, such as the rest of a key roll. The note beside the socket stays, since a snapshot of `/var` takes the cache back with the state folder.
- **A fault in the first fix,** found by an independent model-run reading: a note did not say whose it was. Another file with the same socket, or a copy of the folder, was led to this trial's fallback, and ran that. The note now names its file. `test_a_trial_does_not_undo_another_file` shows it.
- **Tests**, in `test_trials_and_restarts.py`: `test_an_edit_during_a_trial_stays_undone_in_a_state_folder_that_is_moved_by_copying`, `test_a_backup_from_an_undo_overrides_no_confirmed_files_after_a_reboot`, `test_a_file_that_loses_its_state_folder_during_a_trial_is_undone_with_it` and `test_a_service_notes_its_trials_in_its_cache_folder_and_can_lose_that`.
- **Cost.** A trial's start and its end each sync two more small files.
- **Left.** If both notes were lost too, as on a rebuilt host, a copy undid the files that it named, confirmed since or not. [Now only originals undo](only-originals-undo.md).
