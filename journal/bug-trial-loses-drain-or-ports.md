# Two trials lost a drain, and a damaged fallback was obeyed

- **Found by** an independent model-run test of the operator's tools.
- **It showed** when one trial removed a drained port and the next put it back, and when a fallback that had lost its end started a router with no ports. `drain --neighbor` also drained the sound one of two links.
- **Cause.** Commands were taken from the running ports only. The fallback had no checksum. A silent port was matched by its address alone.
- **Fix.** A returning port takes its commands from the settings without the trial. The fallback's first line is a checksum. `neighbor_id` counts too.
- **Tests.** `test_trials_and_restarts.py` and `test_foreseen_cuts.py`.
- **Cost.** None.
