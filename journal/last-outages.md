# The outages of 0.11.0, beside three others

Each set is three alternating runs on a virtual host of 32 EPYC threads that ran nothing else. No set is left out. `98e51f63` is the release's router. `be8ce6a3` and `9ec3e538` came shortly before it, and `be8ce6a3` had a rule for starved neighbours that was then taken out.

## Beside 0.10.0

The commands are in [the benchmarks](../docs/reference/benchmarks.md#outages). Every promise held in every run. Cells are ms lost or late, as median / p99 of three runs pooled. With under 100 events, p99 is the worst.
The hypervisor took 1% or less, except up to 40% in 0.10.0's first run of the second set.

| | Goal | First set: `be8ce6a3` | 0.10.0 | Second set: `98e51f63` | 0.10.0 |
| --- | --- | --- | --- | --- | --- |
| Silent cut, 102 | 12 / 30 | 12 / 42 | 13 / 37 | 12 / 170 | 16 / 2,134 |
| Told failure, 97 | p99 10 | 0 / 42 | 1 / 23 | 1 / 1,535 | 3 / 1,571 |
| Change of cost, 201 | p99 5 | 0 / 74 | 0 / 21 | 0 / 32 | 1 / 1,937 |
| Crash, 30 | 30 / 80 | 54 / 233 | 119 / 566 | 39 / 83 | 166 / 2,712 |
| Cuts that lose a packet | One in five | 20 | 19 | 20 | 25 |
| By run, among links' changes: sham p99 | 5 | 3, 4, 83 | 6, 8, 7 | 145, 3, 1,708 | 2,050, 14, 264 |
| False alarms | No more | 0, 2, 11 | 1, 0, 0 | 17, 0, 54 | 138, 4, 26 |
| Thousands late with no event | A quarter | 8, 13, 20 | 20, 26, 20 | 69, 8, 187 | 1,192, 22, 52 |
| CPU per change | 100 | 152, 154, 154 | 154, 149, 146 | 170, 134, 175 | 235, 131, 157 |
| Packets lost, of 29 million | | 840, 321, 762 | 1,622, 427, 808 | 1,579, 291, 744 | 11,741, 418, 948 |
| Among routers' changes: sham p99 | 5 | 75, 4, 4 | 345, 270, 372 | 4, 4, 6 | 1,724, 414, 142 |
| False alarms | No more | 4, 24, 23 | 11, 16, 42 | 0, 0, 0 | 44, 16, 10 |
| Thousands late with no event | A quarter | 29, 95, 80 | 148, 195, 211 | 24, 36, 30 | 469, 202, 178 |
| CPU per change | 500 | 827, 966, 923 | 1,236, 1,299, 1,421 | 762, 855, 849 | 1,500, 1,380, 1,310 |

A router's failure is clearly cheaper than in 0.10.0. A link's is not, and its tail may be worse. Of the goals only the cut's median and the share of cuts that lose a packet are met, both just.
Storms of false alarms still come on a calm host. What sets them off was not traced.

## Beside the first working version

This is `peak-50.toml` with 35 s of changes on watched links, and seeds 1 to 3. Each version has its own lab, and the old one counts only lost packets. Every promise held.

| | `17c0c1a` | `be8ce6a3` |
| --- | --- | --- |
| 78 silent cuts: ms of loss, median / worst; cuts that lose | 56 / 88; 78 | 0 / 56; 7 |
| 85 told failures | 5 / 53; 69 | 0 / 8; 7 |
| Packets lost, of 24.3 million | 17,127, 14,273, 9,810 | 399, 145, 341 |
| CPU per change, ms | 183 to 204 | 143 to 158 |
| The routers' cores, loaded; idle | 22.7 to 22.8; 2.2 to 2.7 | 17.5 to 18.4; 1.3 to 1.4 |
| False alarms | 0, 0, 0 | 48, 1, 34 |
| Cold start, s | 1.1 to 1.4 | 1.6 |
| Largest router, MB | 3.2 to 3.5 | 7.5 to 8.7 |

**On a starved host the old version did better.** We played this set twice, since the first had theft. In its first pair the CPUs waited 345 and 426 s for their host, about a fifth of the time, and 46% in our worst second.
The old version held every promise and lost 0.08%. Ours raised 2,976 false alarms, lost 13% and broke a promise. In the other two pairs, with waits of 398 against 61 s and 38 against 3, both held, and lost 16,769 against 503 and 10,027 against 323.
The old version's timers are slower. That is one pair, and its cause was not traced.

## Beside FRR

`bench/peers/compare.py` played three scenarios of `make_scenario.py`, in the style `silent`, of 80 s on 24 routers. FRR 8.4.4 ran OSPF with `--bfd-ms 10 --spf-throttle "0 0 0"`. Other settings of FRR were not tried again.

| | `9ec3e538` | 0.10.0 | FRR |
| --- | --- | --- | --- |
| 24 cuts, ms lost or late, median / worst | 9 / 64 | 11 / 21 | 30 / 34 |
| 23 crashes | 21 / 27 | 25 / 30 | 32 / 37 |
| Packets lost for a cut; for a crash | 9; 61 | 9; 66 | 119; 197 |
| Lost in a run with no event to explain it | 78 to 90 | 76 to 81 | 0 |

The aim was half of FRR's time. The median cut meets it, and the crash and the worst cut do not. The unexplained losses were not traced.
