# An installed route swallowed a roaming neighbour's link

- **Found by** an independent model-run test of hosts: with `install_table = 254` and a NAT whose address lay in one of the backbone's prefixes, 99 to 100% was lost for good.
- **Cause.** The router leaves a route out of the main table only for a far end that it knows. A roaming neighbour's hello can come from anywhere.
- **Fix.** Two rules let datagrams with the links' mark pass over the routes by the device, to the copies of the host's routes that those hide. Another tunnel can be given that mark too.
- **Test.** `test_no_route_that_is_installed_in_the_main_table_takes_a_roaming_link`, for both IP versions.
- **Cost.** Such a host's device is put in the router's interface group, as with `follow_table`.
