# A wavering delay taught ever lower rates

- **Found by** sorting the failures of `link_suites room`, which an independent model-run review of the known faults had listed as untraced.
- **It showed** on links with room whose delay swings by 140 ms: up to 79% of the packets were lost, even with no loss on the link.
- **Cause.** While a delay grows, less arrives than is sent, so each swing looked like a queue at three quarters of the pace. The dip then seemed to cure it, since the delay fell anyway.
  The next swing came at the lower pace and taught a lower one, and the regular swings passed for a rate that was found again.
- **Fix.** A bottleneck delivers at one rate while its queue stands, and such a route does not. After a dip whose rounds differ, a delay of that size is no symptom for 10 s.

| Seeds from 70,001 | 400 links with room: fail; mean loss; false rate | 150 full links: use; voice at p90 |
| --- | --- | --- |
| Before | 16.5%; 2.85%; 4.5% | 90.8%; 77 ms |
| Rates differ by 30% | 8.3%; 0.55%; 0.5% | 89.6%; 108 ms |
| That, and not while sure | 8.3%; 0.57%; 0.5% | 89.8%; 94 ms |
| By 50% | 8.3%; 0.59%; 0.5% | 90.0%; 93 ms |
| By 40% and 0.5 Mbit/s, and not while sure (kept, with 0.4) | 8.5%; 0.63%; 1.0% | 90.5%; 80 ms |

- **Test.** `Guess.ADelayThatKeepsPassingForALongQueueCostsNoPacket`, and the gates of `Campaign.LinksWithRoom…`.
- **Left.** Of the 34 seeds that still failed, five were [repair that fell behind](bug-repair-falls-behind.md), and four were false ceilings under 1 Mbit/s, where rounds are too rough to compare.
  Most of the rest lose 10 to 30% on a link too long for enough tries within a second.
