# One port over a LAG

**The problem.** One `[[port]]` over 4 x 20 Mbit/s delivered 39% of 48 Mbit/s: it was one UDP flow. On real routers it now delivers 100%, with 10.6 to 17.2 Mbit/s on each member.

| Option | Verdict |
| --- | --- |
| Strands on every link, as on tunnels | Small packets would no longer share datagrams or sends. A full link of 300-byte packets then carried 0.635 of its offer, against 0.745. A firewall that admits one port would break. |
| A new port for each burst, and order restored by the receiver | Not built. It needs new receivers, and one member's loss holds up all flows. |
| A setting | The default would stay wrong. |
| Scouts that are copies of data, or polls | Copies count as replays, and lost polls as loss. |
| **Empty datagrams as scouts, at a queue or a loss; strands only if they take another way** | A link with room sends what it did before. The price is one reordering, when the first member overflows. |

The figures below are from `tests/link/lag_test.cpp`'s model: 2, 4 or 8 members of 20 Mbit/s, 60% full at once, whose delays differ by 0, 2, 10 or 30 ms.

- The first version delivered 31 to 92% in 8 of 24 runs. A scout could only prove a lead, so a link on the shortest member never found the others. The overflow's repairs went to the same member, and its losses set the pace again.
  With a late scout as proof too, and those repairs dealt out and not counted, 46 of 48 lost nothing. Then 95 of 96 did, and the other 0.2%. Up to 900 packets were reordered at the change. After 2 s, two runs of 96 reordered any, both at 30 ms.
- A datagram that another port had overtaken counted as lost, which moved its strand, so all would gather on the shortest member. Each port now has its own least delay. Timing that by the report's arrival let a queue on the way back make every port late.
- Lifting the pace until the overflow's last repair got an overloaded LAG graded lossy in 3 runs of 3; lifting it once, in 1 of 3.
- A fair queue lets scouts pass too. The rate of two overtaken datagrams was too rough to tell that strands gain nothing (6.6 Mbit/s for 9.4), so what the port last carried counts too. Such a link then carries 0.737 against 0.745.
  On 4 seeds of 9 it still kept its strands, and carried 0.63, since the rate had been measured a fifth too low or two fifths too high. So a rough sample now yields to the port's own count, and strands that fall short must gain 35%. Two seeds of 48 still kept them.
  The guess was a rate measured too low. It was twice too high, from two datagrams, and strands far under it passed for lightly used. Now strands that wait are judged at any rate, and none of the 48 carries under 0.726.
- One flow gains nothing from strands, which passed for a fair queue. After 10 s of one transfer, 16 more then stayed on one member of four, at 4.4 Mbit/s. With no verdict on one flow they got 7.0, 9.7 and 12.1 of 20, on busy cores.
- A full link that is no LAG carries 0.744 against 0.745, behind a strict firewall 0.747, and one that reorders 5% by itself 0.730.

**Receive queues.** Strands also spread a link over a card's queues, and a queue that is 1 ms behind is found like a member. `StrandUse::kAlways` gives a link strands from the start. A round's records are sorted by strand, so those of one share datagrams and sends.

**Left.** All strands share one pace, so a LAG that is nine tenths full both ways loses 2 to 12%. Members that police, and have equal delays, show no order and are not found. The simulator has no LAGs, and sends no scouts.
