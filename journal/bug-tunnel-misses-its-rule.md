# A second worker's tunnels never came up

- **Found by** an independent model-run test among stock routers.
- **It showed** with `workers = 2`: a tunnel off the IGP's route stayed `syncing`, and a silent cut lost 4,001 of 4,001 packets. One worker's did so after a full socket.
- **Cause.** The tunnels' rule matched source ports, and later workers send from any.
- **Fix.** It matches the links' mark and their destination ports. A box with no device now marks its sockets too.
- **Test.** `test_a_tunnel_off_the_igps_route_comes_up_for_every_worker`. The case of the full socket was not run again.
- **Cost.** None known.
