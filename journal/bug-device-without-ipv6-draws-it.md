# A router whose device had no IPv6 still drew IPv6 traffic

- **Found by** an independent model-run test among stock routers, with `disable_ipv6=1` on the device.
- **Cause.** Linux drops such packets as they are written, and only the device's being down withdrew its prefixes.
- **Fix.** The IPv6 prefixes that leave by the device, configured or from `advertise_table`, are withdrawn meanwhile, on any router. Among stock routers the IGP then has them.
- **Test.** `test_a_box_whose_device_has_no_ipv6_draws_none`, which failed before. Two older tests had left IPv6 off at the far box, and now turn it on.
