# A dry run passed changes that cut links

- **Found by** an independent model-run test of the operator's tools.
- **It showed** as "no link would go down" for a wrong key with `[igp]`, and for `encrypt` beside 0.8.0. During a trial it exited 0, and the reload 1.
- **Cause.** It judged the file's ports, and knew nothing of the sessions or the trial.
- **Fix.** It judges the running ports, with the neighbour's capability. It is refused as the reload would be, and takes `--confirm`.
- **Tests.** `LinkThreats`, `test_foreseen_cuts.py` and `test_trials_and_restarts.py`.
- **Cost.** None.

Dry runs are now compared with reloads on drawn changes: `DryRun.ForetellsWhatDrawnChangesDoToALink` in virtual time, with keys and timers, and `test_dry_runs_foretell_drawn_reloads` on real routers. They found no missed cut, and one that was foretold wrongly: a new `interface` towards a neighbour on loopback, which uses none.

An independent model-run test of the operator's tools found that `--dry-run --confirm` passed where the state folder could not hold the trial. It now asks whether the folder is writable and has room (`test_a_dry_run_foretells_that_the_state_folder…`).
