# The advertised prefixes disagreed with Linux, and watching cost a core

Model-run trials of a carrier's set-up found each case. All were confirmed against `ip route get` before they were mended.

| Case | Cause | Fix |
| --- | --- | --- |
| An IPv6 `from` route hid a prefix that stayed advertised | Such routes were ignored. Linux ignores the prefix's *other* routes while one exists, except for `::/0` | They are kept, and hide the prefix. A route for each half of the sources delivers it again |
| A VLAN or bridge was withdrawn 0.9 s late | Its own notice is prompt, but comes only after that of the device beneath, which Linux holds back | The devices beneath are asked about, lowest first. The question makes Linux act on what it held back |
| A dormant circuit was withdrawn | Carrier was taken for `IFF_RUNNING`. Linux sends while `IFF_LOWER_UP` holds | Carrier is the latter. IPv6 does mark the routes that exist at that moment as `linkdown`, and not later ones, so each next hop keeps that flag |
| `route replace ... nhid` was missed | IPv6 can replace a route with a copy of its rival, and the notice equals that for a change of the object | Only then is the table read again |
| IPv6 turned off on an interface with no address | No notice | Every interface of an IPv6 route is asked about. Turning it on again does give a notice, in a group that was not joined |
| Three unrelated addresses a second kept a core busy, beside 300,000 routes | Each began a reading | Only an address that a route prefers, that may be a used interface's last, or that may revive a next hop does. 1% of a core |

Sessions that come and go, each with a route, had the same cost. The copy already follows such a loss exactly, so the reading that confirms it now waits
until it takes no more than 5% of a core.

**A trap.** A dump lists a prefix's `from` routes before every prefix inside it, and its other routes after them. The reader relies on that order,
so the two kinds have a position each.

**Not followed.** A next hop that was dead for lack of an address when its carrier went is revived without `linkdown` by a new address. The host then uses it
and loses the packets. The router counts it as without carrier, which is right unless a backup route stands behind it.
Kernels that do not act on a held-back change when asked still delay a stacked circuit; only one that does was tried.
