# Fresh fragments were taken for handed-back ones

- **Found by** an independent model-run test of 0.9.0's forwarding.
- **It showed** when two hosts behind one NAT sent to one server through one border. One had TTL 128 and sent 10,000 datagrams a second. The other, with TTL 64, lost 15% of its fragmented datagrams as `handed_back`.
- **Cause.** A later IPv4 fragment was known only by its addresses, protocol and 16-bit number, which the two hosts shared by chance.
- **Fix.** A first fragment that is fresh, by its own bytes, vouches for the later ones that have its number and its TTL. A copy that comes back has a lower TTL, and is still refused.
- **Not chosen.** Refusing a later fragment only once its first has been recognised needs less state. But a piece that was cut anew would go round again whenever its first was lost.
- **Last pieces first.** However a datagram is cut, its last piece ends at the same place with the same bytes. So that piece is now known by those, and vouches like the first: `test_a_fresh_fragment_arrives_though_it_comes_before_its_first`.
  It takes a third entry for each IPv4 packet that a border delivers and that may be cut.
- **Middle pieces first.** A border also remembers the eight bytes at every 512th place of such a datagram. Each piece that a link of 576 bytes or more has cut holds one, and is judged by it: `AMiddleFragmentIsKnownByItsBytesHoweverItIsCut`.
  That takes two more entries for a packet of 1,500 bytes. A smaller piece is still known by its number alone, and a fresh one with the same eight bytes, such as zeros, was still refused.
- **Test.** `FreshFragmentsEnterOnceThoughAnotherSenderBehindTheirNatHasUsedTheirNumber`.
- **Cost.** One more entry for each fragmented IPv4 datagram that enters at a border; not measured.

## Pieces that are the same bytes

Where both datagrams are mostly zeros, a fresh later piece is the very bytes of a returned one, so no print of that piece can tell them apart. Reading found that the kind was wider than the known issue said:
a last piece was never vouched for, and the egress, which compares TTLs too, knew no vouchers at all.

| Option | Outcome |
| --- | --- |
| Print every block of every packet | Given up on paper. It costs a dozen entries for 1,500 bytes, and cures nothing where the pieces are equal. |
| Let a doubtful piece pass | Given up on paper. A piece whose first was lost would go round until its TTL ran out. |
| Let a doubtful piece wait for its first | Kept. The first holds the ports and the checksum of the whole. Only pieces that would have been dropped wait, for 100 ms at most. |

`AFreshDatagramArrivesInAnyOrderThoughItsLaterFragmentsWereJustDelivered` tries all six orders at both places, and that each real return is still refused. It replaces the expected failure, which asked for a verdict on one piece alone.

**What no rule can mend.** Suppose that a piece equals a delivered one but for a lower TTL, and its first never comes to this router. If the first took another carrier, the piece is fresh; if the first was lost, it may be a return.
The router sees the same in both cases, and drops it, as promise 1 asks. A piece that shares only the printed bytes is dropped too in that case, though a fuller print could pass it.
