# TCP starved beside a UDP flood

- **Found by** one run of a benchmark, and traced after an independent model-run review of the known faults.
- **It showed** on a line of three routers, of which the second or third shared a core with eight busy loops. Beside 3 million UDP packets a second, iperf3 could not even start. Without them it got 4.5 Gbit/s.
- **Cause.** Shedding took all packets alike, and kept the slow router's socket overflowing, so TCP lost as much as the flood: 80 to 90%.
- **A wrong guess.** The review blamed rule P7, which flags only TCP for a queue that UDP keeps standing. It flagged nothing in these runs, since a stalling host is excused. A unit test shows that fault too.
- **Fix.** [Grants](grants.md) end most overflows. Neither they nor P7 touch TCP while it is under a quarter of the bytes. Two streams then got 7 and 18 Mbit/s, and 31 where they had got 9 beside a lighter flood; one run each.
- **Tests.** `test_tcp_keeps_a_share_beside_a_flood`, `Signals.TcpIsSparedWhileAFloodKeepsTheQueueStanding`, `SlowNeighbor.GetsAllVoiceBesideAFlood`.
- **Left.** If the slow router is the ingress of both, the kernel drops them alike at its device, and TCP still starves.
