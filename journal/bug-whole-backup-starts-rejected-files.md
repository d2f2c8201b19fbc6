# A whole backup started the files that had been rejected

- **Found by** an independent model-run test of backups.
- **It showed** when files and state folder were saved after an undo, the files were mended, and both were later restored. The router took the rejected files, and deleted the fallback. 0.9.0 did not.
- **Cause.** [The notes](bug-copied-folder-forgets-edit.md) said that the trial was settled, but not with which files.
- **Fix.** They hold a hash of the last configuration that was confirmed. A settled trial's backup undoes the files that it names, unless they are those.
- **Not chosen.** A hash that is noted only as a trial ends misses the usual case: a change is rejected, taken out, and later made by a plain reload.
- **Test.** `test_a_backup_undoes_rejected_files_that_return_with_it_unless_confirmed_since`.
- **Cost.** A router that has ever had a trial hashes its configuration after each start and reload, and syncs two small files if that has changed. It was not measured.
