# Repair moves an IPv4 fragment too far from its siblings

- **Found by** an independent model-run test of the edge's fixes. 0.9.0 does the same.
- **It showed** on a link that lost 1 to 5%, all of it repaired: the host came to lose every fragmented IPv4 datagram, and still did 9 s after the mend.
- **Cause.** A repaired piece comes a round trip late. Linux discards a datagram's pieces once 64 others of their sender have come between them, and the late ones then fill its memory.
- **Open.** No fix was tried. Keeping a link's fragments in order behind a repair would do, at the cost of holding them.
- **Test.** `test_a_repaired_fragment_stays_near_enough_for_linux_to_join_it` is expected to fail.
