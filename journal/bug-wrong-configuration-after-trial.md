# After a trial, a router started with the wrong configuration

- **Found by** an independent model-run test of the operator's tools.
- **It showed** as 0 of 2 links up after a restart: with 900,000 prefixes, with the path spelt `./1.toml`, or with a state folder from a backup.
- **Cause.** A limit of 1 s for the disk also covered parsing. The fingerprint held paths as they were spelt. Until it was marked as undone, a fallback beat any files. A failed mark or confirm was never tried again.
- **Fix.** The start waits for the fallback. Paths are taken from the fallback before hashing, which keeps 0.9.0's fingerprints valid. `tried` holds the change's fingerprint, its deadline, and the birth time of `fallback.toml`, which no copy keeps. Other files than those tried are undone only by the original fallback, and only if they were edited before the deadline. Refused writes are retried, and a reload that throws is taken back.
- **Tests.** `test_trials_and_restarts.py`.
- **Cost.** A state folder on a disk that hangs now holds up the start.

The fingerprint alone was not enough: a small edit during a bad trial would then survive a crash, bad key and all. A backup from a trial, restored beside the very files that were tried, cannot be told from a crash in that trial, and still undoes them.

An independent model-run test of the first fix found that `chown` made a fallback look like a copy, and that 0.9.0 leaves an old `tried` lying. So the time of birth is used, where the first fix had that of the last change, and `tried` counts only beside a fallback with a checksum.
