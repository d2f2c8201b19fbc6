# Only originals undo a trial

**The problem.** On a rebuilt host, a state folder from a backup undid files that had been confirmed since. With no note beside it, a copy was [half believed](bug-copied-folder-forgets-edit.md): it might be a folder that had been moved.

The two cases are the same byte for byte, so no guess can be right in both. What can be known is whether a file is the very one that the trial wrote. A trial's end removes or replaces all of those, so one that survives proves that it has not ended.
`deadline` now lists the inode and time of birth of the fallback, its mark and both notes. With none of them left, the files count, and the log says so.

| Option | Verdict |
| --- | --- |
| Believe only the note beside the configuration | A lost cache folder, or a container that is made anew, would then start from files that cut it off. A backup of the note has the same fault as before. |
| Believe only the original folder | Moving the folder would end an undo, [which was a bug](bug-moved-folder-forgets-undo.md). |
| Mark the files themselves | The service cannot write them. |
| Believe any original, and no copy | Chosen at first; see below. |

Times of birth alone are too coarse: a copy can be born in the same tick. A hard link is no copy, so a trial's end also empties `deadline` in place.

An independent model-run comparison with 0.10.0, on tmpfs, overlayfs and ramfs, found two undos that were lost needlessly. Where a file system has no times of birth, `chmod` or a hard link made every file a copy, so the time of writing now stands in.
And a missing `deadline`, as a kill leaves it just before a trial begins, was taken for an emptied one.

**Cost.** A host that is moved wholly by copying, while an undo stands, starts from its files.

**Left.** A disk image from a trial is a power cut in that trial, for all that a router can tell. A folder that 0.10.0 wrote lists no originals, and is read by its old rule, so that an upgrade ends no undo.

## Copied notes count again

That cost was a regression: 0.10.0 kept an undo through a move of the whole host, and the rule above started from the files that had cut the router off, and deleted the only copy of the confirmed configuration.
Two tests then asked opposite things of the same bytes: a moved host, and a backup of the folder *with its notes*, restored after a confirm. One had to go, and the harms differ.
A wrong undo runs an earlier confirmed configuration, raises `reload_undone`, and ends at a reload. A wrong start can cut the router off, with nothing left to go back to. So a note that names the trial as open vouches for it, copied or not, as in 0.10.0.
Originals now matter only where no note does, and there nothing is deleted any more: the log says which note to copy, and the undo then stands again.

Asking the network would tell the two apart, if routers flooded their last confirmed trial. It was given up on paper: a start would have to learn its old advertisement before it has chosen the keys to ask with.

**Tests.** `test_an_undo_outlasts_a_move_of_the_whole_host_by_copying`, `test_a_copy_that_lacks_its_note_keeps_its_fallback_until_that_is_copied_too`, `test_a_backup_from_a_trial_overrides_no_confirmed_files_on_a_rebuilt_host`, `test_an_undo_outlasts_the_loss_of_both_notes`, and an upgrade from 0.10.0 in each state.
