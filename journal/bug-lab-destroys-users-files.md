# The lab and the simulator destroyed users' files

**Found by** an independent model-run test of the tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--dir`, `--state` and `--out` replaced edited configurations, `scenario.toml` and `topology.json`: 8 of 8 files. | Only a command's own inputs were guarded. | `refuse_replacing` guards every name that a lab needs. A router's files are a lab's if its configuration names a conditions file, so older labs' folders can still be used again. |
| `lab run --state` took over a standing lab's files. | Only `lab up` locked. | Each router's conditions file is locked, so hosts of one run may still share a folder. |
| `--report` replaced the demands file. | The list of inputs was kept by each command. | The scenario lists the files that it was read from. |
| `sim --save` replaced an edited schedule, and `topology convert` a saved run's map. | No check. | The first takes another name; the second refuses. |
| A failed run whose report could not be written exited 2 and lost its traces. | They were kept only after the report. | They are kept after any error but an interrupt, and a broken promise exits 1 regardless. |
| A new lab began with the last one's drain. | State folders were kept. | A first start empties them. A host that joins a run keeps them. |
| `lab down` hung for ever if `lab.keeper` was deleted. | It knew no other way to ask. | It signals the process in `lab.json`, if that has the lock open, and gives up after 60 s. |

**Tests.** `tests/e2e/lab/test_users_files.py`. **Cost.** A folder that holds such a file is refused, where it used to work.
