# An encrypted link carried on through other routers' devices

- **Found by** an independent model-run test of keys, and kept as a known issue.
- **Cause.** A device knows another link's session by the digest in its beats, which it could not read.
- **Fix.** Each end sends a hello each second with the digest and the session's nonces. A new field in key notes would have been encrypted too.
- **Test.** `test_a_link_that_is_up_does_not_carry_on_through_the_devices_of_other_routers[encrypted]`, which was an expected failure.
- **Cost.** One small datagram a second each way, from which the line's owner sees that the database has changed. A link with an end of 0.9.0 has none, since that would count them as replays.

**Tunnels other than VXLAN, with `install_table = 254`,** are still open, and nothing was built. The kernel at hand has no WireGuard, GRE, IP in IP or Geneve with which to test reading their ends, and a program's tunnel tells nobody.
Keeping the host's uncaptured packets off the installed routes would cure all kinds, but would also end its replies to an operator across the backbone.
