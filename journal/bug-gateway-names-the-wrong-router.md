# A network's gateway named no router, or the wrong one

**Found by** an independent model-run test of the borders, with a BGP next hop inside a /16. If the block's first address was the host's own, 602 of 602 packets took the wrong upstream. If another router gained its first /24, 12,824 did while FRR rewrote 200,000 routes.

**Cause.** The gateway was the prefix's first free address. Linux refuses a local one, and BGP's copies of it changed their meaning with the flooded prefixes.

**Fix.** A network's gateway spells its owner's id, in `240.112.0.0/16` or `fe80::112:0/112`. [The first design](bgp-tables.md) had rejected that as unreadable. Loopbacks keep their own address. Using an owner's loopback instead was given up on paper: it may have none, or share it.

**Test.** `test_bgp_resolves_a_next_hop_that_lies_in_a_network`, with BIRD and FRR.

**Cost.** A next hop in a network with several owners now moves only when BGP rewrites its routes.
