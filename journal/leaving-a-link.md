# Leaving a link that cannot carry its traffic

## The problem

[0.8.0's verdict](shrunken-links.md) cured a real fault and brought seven more. It costed a link out both ways, padded it without pause, and brought it back whenever its way round had a high price.
Real TCP showed the worst: it fills any way, so every way round was "full". Eight streams got 0.8 Mbit/s beside an idle 30. And a way round that delivered three times as much as the link was given up too, since it also dropped.

## The design (rules B6 and B7)

| Question | Answer |
| --- | --- |
| How is it left? | By its ordinary cost, which is for one direction and which 0.8.0 agrees on. It stays clean, so upgraded routers keep what works of it. |
| Is the way round better? | A known rate and load say so beforehand. Otherwise the traffic tries it, and an overrun link floods what it delivers, loses, and gained. |
| When is a failed way tried again? | When its own router's probe finds room. The router that needs it says that it is waiting, so nobody else probes. |
| Is the link mended? | Trains of full-size polls, each longer than the last. The neighbour already counts polls, 0.8.0 too, and a lost one is never repaired. |

Simulated triangles, one seed each. Rates are in Mbit/s.

| Case | 0.8.0's rules | Now |
| --- | --- | --- |
| Legacy; 3 over 2, 8.6 over 6, 8.6 over 1, 34 over 2: packets lost | 104, 239, 538, 2,388 | 0, 70, 454, 2,254 |
| Upgraded; the same | 27, 88, 408, 1,463 | 0, 70, **558, 2,199** |
| 8.6 over 4, at 40, 150 and 250 ms one way | 785, 1,344, 1,864 | 40, 255, 515 |
| 8.6 over 6, and a way round of 2: left for | 1.1 s, and again after 30 s | 0.4 s, once |
| 8.6 over 2, and a way round of 6: lasting loss | 78% | 33% |
| A link that loses 40% for 1.5 s, and a way round that is too small | 1,071 | 39 |
| Eight transfers over 0.8, and a way round of 30: they end at | under 1 | 27 |
| The same over 4, and a way round of 10 | 3 | 9 |
| Back after its mend | 0.5 to 1.2 s | **0.6 to 1.8 s** |
| Sound, overloaded links on stalling hosts that were left, of 128 | 3 | **7** |

Upgraded pairs lose more in a deep fall, since their quarter stays on the link until it is made lossy too. The table predates this release's rate controller and health rules; with those, 3 of the 128 are left.
On real routers, eight CUBIC streams over a link that fell from 20 to 0.8 got 25 to 26 by a way round of 30, where 0.8.0 fell back to under 1. A way round on 0.8.0 is still given up.
Of 4,000 drawn schedules 10 failed against 0.8.0's 13, but the checker changed meanwhile; with the same checker it was 12 to 13.

## What each step gave, and what went wrong

All in the simulator, on a triangle, unless a line says otherwise.

- **A cost is a planned change,** and the router itself installs it last, after 350 ms. That lost more than 0.8.0 in the first second: 3,652 packets against 2,388 at a fall from 34 to 2 Mbit/s. It also pushed a failed trial past its second, at 37% lost against a limit of 35.
  Installing this one cost at once, as a failure is, gave 2,254 and 33%.
- **Waiting for no learnt rate and no price** found long links in time, but took 21 of 128 sound, overloaded links on stalling hosts for shrunk, against 0.8.0's 3. Such hosts leave a fifth of a link unused.
  Waiting for a price left 16. Trusting a learnt rate where there is one left 13, 7 and 4, with a limit of 80, 60 and 40% where there is none. Half was chosen, since a long link that falls to 46% must be found.
- **Probes through the pace** were not built: the pace is what is in doubt, and what they lose would be repaired.
- **A first train of 5 ms at the full rate** queued for 60 ms on a link of 1 Mbit/s, and the neighbour took the link for silent. It now starts from what the link delivered.
- **Trains that grew eightfold, every 0.6 s,** cost a link on the same uplink 127 to 1,035 packets in six of six runs at 83% full. Fourfold, every 1.2 s, costs none unless the uplink's queue is 5 ms.
- **One late answer failed a train.** On stalling hosts a mended link then came back after up to 19 s, or never. A delay must now last 30 ms, and a train that lost nothing gets a second try: 0.7 to 3.3 s in 18 runs.
  The same patience for loss cost the shared uplink 1,954 packets. And a sender that did not make up for its own stalls passed a link at 70% twice in 18 runs.
- **TCP looks like a flood for a moment,** when it starts or its answers are freed. That brought a link back 5 s after it had left, so after the trial a heavy loss must last a second.
  TCP also fills a queue for most of a second before anything drops. With only one second of history, the way round seemed to have been full before.
- **Making a link lossy whenever explicit paths still overran it** took 3 of 12 Mbit/s from TCP, which overruns whatever it is given. The loss must now be over 10%.
- **A long queue hides its loss,** since what it gives up is not counted. With that, and a first look only after 0.9 s, upgraded pairs broke promise 3 in 5 of 18 deep falls, and lost 659, 2,636 and 2,839 packets against 0.8.0's 400, 1,452 and 1,882.
  Acting on a heavy loss after 0.45 s left 3 of 18, and on a lasting backlog none: 467, 1,895 and 2,167 packets.
- **With the new rate controller** a fall from 8 to 0.5 taught no pace, since all that arrived had expired, and `impairments-small.toml` failed at 195 of 200 seeds. A verdict that needed no pace for a fall to an eighth cured that, and was taken out again: it also fired on links that were stalled, cut or merely full, which broke five tests and the gates on drawn schedules. Grading a link whose loss defeats repair (rule L5) cures the same seeds. Switching each of three late changes off in turn showed which was to blame.
  At first that also caught traffic that had only just begun on a long link: 34 of the 128 sound links were left.
- **TCP in the assured class** can pass for a limited class on a link that is only full, and no probe then exceeds the link's own rate. Without `capacity_mbps` such a verdict ends after 10 s.
- **A failed trial waited for the router's next reading.** Ending it when the news comes saved 10 to 80 packets of the trial.
  Its test compared with a fixed 35%, but staying itself loses 38% in those two seconds, as its queue drains. It now plays both.

## A link that never carried more

Holding a link with no `capacity_mbps` to what it is offered, as well as to what it has carried, takes one line. It cured the triangle whose link is small from the start, and 4,000 drawn schedules failed 11 times in place of 13.
But 48 of the 128 sound links were then left, against 11. A probe for traffic that never fitted never passes, and no router sees that the surge is over, since its traffic has gone elsewhere. So it is not in use.

## What is left

- TCP on a link that has shrunk stays there if others' TCP already fills the way round. It might get more, but the network would deliver less.
- Whether a link that only routers further back would use is worse is judged as if all of the traffic went there.
- One worker sends a probe, at up to about 3 Gbit/s. A faster link that is only partly mended can pass, and is then left again.
