# A box with many circuits forwarded 17 to 70 times fewer packets

**Found by** an independent model-run test of hosts. With 200 circuits and prefixes of 12 lengths, a core forwarded 10,000 packets a second, and 166,000 with 0.9.0.

**Cause.** [The fix for covering prefixes](bug-covering-prefix-beats-the-igp.md) gave each circuit two rules for each length, and Linux walks them all.

**Fix.** Those rules are gone. A box's prefix that a route of the host's covers now stands in the table that already led round black holes, with throws for the longer routes. Each circuit has three rules.
One shared ladder behind a `goto` was given up on paper: it would have kept [the fault of IPv6's rules](bug-ipv6-leaks-to-the-default-route.md).

**Test.** `test_a_boxs_rules_do_not_grow_with_the_lengths_of_prefixes_nor_yield_to_a_cached_route`.

**Cost.** In one run each on busy cores, 200 circuits forwarded 59,000 packets a second, against 0.9.0's 133,000; 1,000 forwarded 20,000. Such a prefix is written twice, and is captured only once the main table has been read. A new longer route of the IGP's wins only once the router has read it.

An independent model-run reading then found that a shorter route with no carrier, which Linux still uses, was not led round, and took the box's packets. Such routes now count (`test_a_shorter_route_that_has_lost_its_carrier_takes_none_of_a_boxs_packets`).
