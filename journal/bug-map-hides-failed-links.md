# `show links` and the map hid failed links, and kept removed ones

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a restart a router listed 3 of 5 links and none of the 2 that were down, so its map said "All is well". A rolling upgrade does that to every router.
A link that both ends had removed stayed `down` at every router until that one restarted.

**Cause.** Routers advertise only links that work. The answer came from the graph's memory of links that it had seen, so it depended on the router's history.

**Fix.** A router names its other ports in an item of the same part. The answer is built from the advertisements, and the graph's memory fills in only for ends that cannot say: older or unreachable routers, and ports that do not know their neighbour.
Where nobody knows the far router, the port is listed alone, and the map counts it as a trouble.

The test proposed a note that lists the configured ports. Notes borrow a part for prefixes, so every router would have had two such parts, and with them aggregates and generations. The item is empty in a sound network, and changes only when the list of links does.
It does not take the neighbour's id from a first session that is still syncing: that would be one more advertisement, and the link's own would wait 50 ms behind it.

**Cost.** Four bytes for a link that is down, where it took eight while up.

**Tests.** `test_show_links.py`. Those for a restart and a removal were expected failures before.
