# While a socket overflowed, no failure was found

- **Found by** reading, and shown by independent model-run tests of the links, of stress and of the clients' record.
- **It showed** when junk overflowed a data socket and the link then dropped all data: it stayed `up`, and 75 to 100% was lost beside a way round.
- **Cause.** Each overflow put the verdict off by another 500 ms. Lasting overflows also stopped all repairs, whoever caused them.
- **Fix.** An overflow puts *silent* off to at most `dead_ms` of silence, and *dead* to four times that. Repairs stop only for a neighbour that says that it is falling
  behind ([overload](bug-overload-collapse.md)).
- **Tests.** `Overflow.DelaysAVerdictOnlySoLong`, and `test_overflows_hide_no_failure`. `BusyHosts.NeitherEndBlamesTheLinkForAFullSocket` asserted the fault: that seconds with no
  answer are no failure. Its neighbour now reads nothing for 700 ms at a time.
- **The same mistake elsewhere.** The sender's own overflow forgave the link's losses too, though its socket drops none of them: `Overflow.AtTheSenderHidesNoLossyLinkAndInventsNone`.
- **Left.** While the neighbour's overflows last, a link that loses only a part is repaired but not graded. The kernel says how many messages a socket dropped, but not whose, nor how many datagrams each held.
- **Failed attempt.** With the bound alone the traffic left the link, and 11% was then lost on the way round, whose repairs the same junk had stopped.
