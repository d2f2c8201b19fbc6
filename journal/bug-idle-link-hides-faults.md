# An idle link hid blocked flooding, and a change of its delay

- **Found by** an independent model-run test of the routing core.
- **It showed** on a standby link whose first two UDP ports were filtered: both ends said `up`, and it lost everything once it was needed. Separately, a `fastest` class was still on an idle link 6 s after that had become the slower one.
- **Cause.** Pulses use only the data port, and alone kept the session. A resting link was polled every 3 s, and its round trip is the least of eight samples.
- **Fix.** A resting link still gets a beat every second. One that is missed is asked for, which a neighbour of 0.9.0 answers too. After 2 s, pulses no longer keep the session.
  While any router asks for delays, no link rests. A router whose beats are too slow for eight readings in 2 s now takes longer, where it told no delay at all.
- **Not chosen.** Polling quickly once a sample differs would keep the rest. But the first sample may take 3 s, and telling the change up to 4 s more.
- **Tests.** `Pulses.DoNotKeepALinkUpThatBlocksFlooding`, `Pulses.LeaveALinkToPollsWhileAClassAsksForDelays` and `ARouterWithSlowBeatsTellsItsDelaysToo`.
- **Cost.** An idle link carries 11 control datagrams a second each way, where it carried 10. With a `fastest` class anywhere, idle links are polled every 100 ms, as in 0.8.0.
