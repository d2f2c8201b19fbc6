# False alarms fed on themselves when the main job's traffic began

- **Found by** the full CI: `peak-80.toml` was `not_judged`, since its generators fell 259 ms behind. Another run broke recovery.
- **It showed** in the first second of traffic, among 420 routers on 32 cores, in about half of all runs, 0.7.0's too: 30 to 220 false alarms, and sometimes overflowing sockets.
- **Cause.** When traffic begins, a hub is 20 to 40 ms late until it has raised its priority. Its neighbours flood alarms, each of which every router must install, so control threads took 30% of
  the CPU, not 2%, and more hubs were late. Alarms slow the next ones only once they have cleared. Networks of over 500 routers already hesitated from the start, for this reason.
- **Fix.** That hesitation, 1 ms for each 20 routers, now begins at 60 routers.
- **Tests.** `AlarmWatch`'s figures follow the new rule, and the three main jobs of `test_package.py` play it. They cannot show the fault on every run.
- **Cost.** Among 420 routers a silent cut is routed round 18 ms later, and among 1,260, 22 ms later. Its packets wait in the link's queue meanwhile.

False alarms in runs of `peak-80.toml` cut to 3.2 s:

| | |
| --- | --- |
| 0.7.0 | 174, 1, 4, 84 |
| Before this fix | 1, 84, 51, 0, 28, 1, 0, 49, 0, 3 |
| Without the memory of deliveries | 0, 5, 32, 1 |
| Counting alarms that have not cleared | 4, 1, 44, 40, 1, 27 |
| Hesitating 20 ms | 0 in all six |

A wrong guess: two runs without the budget for reports were calm, so it took the blame. Three more gave 9, 47 and 0.
