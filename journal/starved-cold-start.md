# A cold start that fed on itself

## The problem

4,200 routers on 160 two-core machines never finished starting ([run F](many-machines.md)). One machine's log showed links withdrawn for
silence and synced again, over and over. We guessed at a loop but could not afford those machines again.

Crowding a small network does not show it. 1,260 routers on six cores spend their time on beats, which cost the same in any network,
while the work that matters here grows with the database. So `crowd_bench` runs a few real routers of Corvel x10 on one core, and
makes up the other 4,150 or so: real sessions at the border, and advertisements for links that come up at random over 3 s.
With 52 routers on the core the start took 11 to 19 s more, with up to 194 withdrawals. With 104 it had not ended after 76 s.

## What it was

The victims were hubs. A fair scheduler gives a hub the same share as its spokes, and it has ten times their work, so one of its turns took over a second.

1. The stand-in gave up after 400 ms, and never spoke on a link that was still syncing. The session ended, and the next began with two summaries of 135 kB.
2. Neighbours resent their whole window every 110 ms, in small datagrams. An acknowledgement that came after its timeout taught the
   timer nothing, so it never learnt.
3. Signs of life share the control counter, and pushed real datagrams out of the 64 that a status can name.
4. Every router rebuilt its graph several times from a database that was half there.

## What we tried

52 routers on one Zen 5 core, with other work on the machine; the same binary ranged from 11 to 16 s. Each row adds to the one above,
unless it says otherwise. Counts are of link ends, and the time runs from the last made-up link until all have every route.

| | Runs | Routes after, s | Resent | Costed out | Withdrawn |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 3 | 15 to 19 | 17,000 to 24,000 | 245 to 260 | 103 to 194 |
| Resend only after two statuses that do not acknowledge | 1 | 12 | 11,000 | 256 | 79 |
| The stand-in speaks on syncing links | 1 | 11 | 10,000 | 229 | 97 |
| It goes on while the control thread reads | 1 | 10 | 23,000 | 0 | 0 |
| Only datagrams with items are acknowledged; advertisements are read in place | 4 | 5.3 to 8.0 | 10,000 to 15,000 | 0 to 4 | 0 |
| Only beats count as a chance to acknowledge | 6 | 4.4 to 9.6 | 290 to 1,300 | 0 to 36 | 0 to 8 |
| No graph while a 32nd of the database changes in a turn | 9 | 3.1 to 7.2 | 120 to 1,000 | 0 to 60 | 0 to 42 |
| **The stand-in watches the control thread's CPU clock** | 6 | 4.3 to 7.2 | 50 to 610 | **0** | **0** |

The 0.2.0 row had today's code at the border. With its own there, it resent 36,000.

- Our first suspect was the cost of a summary, and the second a lock held by the planner at its low priority. Sampling showed 5 control threads
  in 10,000 waiting for a lock. Neither was the cause.
- The first retransmission rule counted any status. A hub in a long turn sends some before it has read everything, so it barely helped.
  A beat follows a complete read.
- Progress was first noted by the control thread at each datagram. That missed the long computation after the reading, and three runs in three
  withdrew links when compared with the last row. The CPU clock needs no call on the busy path.
- Skipping a graph after a fixed 256 advertisements gave 4.7 to 8.6 s, against 3.5 to 5.6 for the share: a starved spoke gets its news slowly.
  The skip's gain is the least certain, since its range overlaps the row above. We kept it because it acts only in a router that is already late.
- Ending the read when a beat is due was not built. A confirmation would wait in the socket behind 400 kB of advertisements, and beats would
  deny datagrams that were only queued.

## Where it ends now

| Routers on the core | Routes after, s | Withdrawn | 0.2.0 |
| --- | --- | --- | --- |
| 26 | 1.1 to 1.5 | 0 | 3.0 to 3.2 s; 40 to 54 withdrawn |
| 78 | 17 | 0 | |
| 104 | 51 | 0 | not done after 76 s; 1,295 withdrawn |

All of them then followed 50 changes a second, 104 with a lag of 1.3 s.

## What it costs

A router that is starved for long keeps its links, and its neighbours keep sending to it while its routes are stale. Before, they would have
gone round it after 800 ms. News lost on a link whose beats are lost too is resent 1 s later. Stand-ins took a sixth of the core at 104 routers.
