# Every router with a TUN device warned of lost packets

**Found by** `tests/system/service`, under a booted systemd, and earlier by an independent model-run field test.

**How it showed.** After each start, and then at each of the host's router solicitations, the log warned of a packet dropped as `unroutable`, and `show drops` listed it.

**Cause.** Linux solicits routers and reports its groups on every interface. Those packets are for the link alone, and were counted as customers'.

**Fix.** They are discarded uncounted. Any other packet with such an address still counts.

**Tests.** `Edge.WhatTheHostSaysToItsOwnLinkIsNoLoss`, and the service's check that it logs no warning without cause.
That check also took the word "errors" in an `info` line for an error, and its container withheld `CAP_BPF`. It now reads each line's level.
