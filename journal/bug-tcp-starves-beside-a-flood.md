# TCP starved beside a UDP flood

- **Found by** one run of a benchmark, and traced after an independent model-run review of the known faults.
- **It showed** on a line of three routers, of which the second or third shared a core with eight busy loops. Beside 3 million UDP packets a second, iperf3 could not even start. Without them it got 4.5 Gbit/s.
- **Cause.** Shedding took all packets alike, and kept the slow router's socket overflowing, so TCP lost as much as the flood: 80 to 90%.
- **A wrong guess.** The review blamed rule P7, which flags only TCP for a queue that UDP keeps standing. It flagged nothing in these runs, since a stalling host is excused. A unit test shows that fault too.
- **Fix.** [Grants](grants.md) end most overflows. Neither they nor P7 touch TCP while it is under a quarter of the bytes. Two streams then got 7 and 18 Mbit/s, and 31 where they had got 9 beside a lighter flood; one run each.
- **Tests.** `test_tcp_keeps_a_share_beside_a_flood`, `Signals.TcpIsSparedWhileAFloodKeepsTheQueueStanding`, `SlowNeighbor.GetsAllVoiceBesideAFlood`.

## At the ingress of both

- **Cause.** There the kernel drops all alike, at the device. The [filter for voice](bug-overloaded-ingress-drops-voice.md) made it worse for other customers, as an independent model-run test found: they got 6 to 12%, from 22 to 30%.
  A frame that the filter refuses costs its sender less, so the flood probably grew.
- **Fix.** Each frame within the filter's limit lets one TCP frame exceed it, and one from a light pair of addresses. A queue that takes its reader so long that frames grow stale is shortened, since discarding spares no kind.
  Beside a flood that the ingress could read a tenth of, another customer got 59 to 76% in each second, against 10 to 16%; one run each.
- **A wrong first try** shortened the minorities' limit too. A starved reader's pace varies severalfold, so each new limit shut TCP out until the queue had drained to it, and one run in four stalled.
- **Tests.** `test_tcp_keeps_a_share_beside_a_flood_at_the_ingress_of_both` and `test_an_overloaded_ingress_keeps_room_for_other_customers`, which fail without the fix; `DeviceBacklog.AQueueThatIsTooLongForItsReader…`.
- **Left.** Without `CAP_BPF`, and at the access port, Linux still drops all alike. A light pair shares the fate of a flood with which it shares one of 64 hashes.
