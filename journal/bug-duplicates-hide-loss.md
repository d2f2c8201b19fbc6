# Duplicates made a link's loss read as none

- **Found by** independent model-run tests of the links and of stress.
- **It showed** on a link that lost 5% and duplicated 8%, and on one that lost 30% while a stranger repeated one datagram: both stayed `up`.
- **Cause.** Every refused datagram was credited as a needless repair.
- **Fix.** A report names the latest four duplicates. Each is credited only if that datagram was sent again, and only once. Those that a report leaves unnamed are credited at the share
  that named ones have lately had. 0.7.0 names none, so its duplicates are credited up to the repairs sent.
- **Tests.** `Duplicates.*`, and `test_duplicates_hide_no_loss`.
- **Left.** A duplicate of a repair looks like its late original, so a link that duplicates half shows about half of its loss.
- **Failed attempts.** Naming only one let a stranger's replays hide the needless repairs of a link that reorders, which the wire check found graded lossy.
  Crediting only the named ones graded a sound link that reorders as lossy. Letting the named one stand for all showed a quarter of the loss at 50% duplication.
