# A link that dropped one class one way was withdrawn after 8 s

- **Found by** a model-run comparison with 0.9.0 on real routers, of 17 faults that strike one direction or large datagrams only.
- **It showed** where a router's only link dropped the default class outwards while the neighbour's data still came. The link was withdrawn after 8.0 s, against 2.0 s on 0.9.0, so a shorter prefix elsewhere would have taken over 6 s later. The other faults showed no such difference.
- **Cause.** So that a burst into a deep queue withdraws no link, one that is heard and does not answer was awaited for 8 s. Nothing checked that there was a queue.
- **Fix.** A queue that holds up answers holds up beats too. The longer wait now applies only while no beat comes. The same run gives 2.0 s.
- **Test.** `Rate.NoQueueIsAwaitedWhileBeatsPass`, beside `Rate.ABurstThatTakesSecondsToCrossWithdrawsNoLink`.
