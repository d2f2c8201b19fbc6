# A large advertisement never crosses a link that drops large datagrams

- **Found by** a random fault schedule in the simulator.
- **It showed** when a hub of about 100 links restarted. A leaf whose only link silently dropped datagrams of over 600 bytes stayed cut off.
- **Cause.** After a loss, flooding uses datagrams of 548 bytes, but a part is never split, and one can have 1,100.
- **Open, and not tried.** Smaller parts, or pieces of one, would change what 0.7.0's routers must read and flood.
- **Test.** `test_a_hubs_links_are_flooded_over_a_link_that_drops_large_datagrams` is expected to fail.

**Later.** [Prefix groups](prefix-groups.md) mended what this left open.
