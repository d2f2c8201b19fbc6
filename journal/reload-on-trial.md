# Undoing a reload that nobody confirms

**The problem.** On 0.8.0 a wrong key file passed `config check`, `reload` exited 0, and all four links went down for good. The operator's way in may be one of them.

## What to go back to

By the time of a reload the old files are gone, so the router keeps its own copy: the loaded configuration, saved with its keys inline.

| Option | Verdict |
| --- | --- |
| Only in memory | A restart would load the bad files. |
| Write the old text back over the operator's files | The service may not write `/etc`, a key file may be shared, and the edit would be lost. |
| A copy in the state folder, removed at the undo | The next restart, perhaps months later, would cut the router off with nobody watching. |
| Keep the copy until the next reload | An edit that needs a restart would be ignored. |
| Keep it while the files say what was undone, by a hash | Chosen. |

A restart during a trial undoes it at once. Going on with the trial would need a deadline by the wall clock, and the change may be why the router restarted.

The undo has a thread of its own, since the reloader can hang on a disk. A test makes the file a FIFO to show that.

## One list of settings

`show config`, the dry run and the inventory all work on the text that `save_config` writes, read back as JSON. The inventory had a member, a reader and an editor for each of its dozen settings, and lacked the rest.
It now merges what it does not know into that text and lets the router's loader judge it. The price is that the loader's message must be traced back to the inventory's line, by the setting's name.

A router does not know its neighbour's keys, so a dry run says "would" only when no present key is kept, and "may" for the steps of a roll. A test compares its list with the links that the real reload takes down.

## The watchdog

It is fed from the control loop, and only while no worker is overdue. A thread of its own would go on feeding it through any hang.
