# A prefix that the IGP had moved was still carried to its old box

- **Found by** an independent model-run test of hosts and BGP.
- **It showed** after a circuit failed: 95% of the traffic crossed two routers twice, for good.
- **Cause.** A box lists its `prefixes` whatever the IGP says.
- **Fix.** The ingress leaves a prefix to the IGP if its owner neither advertises it nor is on the way to it. Having the owner withhold what it routes by the IGP would have ended the capture for stock routers behind a box.
- **Test.** `test_a_prefix_that_the_igp_has_moved_is_not_carried_to_its_old_box`.
- **Cost.** Each new map has all prefixes looked at again. The map has no OSPF external routes and no IPv6, so the fault stands for those (`test_stock_known_issues.py`).

**Later** the map got OSPF's summaries and external routes, and IS-IS's IPv6 prefixes (`test_a_prefix_that_has_moved_to_an_external_route_is_not_carried_to_its_old_box`; the other kinds are tested only as text).
FRR does nothing else while it prints, so a kind with over 5,000 is not read. A flushed LSA changes no checksum, so such a database is read every 5 s. Forwarding addresses are ignored.
An IPv6 prefix is left only to a host that has a route for it, since the stock routers between may have no IPv6.

**Later still** OSPFv3's database was read too, for its prefixes alone; the links are taken from OSPFv2. Comparing the host's first hops for the prefix and for its box would have needed no daemon, but misses a move along the same way, which is the case of `test_an_ipv6_prefix_that_has_moved_beside_ospf_is_not_carried_to_its_old_box`. That test now runs `ospf6d`, and failed before.

**Among over 5,000 external routes** the router read none, since ospfd does nothing else while it prints them. Asking for the LSAs of the other boxes' prefixes one by one mended that on real routers, and was undone (`experiments/ospf-by-prefix`).
An independent model-run reading found that FRR 8.4 leaks an object for each such question in JSON (`show_lsa_detail`), and the router asked up to 1,000 every 5 s. An ospfd that runs out of memory is worse than a detour. The answers in plain text do not leak, and are the next thing to try.

Another independent model-run test of hosts found two more ways, both as old as 0.9.0. With strict reverse path checks at a stock router, the first lost every packet.

- **The IGP had the prefix nowhere, and its backup was a covering one.** That now counts for a prefix that a box has once advertised. Counting it always would have ended the capture of prefixes that only Plantain carries, wherever the IGP has a default route. So a router that starts after the withdrawal still misses it, which has an expected failure. Test: `test_a_prefix_that_the_igp_has_withdrawn_is_left_to_its_covering_route`.
- **The prefix was a LAN's,** which is in no router's LSA. Each member now has it. Test: `FrrOspf.ReadsLinksLansAndPrefixesOfLivingRouters`; the finder's script then saw no detour.

## The model gave way to asking the owner's kernel

Three cases were still open: over 5,000 external routes, a covering prefix that is another box's, and a withdrawal before the ingress started. The last cannot be mended at the ingress, where a withdrawn prefix looks just like one that only Plantain carries. The second needs every router's own prefix table to lose the prefix.
The owner knows both, so it now withdraws what its kernel would send back (rule I11). The reading of summaries, external routes, LANs' prefixes, IPv6 prefixes and OSPFv3 went, with the memory of what was once advertised.

- **Stock routers behind a box** were the first reason against this. A link counts as leading back only if another box can be reached by it, so those keep their capture. What is lost: prefixes of stock routers that two boxes lead to stay with the IGP. Deciding those for each ingress needs the owner's metric on the wire, and external routes of type 2 have none that adds up.
- **One look-up is not enough.** An aggregate with no route of its own matches the default route, though the box serves parts of it, and only Plantain may be able to carry those. Such a prefix is decided by listing the kernel's routes, 10 ms at a time. The copy of the main table was no use: it knows no interfaces, rules or local addresses.
- **A circuit with no carrier** keeps its route, and swallowed the packets at the owner. That now withdraws the prefix too.
- An ingress no longer checks an owner that runs 0.10.0.
- **Tests:** `test_moved_prefixes.py`, and the four earlier ones unchanged.
