# The baseline: `first-working`

The tag is commit `17c0c1a03b6f`, the first with the main job passing and a README. `.ci/run` existed
then, but had not been run whole and its lint was not yet clean.

## Its figures

`peak-20`, `peak-50` and `peak-80` on 20 cores of a shared machine, minutes before the tag: each exited 0 with 420
processes, 2,000,000 flows and 18.9 million packets, all traced.

| | 20% | 50% | 80% |
| --- | --- | --- | --- |
| Pairs judged for spreading, none uncarriable | 77 | 497 | 1,235 |
| Mean path ID, bytes | 13.6 | 13.2 | 12.0 |
| Worst `link_down`, ms | 22 | 81 | 111 |
| Worst `link_cut`, ms | 66 | 172 | 186 |

## Against a later commit

`bench/outage/run.py --series churn --seconds 25`, seeds 1 to 3, the two commits alternately on an idle
virtual machine with 32 AMD EPYC cores (no AVX-512). With some 50 events of a kind, the worst stands for p99.

| | `first-working` | `7efb71f` |
| --- | --- | --- |
| `link_down`, median / worst, ms | 6 / 65 | 4 / 41 |
| `link_cut`, median / worst, ms | 56 / 114 | 56 / 84 |
| Cost changes and repairs that lost a packet | 0 of 212 | 0 of 213 |
| CPU per change, ms | 180 (176 to 245) | 157 (156 to 213) |
| Idle cores | 3.06 (2.84 to 3.06) | 0.90 (0.84 to 0.91) |
| Cold start, s | 1.63 (1.33 to 1.68) | 1.61 (1.53 to 1.78) |
| Largest router, MB | 3.35 (3.20 to 3.40) | 3.44 (3.29 to 3.98) |

Only idle CPU and the worst outages moved by more than the runs differ. The journeys of lost packets had
shown that the worst outages were mostly packets already on their way, sent 40 to 120 ms *before* the
failure and waiting at each hop for a batch to fill. Halving that pause ([batch-waiting.md](batch-waiting.md))
was the main change aimed at them; we did not measure it apart from the rest. Idle CPU is [idle-beats.md](idle-beats.md).

## Against `169c4d1`

The same, with `--seconds 40` and seeds 1 to 4. Each commit is judged by its own checker. Every promise held in all eight runs.

| | `first-working` | `169c4d1` |
| --- | --- | --- |
| 133 `link_down`, median / p99 / worst, ms | 4 / 44 / 49 | 4 / 32 / 41 |
| 127 `link_cut`, median / p99 / worst, ms | 57 / 92 / 100 | 54 / 77 / 79 |
| Cost changes and repairs that lost a packet | 3 of 510 | 3 of 511 |
| Packets undelivered | 0.071% | 0.067% |
| CPU per change, ms | 191 (183 to 199) | 131 (120 to 139) |
| Idle cores | 2.29 (2.05 to 2.54) | 0.76 (0.72 to 0.83) |
| Cold start, s | 1.24 (1.02 to 1.30) | 1.25 (1.12 to 1.40) |
| Largest router | 3.32 (3.22 to 3.41) | 2.20 (2.05 to 2.37) |

The medians had little room: they are fibre and the detection timer. The tails are a sixth to a quarter shorter. Two rows include a change of
method: [how CPU per change is measured](cpu-per-change.md), and glibc's thread caches, which the lab now turns off as the packaged service does.

## Against 0.3.0

The same, with `--seconds 35` and seeds 1 to 3, on Zen 3, and with the same two changes of method. Every promise held in all six runs.

| | `first-working` | 0.3.0 |
| --- | --- | --- |
| 85 `link_down`, median / worst, ms | 4 / 48 | 3 / 27 |
| 78 `link_cut`, median / worst, ms | 54 / 92 | 54 / 81 |
| Cost changes and repairs that lost a packet | 1 of 314 | 0 of 314 |
| Packets undelivered | 0.056% | 0.055% |
| CPU per change, ms | 196 (168 to 197) | 147 (136 to 158) |
| Idle cores | 1.98 (1.94 to 2.64) | 0.72 (0.66 to 0.73) |
| Cold start, s | 1.36 (1.33 to 1.46) | 1.26 (1.20 to 1.29) |
| Largest router | 3.32 (3.24 to 3.57) | 2.10 (2.07 to 2.13) |

## Against 0.5.0

The same again, on commit `323766e`. Every promise held in all six runs. Memory has a third change of method: it is now read just before the traffic ends.

| | `first-working` | 0.5.0 |
| --- | --- | --- |
| 84 or 85 `link_down`, median / worst, ms | 6 / 65 | 3 / 43 |
| 78 `link_cut`, median / worst, ms | 57 / 132 | 54 / 73 |
| Cost changes and repairs that lost a packet | 1 of 313 | 0 of 313 |
| Packets undelivered | 0.059% | 0.054% |
| CPU per change, ms | 206 (183 to 207) | 161 (133 to 174) |
| Idle cores | 2.51 (2.34 to 2.94) | 0.92 (0.82 to 0.93) |
| Cold start to all routes, s | 1.65 (1.50 to 1.81) | 1.43 (1.37 to 1.49) |
| Largest router | 3.41 (3.25 to 3.49) | 2.12 (2.01 to 2.27) |
| Seconds for which the 32 CPUs waited for their host, by run | 187, 20, 14 | 23, 11, 25 |

The host was busy, above all in the baseline's first run. So its worst outages are overstated here, and the table before this one is the fairer measure of the tails.

## Against 0.6.0

The same, on commit `a5ccd8b`. Every promise held in all six runs, and in none did the CPUs wait 2 s in all for their host.

| | `first-working` | 0.6.0 |
| --- | --- | --- |
| 85 `link_down`, median / worst, ms | 4 / 60 | 3 / 32 |
| 78 `link_cut`, median / worst, ms | 56 / 94 | 53 / 72 |
| Cost changes and repairs that lost a packet | 1 of 314 | 0 of 314 |
| Packets undelivered | 0.057% | 0.053% |
| CPU per change, ms | 191 (183 to 196) | 109 (105 to 148) |
| Idle cores | 2.34 (2.26 to 2.47) | 0.83 (0.74 to 0.84) |
| Cold start to all routes, s | 1.42 (1.27 to 1.60) | 1.26 (1.18 to 1.33) |
| Largest router | 3.27 (3.13 to 3.50) | 2.19 (2.17 to 2.43) |

The worst told failure is one event of the third seed. Over the first two it was 30 ms against 32, so no gain is shown there.
