# Four kinds of route on which host and router disagreed

Model-run trials of a carrier's set-up had found them, and they were kept as known issues.

| Case | Cause | Fix |
| --- | --- | --- |
| An IPv6 route by source was ignored, so its packets took another exit | Exits had no sources | They have, and the narrowest that holds the packet's is tried first |
| A hidden exit with `encap` refused its packets | The copy kept only that there was one | It keeps the attributes, and hands them back to Linux. Only `encap ip` could be tried on this kernel |
| Some packets of an IPv4 route with an own next hop and one by the device were dropped | A rule suppresses a route by its first next hop | An earlier table has the own next hops, and throws the routes inside |
| A prefix stayed advertised while the host sent its packets into a circuit with no carrier | Linux had revived the next hop without `linkdown` | A listing that does not call such a hop dead is believed |

A wrong guess about the last was that losing the address and then the carrier is enough. Losing the address sets `linkdown` too. The carrier has to come and go once more.

**Tests.** Three in `test_wrong_exits.py`, which were expected failures, and `test_a_next_hop_that_linux_revives_without_a_carrier_hides_the_backup`, which failed before.

**Cost.** Two pointers for each route that is followed.

**Later** routes by source were also copied for the packets that skip another border's route (`test_a_hidden_exit_may_select_by_source`, which was an expected failure).

**Left.** Such a route is not looked up while the table is first read. Asking for each pair of addresses would use up the look-ups that every other table needs.
