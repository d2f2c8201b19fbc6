# A router advertised what its host could not deliver

- **Found by** independent model-run tests of the edge and of a carrier's set-up, and by a reading of the journal.
- **It showed** as 500 of 500 packets lost beside a second owner of the prefix, in each of these cases.

| Case | Cause | Fix |
| --- | --- | --- |
| An interface that was down, or whose hop was dead, is deleted | "Gone" and "down" were alike, and dead hops were not kept | The copy keeps every hop, and loses routes as Linux does |
| An IPv6 route expires | Linux gives notice up to 30 s later | Lifetimes are kept. They are renewed without notice, so they are read every second, and more often near their end |
| A next hop object leads into the TUN device | With `nexthop_compat_mode=0` a route names no interface | Objects and groups are followed |
| The device is renamed | It was known by name | By index |
| The device is made again | It counted as soon as it was up | It counts once it has an address or a route |
| `tun_prefixes` cover a prefix in halves | Each entry was tried alone | `PrefixCover` joins them |

- **Tests.** `test_kernel_table.py`, which judges random changes by `ip route get` (46 further seeds agreed too),
  `test_prefixes_are_withdrawn_while_the_device_is_down_or_deleted` and `PrefixCover.*`.
- **Cost.** An expired route stays for half a second. A device that was made again and is never given an address or route stays withdrawn.
  A route into the device now hides those behind it, as it does for the host.
- **A trap.** A route in its last 10 ms is listed with a lifetime of 0, which otherwise means none. So one more reading follows the last lifetime.

## IPv6 turned off on a next hop's interface

With `disable_ipv6`, Linux removes an interface's ordinary IPv6 routes, but keeps its next hop objects and all routes by them, which stayed advertised. Looking for the same mistake found IPv4 routes by an IPv6 gateway.
Such a next hop now counts only while its interface has IPv6. No notice tells of that setting, so those interfaces are asked when an address comes or goes, and every 500 ms, or 2 ms for each if there are over 250.
`test_routes_by_ipv6_next_hops_count_only_while_their_interface_has_ipv6` shows it.

## A backup route that the host does not use

An independent model-run test of the edge lost 500 of 500 IPv6 packets when a primary route lost carrier. The router went on advertising the prefix for its backup route, but Linux by default keeps to the primary,
and the guide changed that for IPv4 alone. The router now follows `ignore_routes_with_linkdown` for each interface and IP version, and the guide sets both.
`test_a_route_without_carrier_hides_its_backup_unless_the_host_passes_it_over` shows it. Without that setting, a route that shares its load still counts while any next hop has carrier, and the host loses the others' share.
Withdrawing it would cut off a customer that has no other owner, and the wire cannot name a prefix as a last resort. `test_a_next_hop_without_carrier_loses_nothing_beside_another_owner` is expected to fail.

## IPv6 does not take the first route

An independent model-run review gave leads, and 16 cases were judged against `ip route get`. The router differed in eight:

| Case | Fix |
| --- | --- |
| A later route has a higher `pref`. If none of the best metric is usable, that holds across all the other metrics | `can_deliver` follows `find_rr_leaf()`. It assumes `CONFIG_IPV6_ROUTER_PREF` |
| A later route of the same metric is by a black hole object, which wins wherever it stands | The same |
| A sibling's interface has IPv6 turned off, which leaves it listed but dead | An IPv6 next hop is passed over while its interface has no IPv6 |
| With `skip_notify_on_dev_down`, an MTU under 1,280 ends IPv6 on an interface with no address | `RTM_DELNETCONF` counts as the loss of an address. The interface's own notice was not enough |

Plain `blackhole` and `throw` routes at a shared metric were right. If `disable_ipv6` is set on an interface with no address at all, under `skip_notify_on_dev_down`, only the next check finds its routes gone.
`test_ipv6_routes_are_chosen_as_the_host_chooses` and `test_ipv6_routes_end_when_their_interface_loses_ipv6_in_silence` show the rest.
