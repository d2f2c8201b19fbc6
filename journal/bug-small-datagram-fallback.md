# The fallback to small datagrams came late, ended wrongly, or never ended

- **Found by** independent model-run tests of the links, the tools and the clients' record. It also failed the wire check's `stale` run now and then.
- **It showed** where the underlay silently dropped large datagrams. At a round trip of 560 ms the link never fell back. Elsewhere it went back to large ones every 5 to 15 s,
  and a busy link that was mended kept to small ones and lost 7.6%.
- **Causes.** One datagram had to be lost four times, which does not fit its lifetime on a long link. A small poll with the same stamp passed for the full-size one.
  The bundler took a new size only when no datagram was open.
- **Fix.** `SizeWatch` counts rounds of loss over all datagrams, by their exact sizes, and a link longer than 50 ms is polled among its data, so rounds overlap. Stamps are unique,
  and a full-size poll counts as passed only if the neighbour's count of polls proves it; its loss is not the link's. A new size holds from the next datagram.
  Small datagrams leave singly: a filter on loopback or veth sees a burst as one datagram, and dropped the same burst of repairs 16 times. That was the wire check's failure.
- **Tests.** `SmallDatagrams.*`.
- **Cost.** A system call for each small datagram. Ten polls a second for each busy class of a long link, within the polls' budget.
- **Options.** False fallbacks in 12 runs of 5 s at 50% loss, at 0.2, 5 and 50 Mbit/s: 0.7.0 6, 15, 0; four rounds 12, 26, 8; five 3, 18, 0; six 0, 7, 0. Five were kept.
- **Wrong guess.** A 300 ms link still lost for 3 s after falling back. That was the rate finder, which had taken the losses for a full link; the fallback now tells it.
