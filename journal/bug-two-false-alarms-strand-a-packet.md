# Two false alarms, 1.4 to 1.8 s apart, can strand a packet

**Found by** `test_two_labs_at_once_judge_every_promise`, once in three runs, beside three other tests on four cores that spinners took together for up to 200 ms.

**How it showed.** A legacy router held 12 packets for 300 ms and dropped them as `trail`, 4.4 s after the last change. The alarm that caused it had lasted 79 ms.

**Cause,** from the traces. One link had been suspect for 2 ms, 1.79 s earlier. Then a second became suspect, and the ingress went round it.
The next router had stored that news 6 ms before the packets came, but had not installed it. Its own route led back, so it tried recent costs (rule P2),
and the first alarm gave it a way. The router after it had installed the second alarm. A router forgets costs after 1.4 s if there is news, and after 1.8 s
if there is none. So it no longer knew the first alarm, and no mixture of its costs led on.

Wrong guesses: that the alarm had outlasted the hold, and that a worker had missed a table. Six simulated runs with 15 stalls a second, about 1,900 false cost-outs in all,
dropped nothing. There a packet cannot pass the news.

**Not mended.** It is K71, and may be the cause of K61. `Fallback.StillStrandsAPacketThatOutrunsAnAlarmJustAsAnEarlierOneIsForgotten` has the two alarms:
1.3 s apart the packet arrives, 1.9 s apart it waits for the news, and 1.6 s apart it is stranded.

One age for forgetting, at every router, would narrow the gap from 400 ms to the packet's transit. Holding a packet before trying costs that old would close it. Neither was tried,
since either changes the timing of every simulated schedule.
