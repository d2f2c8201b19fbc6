# Why proofs gained nothing on real hosts

## The problem

[Proofs of failure](witness.md) took simulated cuts from 33 ms to 5. But 420 real routers still took 50 to 58 ms on one machine, and 50 on 60 machines, where 0.8.0 took 48.
We guessed at the control thread's place in the path, at workers' pauses and at spacers. `bench/outage/stages.py` then split each cut into stages.
From the alarm, news reaches half of 62 routers in 4 ms, which is about the fibre's time. So the first and the last guess were wrong. The time lay before the alarm, and in the measure itself.

## What each change gained

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Only an alarm that the timers would have spared refutes a proof | The cuts of `outage.toml`, simulated, each mended after 400 ms: median / worst | 31 / 42 ms | 11 / 61 |
| A failure is timed from its first alarm | The same | 11 / 61 | 5 / 16 |
| A link is asked about before it is quiet | The same | 5 / 16 | 2 / 16 |
| | 62 real routers on four full cores, one run each: median time to the alarm | 34 ms | 21 to 26 |
| Where things stall, one end's alarm serves both | Link ends costed out in 40 runs of twelve stalling routers; 0.8.0 has 1,175 | 1,181 | 1,039 |

The first row includes the changes to inquiries under "One direction" below.

**Distrust was the main cause.** Any alarm that ended within 300 ms stopped all proofs for 10 s, so one short cut switched the mechanism off.
And the far end's alarm changes no route, so it spreads slowly, and even a cut of 400 ms looked short by it. No test had played two cuts in a row.

**Then came the learnt quiet time,** which busy hosts drive to its limit of 16 ms. The trip round took only 2 to 5 ms, once an expedited datagram ended a worker's pause.
A needless inquiry harms nothing, so it now waits only by its own record. On those full cores that cost 0.4 inquiries a second for each link end.

**One direction.** An inquiry shows that its sender runs and has sent something, so it counts as a testimony. That brought a one-way cut from 41 ms to under 36, and halves the trip where both ends ask.

**False alarms came from lost routers (L12).** With 62 routers whose hubs stall for 3 to 17 ms, two runs raised 1 and 5 alarms, four of them of that kind; one run of 0.8.0 raised none.
A link with a record of lateness, or whose traffic has just begun, now waits longer for that proof, and needs two testimonies for a cut. Two runs then raised 3 and 0, all by the timers.
The second testimony answers a fault that we reasoned out and never saw. Its cost, and the gains of the offered fence and of avoiding risk groups, were not measured alone.

**Together** with cheaper changes and rounds by the clock, three runs of 420 real routers gave medians of 17, 17 and 31 ms, against 57, 56 and 63 on 0.8.0.
The third lost time to the hypervisor and costed out 25 healthy link ends, 20 of them by L12. So a rare long stall of a router that is otherwise punctual still passes for its death.

## What failed

- **Early polls on slow links.** Their answers are far apart by nature, and the polls cost a full link of 1 Mbit/s packets. Such links wait until they are quiet.
- **A fence that every deaf neighbour takes up.** When a busy link fell to 1 Mbit/s, the fence refused all that its queue held. The link then seemed silent, and 4 of 10 runs proved a cut.
  So it is taken up only after 18 ms of silence, or where both ends ask.
- **Testifying as soon as the inquiry is read.** A worker that had just woken read it before the poll that it names. That proved a cut in 2 of 10 runs with stalling hosts.
- **A step of 1 ms for each needless case.** Hosts that stall 20 times a second were asked over 50 times in 5 s.

## What cannot be had

- **A link that stalls for 15 ms is a cut for 15 ms.** No router can leave the one within 10 ms and stay on the other. So the first such stall raises an alarm that 0.8.0 spared, and proofs then rest for 10 s or more.
- **In a stable network, a pair with no other pair waits** for up to 300 ms (M7), since the fourth promise holds through a stall of 200 ms.
- **The measure counts a host's own lateness.** Late packets under 100 ms apart form one run, and any late packet of a touched pair belongs to the event.
  So a cut of 15 ms and one packet that a busy host delays 50 ms later read as 65. Among the 62 routers the alarm came at 19 ms, and the median still read 45; repairs, which harm nothing, read 168.
