# A full queue broke datagrams whose fragments interleaved

- **Found by** an independent model-run test of the customers' side.
- **It showed** when 100 hosts offered datagrams of 8,000 bytes at 125% of a link: 27% arrived whole, where there was room for 73%.
- **Cause.** A worker kept fates in 64 slots, one datagram to each. A piece whose slot had been taken was judged alone.
- **Fix.** A map holds every unfinished datagram, in two generations of at most 1 s and 32,768 entries. 74% now arrive. A flood that outruns the map only makes pieces be judged singly, as any router does.
- **Not built.** A verdict from the datagram's hash needs no state, but the queue's chance of dropping changes between a datagram's pieces.
- **Test.** `AFullQueueDropsWholeDatagramsThoughHundredsInterleave`.
- **Cost.** A few look-ups in a B-tree for each fragment at each hop; not measured. Other packets pay nothing.
