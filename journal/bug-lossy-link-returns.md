# A link that lost only data came back every three seconds

- **Found by** an independent model-run check of faults.
- **It showed** behind a filter that matched customers' bytes: the link was graded lossy, traffic left, its polls read clean, and it returned after 2.8 s, again and again.
- **Cause.** A grade ended on the evidence of polls alone, and a relapse waited no longer than the first time.
- **Fix.** A stream keeps the bytes of the datagram that it lost most often. While the link is graded and idle it sends them again, as the padding of an empty report inside a
  data datagram of the same class and size, which 0.7.0 accepts too. A grade does not end within 2.5 s of a lost repair. A link that loses only under traffic, as behind
  a policer, stays out 1, 8 and then 30 s longer at each relapse, unless it is the only way and carries its traffic cleanly.
- **Tests.** `LostData.*`, and `test_polls_do_not_clear_a_link_that_loses_data`.
- **Cost.** One datagram every 300 ms on a graded link, and its repairs. From the second relapse on, a link that is then mended returns up to 30 s late.
- **Options not taken.** A padded poll would pass a filter on the datagram's kind. Holds alone lose packets at each return.
- **Failed attempt.** The specimen first took a whole 64 KiB block of the send buffer, which an idle link then never freed.
