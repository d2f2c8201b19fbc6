# The main table hid routes, and the router did not know its networks

**Found by** two independent model-run tests of the borders. Each of these lost every packet concerned:

- FRR's `aggregate-address`, or an `unreachable` default route.
- A static customer inside another router's prefix. Such a customer also got no ICMP errors, and failed the default source check.
- An aggregate installed in the main table, over the host's route to its own customers.

**Causes.** Rules try tables in turn, and cannot suppress a route that discards. A suppressed route ends the search in its table. The router read only BGP's table.

**Fix.** The router reads the main table too. `DiscardBypass` leads packets round its black holes, and `HiddenMainRoutes` copies what installed routes hide.

| Given up on paper | Why |
| --- | --- |
| Keep FRR's aggregates out of the kernel | It does nothing for static black holes |
| Shadow each black hole with a `throw` in the main table | An operator's later rule would get the packets, and `ip route replace` would hit the wrong route |
| Look up a copy of the main table instead | It goes stale while the router is stopped |
| Let an exit hand its host everything | Packets sent on old news would leave by its upstream |

**Tests.** `test_frrs_aggregates_hide_no_customer`, `test_drawn_tables.py`, and three in `test_wrong_exits.py`.

**Cost.** Captured packets under such a black hole all pass through the router. Under a discarding default route, every own exit is copied. A router with `[capture]` has one more thread and a copy of the main table, and a border one more look-up for each packet. None was measured.

**What the first fix broke.** An independent model-run test of it found two faults. A black hole won its tie even behind an installed route with a better metric; it now yields to that.
And the router took a longer network of the main table for its own exit, so packets that an operator's rule had kept from that table leaked to a management network. Now only the router's ICMP errors go that way.
With `[capture]` and 500,000 routes in the main table, that test measured 94 MB against 15, in one run.
