# A roaming end of 0.8.0 dropped lanes that Linux had joined

- **Found by** an independent model-run test of encryption, link keys and roaming.
- **It showed** with several workers at both ends and GRO on the card: 478 to 1,624 datagrams in 10 s were dropped as `wrong_worker`, and a clean link was graded lossy.
- **Cause.** To pass a NAT all lanes leave by one port, so the receiver joins them. 0.8.0 does not turn that off.
- **Fix.** Each worker's data port has a hop limit of its own, and GRO joins only datagrams whose hop limits are equal. None was dropped in one run afterwards. Older kernels at the roaming end were not tried.
- **Test.** `test_lanes_that_share_a_port_differ_in_what_keeps_linux_from_joining_them`.
- **Cost.** Those datagrams ignore the host's default hop limit.
