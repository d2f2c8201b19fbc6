# Beside an IGP, one address decided for every prefix of its length

- **Found by** an independent model-run test of the last fixes. Its third form was a known issue.
- **It showed** in three ways. A route for the first address of a box's prefix, inside a black hole of the host's, lost all that prefix's packets. A black hole for its first address let packets past other black holes. And a discarded aggregate took traffic from the IGP's longer routes.
- **Cause.** No rule can pass over a route that discards. So the router asked Linux about each prefix's first address, and if that was discarded, the rules skipped the main table for that length and all longer ones.
- **Fix.** The rules always ask the main table. A prefix that a discarding route covers also stands in an earlier table, which throws each longer route of the main table. The probing is gone. Throws for every prefix would have needed no rules by length, but would follow the IGP late on every host.
- **Test.** `test_a_box_among_stock_routers_captures_what_one_table_of_all_routes_would_give_it`; both seeds failed before. The older comparison with `ip route get` drew only borders, so it could not have found this.
- **Cost.** One more rule for each circuit, and a copy of the main table. A box's default route now wins a tie with a discarding default, as in 0.9.0.

An independent model-run reading then saw that all of a prefix's throws were written in one step, on the thread that withdraws a dead box's routes. They now go 256 at a time (`OverlayTable.WritesManyThrowsInStepsAndTheirRouteLast`).
