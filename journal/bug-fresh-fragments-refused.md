# Fresh fragments were taken for handed-back ones

- **Found by** an independent model-run test of 0.9.0's forwarding.
- **It showed** when two hosts behind one NAT sent to one server through one border. One had TTL 128 and sent 10,000 datagrams a second. The other, with TTL 64, lost 15% of its fragmented datagrams as `handed_back`.
- **Cause.** A later IPv4 fragment was known only by its addresses, protocol and 16-bit number, which the two hosts shared by chance.
- **Fix.** A first fragment that is fresh, by its own bytes, vouches for the later ones that have its number and its TTL. A copy that comes back has a lower TTL, and is still refused.
- **Not chosen.** Refusing a later fragment only once its first has been recognised needs less state. But a piece that was cut anew would go round again whenever its first was lost.
- **Last pieces first.** However a datagram is cut, its last piece ends at the same place with the same bytes. So that piece is now known by those, and vouches like the first: `test_a_fresh_fragment_arrives_though_it_comes_before_its_first`.
  It takes a third entry for each IPv4 packet that a border delivers and that may be cut.
- **Middle pieces first.** A border also remembers the eight bytes at every 512th place of such a datagram. Each piece that a link of 576 bytes or more has cut holds one, and is judged by it: `AMiddleFragmentIsKnownByItsBytesHoweverItIsCut`.
  That takes two more entries for a packet of 1,500 bytes. A smaller piece is still known by its number alone, and a fresh one with the same eight bytes, such as zeros, is still refused: `StillRefuseAFreshMiddleFragmentThatSharesItsNumberAndSomeBytes`.
- **Test.** `FreshFragmentsEnterOnceThoughAnotherSenderBehindTheirNatHasUsedTheirNumber`.
- **Cost.** One more entry for each fragmented IPv4 datagram that enters at a border; not measured.
- **Not undone.** The refusal that is left is part of the old one, which needed only the number. Where both pieces are all zeros, the fresh one is the same bytes as a return.
