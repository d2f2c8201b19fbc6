# A first jumbo datagram silenced a slow link

**The problem.** After a change in the timing of acknowledgements, schedule 662 of the gate with transfers had downgraded packets in a stable network. A transfer began on a link of 3 Mbit/s with an MTU of 9,000 and no stated capacity.
Its first window left as one jumbo datagram, which took 24 ms. The answers to the far end waited behind it, and that end called the link silent.
Datagrams were kept small only once a rate was known, and a class's new queue began at the full size even then.

We first took it for the gate's lottery, since 3,000 fresh schedules had no such failure. But few false alarms downgrade a packet. Played with 60 seeds, the schedule showed the fault to be the rule.

| Build | Seeds of 60 with a healthy link costed out |
| --- | --- |
| Before the change of timing | 37 |
| After it | 51 |
| After it, with an MTU of 1,500 | 3 |
| **A datagram takes at most 12 ms at the best rate shown** | 4 |

Twelve milliseconds is what 1,500 bytes take on the slowest link that is supported, and failure detection already allows for it. A link uses 9,000 bytes once it has delivered 6 Mbit/s for 100 ms, or states its capacity.
The best rate is kept for the session, so a fast link that has been idle does not begin small again. A limit of 1 ms at that rate was dropped on paper: links under 72 Mbit/s would never use their MTU.
