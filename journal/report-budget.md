# A budget for a link's own traffic

Reports get 20% of the link's rate and polls 10%, over all workers and classes. Each is a clock that the workers share. A lane books the next free
turn and waits for it, so none is starved and the answers are evenly spread. 2 kB of each may leave at once, so a short trouble is met as fast as before.

| Choice | Why |
| --- | --- |
| Two shares, not one | Polls travel in their class. With one share, polls into a class that is dropped would take every turn from the answers. |
| An unknown rate is 1 Mbit/s, or what the link has lately delivered, or a hundredth of what it has brought | It needs no feedback, so it cannot oscillate. Raising it until polls come late would fill the very link that it is to spare. |
| Against an unknown rate, a report counts as 128 bytes at most | At 192, 50% loss on 50 Mbit/s delivered 99.2%. With the lists of gaps not counted at all, 10% loss one way cost a 1 Mbit/s way back 92 packets. So there the share can be exceeded, during heavy loss. |
| The sender assumes that its neighbour has the slowest link's budget | Nothing need be announced. While any worker hears answers, the others wait for up to three of their turns. A cut silences all of them, and is found as soon as before. |
| A gap counts as a loss only if a report made after the wait shows it, or the next report is overdue | With reports 3.6 ms apart, reordering alone caused 371 repairs in 6,000 packets. |
| A capability in the hello | 0.7.0 would take a held answer for a silence. It is answered in time, unless the way back is known to be too slow. |

**Cost.** With no `capacity_mbps` and little traffic the other way, each busy worker is answered every 3.6 ms times the number of workers: 58 ms with 16.
Repair is that much slower, the sender keeps that much more, and a fault of one worker's lane alone is found up to three such turns later. With more than
seven workers, such a link is polled less often than every 100 ms by each. Setting `capacity_mbps` brings the answers back to 4 ms from 15 Mbit/s on. Forwarding speed was not measured.
