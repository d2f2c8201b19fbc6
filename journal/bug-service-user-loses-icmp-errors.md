# Without root, ICMP errors vanished behind a reverse path filter

- **Found by** an independent model-run test of upkeep.
- **It showed** with iptables-legacy's `rpfilter`: 0 of 10 errors arrived, against 10 as root.
- **Cause.** Only root can read iptables' list of tables, and an unreadable list passed for an empty one.
- **Fix.** It counts as a possible filter.
- **Test.** `test_errors_pass_a_legacy_filter_that_the_router_may_not_read`.
- **Cost.** Without root, errors come from the packet's destination unless their source is routed into the device.
