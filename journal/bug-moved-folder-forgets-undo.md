# A state folder that was moved by copying forgot an undo

- **Found by** an independent model-run test of [an earlier fix](bug-start-after-a-trial.md).
- **It showed** when a wrong key was tried and undone, and the state folder was then moved with `cp -a`. The next start took the wrong key: 0 of 2 links.
- **Cause.** No copy was believed, since a backup cannot know what was confirmed later. But a moved folder is a copy too, and nothing inside it tells the two apart.
- **Fix.** When a trial's fallback is discarded, the router notes its time of birth beside the control socket. A copy is believed unless that note covers it. The systemd unit now keeps its runtime folder over a stop.
- **Not chosen.** A mark for a clean stop misses a folder that is copied while the router runs. Trying one configuration and then the other accepts a withdrawn key for a while, and decides wrongly when the neighbours are down.
- **Test.** `test_a_state_folder_that_is_moved_by_copying_keeps_its_undo`.
- **Left.** A reboot empties `/run`. [A second note](bug-copied-folder-forgets-edit.md) has since mended that.

A later independent model-run test found two more, with tests in `test_trials_and_restarts.py`:

- A backup of hard links kept its times of birth, and brought a withdrawn key back. The note now counts for any folder, so for a snapshot too.
- One bad line among those that name places hid the others, and a crashed router then stayed down. Each is now read alone, and where none gives the state folder, systemd's `STATE_DIRECTORY` does.
