# A prefix that the IGP had moved was still carried to its old box

- **Found by** an independent model-run test of hosts and BGP.
- **It showed** after a circuit failed: 95% of the traffic crossed two routers twice, for good.
- **Cause.** A box lists its `prefixes` whatever the IGP says.
- **Fix.** The ingress leaves a prefix to the IGP if its owner neither advertises it nor is on the way to it. Having the owner withhold what it routes by the IGP would have ended the capture for stock routers behind a box.
- **Test.** `test_a_prefix_that_the_igp_has_moved_is_not_carried_to_its_old_box`.
- **Cost.** Each new map has all prefixes looked at again. The map has no OSPF external routes and no IPv6, so the fault stands for those (`test_stock_known_issues.py`).
