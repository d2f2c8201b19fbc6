# Duplicates made a link's loss read as none

- **Found by** independent model-run tests of the links and of stress.
- **It showed** on a link that lost 5% and duplicated 8%, and on one that lost 30% while a stranger repeated one datagram: both stayed `up`.
- **Cause.** Every refused datagram was credited as a needless repair.
- **Fix.** A sender repairs only what data or a poll has overtaken. The receiver remembers those counters for 3 s, and credits only their duplicates, as many as there can be attempts.
  A poll now says which counter was sent last, since a lone datagram is overtaken by nothing else. The two links now show 5.3% and 30.1%.
- **Tests.** `Duplicates.*`, and `test_duplicates_hide_no_loss`.
- **Cost.** Four bytes in a poll, and up to 200 KB for a stream that loses much.
- **Left.** A repair is the same bytes as the first attempt, so an underlay that duplicates a share of all datagrams hides the same share of its loss. `Duplicates.OfEveryDatagramHideNoLoss` is expected to fail.
- **Failed attempts.** Reports named the latest duplicate, and then the latest four, and the sender credited those that it had repaired. Among real routers whose underlay reordered 10% by 10 ms while a stranger replayed,
  sound links were then graded lossy: at 1% with one name, and at 2 to 5% with four. The likely cause is that a whole burst comes twice at once. A count has no such limit, and outlasts lost reports.
- **Not tried.** Subtracting the rate at which other datagrams come twice would let a stranger's replays get a sound link graded lossy.
