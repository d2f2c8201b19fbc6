# Repair moved an IPv4 fragment too far from its siblings

- **Found by** an independent model-run test of the edge's fixes. 0.9.0 does the same.
- **It showed** on a link that lost 1 to 5%, all of it repaired: the host came to lose every fragmented IPv4 datagram, and still did 9 s after the mend.
- **Cause.** A repaired piece comes a round trip late. Linux discards a datagram's pieces once 64 others of their sender have come between them, and the late ones then fill its memory.
- **Fix.** The link's receiver holds the IPv4 fragments that come behind a gap until the gap is filled or given up. Other packets pass as before.
  Unlike [the gate](fragments-pass-unheld.md), this knows nothing of datagrams. It only restores the sender's order and drops nothing, so it cannot bring two datagrams' pieces together.
- **A fault of the fix,** found by an independent model-run reading: a round trip's fragments left at once, which could overflow their receiver's socket. They now leave twice as fast as they came.
- **Not chosen.** Letting the first few fragments pass a gap would spare slow senders the wait. But the distances would add up over several lossy links.
- **Tests.** `test_a_repaired_fragment_stays_near_enough_for_linux_to_join_it`, which was an expected failure, and the `FragmentOrder` tests.
- **Cost.** On a link that loses, IPv4 fragments are delayed by other packets' repairs too, by up to 700 ms. A repair that takes longer, or that 16 MiB of fragments pass, still comes too late.

## The waits added up

An independent model-run test sent 300 datagrams of 3,000 bytes a second over two links of 200 ms that lose 0.3%. Nearly every fragment waited for a repair at each hop: 70 to 80% came over a second late, and 2 to 5% were lost, where 0.9.0 lost 1.7%.

What a fragment has waited already now counts double against its 700 ms, which allows for the length of those links. In one run each, none came late, and 0.6% were lost; over four links of 90 ms, 1.5% (0.9.0: 6.5%).
The test is `APieceThatHasWaitedOnAnEarlierLinkWaitsLessAndPassesNoOther`. What is still lost had its repair overtaken: `StillLetsPiecesPassARepairOnASecondLongLink`.

The case of the burst was rerun with a default socket, and lost none of 3,600 (one run).

## That was too steep

An independent model-run test found two links of 150 ms losing 0.6 to 1.5% again, though waiting would have been in time. A fragment may now wait longer where its link's round trip leaves room for that: `PiecesWaitForARepairOnEveryLinkIfTheyStillArriveWithinASecond`.

Of about 3,000 datagrams over links that lose 0.4 to 0.5%, lost and over a second late:

| Links | Before | Now |
| --- | --- | --- |
| 2 of 150 ms | 45 and 0; 22 and 0 | none, twice |
| 3 of 100 ms | 19 and 0; 21 and 0 | none, twice |
| 3 of 120 ms | 37 and 0 | 4 and 186; 7 and 78 |
| 4 of 90 ms | 60 and 0 | 0 and 63; 0 and 110 |
| 2 of 200 ms | 26 and 124; 25 and 32 | 41 and 0; 37 and 0 |

**Cost.** At 360 ms more datagrams miss the second than were lost before, nearly all by under 10 ms. Aiming at 980 ms, not 960, made 146 late over two links of 200 ms.
