# A firewall's reload made a black hole of a crashed box

- **Found by** an independent model-run test among stock routers.
- **It showed** after `flush ruleset`: 5,002 of 5,002 packets lost.
- **Cause.** A persistent device keeps its routes, and only the nftables table kept packets off them. The tests' hosts had `ignore_routes_with_linkdown`, which the guide did not.
- **Fix.** The router sets that on its device. IPv6 has no netlink for it, so the guide sets that too. The tests' hosts have stock settings now.
- **Test.** `test_a_firewalls_reload_leaves_a_crashed_boxs_traffic_with_the_igp`.
- **Cost.** None. A frozen process still depends on the table (`test_stock_known_issues.py`). Two cures were given up on paper: marking live packets would break operators' rules that match a whole mark, and `ip route get`; a table with the `owner` flag would make a saved ruleset fail to load.
