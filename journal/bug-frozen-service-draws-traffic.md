# A border whose two processes stopped together kept drawing traffic

**Found by** an independent model-run test of hosts and BGP: 0 of 800 packets arrived, with both daemons for a freeze and with FRR for a kill. It came when BFD [left the recipes](bug-bfd-flaps-under-overload.md).

**Cause.** Only `plantain-watch` removed the routes by which BGP resolves its next hops.

| Option | Verdict |
| --- | --- |
| An address with a lifetime | Linux drops the routes that prefer it only in the main table, only for IPv4, and with no notice |
| Next hop objects, which go with the carrier | No notice either, and a frozen router keeps its carrier |
| A helper that a kernel timer kills, and whose own device goes with it | It would cover both faults, but neither daemon can make a route by one device depend on another |
| A short hold time, or slow BFD | Loss in an overload would end the sessions again |
| **An nftables set that the router's small datagrams renew** | Chosen for a freeze. Once it is empty, iBGP's segments into the device draw a reset |
| **`ExecStopPost`** | Chosen for a kill. The device then has no carrier, so no segment reaches the firewall |

Only those two were built. With a timeout of 2 s the finder's script delivered 749 of 800 beside BIRD and 800 beside FRR, so it is 1.8 s. A router that stands still alone has lost its routes by 1.5 s, and its sessions are spared.

The first table saw only IPv4 and began empty. A second independent test found that it reset iBGP for good over IPv6 links, and in 4 of 47 reloads of the firewall (`test_the_backstop_spares_a_border_whose_links_use_ipv6_even_as_it_is_loaded`).

**Tests.** `test_a_border_whose_whole_service_stands_still_draws_no_traffic` and `test_a_border_whose_whole_unit_is_killed_draws_no_traffic`. The second runs the unit's lines itself, not under systemd.

**Cost.** After a freeze of 2.5 to 5 s, FRR lost packets for 3.2 to 3.7 s more while its sessions opened again, and none without the backstop. It stays, since a longer freeze lost everything until it ended. [That wait is shorter now](bug-resumed-border-waits-for-frr.md).
A pause of the whole host for over 1.8 s can reset iBGP. A keepalive a second on each session. The rules' time for each datagram was not measured.

**Left.** With no service manager, FRR keeps a border whose processes were both killed. A frozen box among stock routers still loses its traffic to a firewall's reload: what survives that is a table with an owner, which makes a saved ruleset fail to load. Both have expected failures.
