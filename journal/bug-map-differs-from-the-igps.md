# The map was not the one that the IGP routed by

- **Found by** an independent model-run test among stock routers.
- **It showed** in eleven ways, such as all traffic on a costed-out link, no tunnels after a signed purge, and two "disjoint" paths on one link.
- **Cause.** The readers took every advertisement at its word, guessed which of several parallel links was which, and knew one level and one largest metric.
- **Fix.** Only routers that can be reached count, and LANs by their own advertisements. Where the database cannot tell parallel links apart, each gets a tunnel, and their own router corrects what it can. Level 1 decides between its own boxes. An unnumbered end is looked for in subnets up to /24. A running interface beats a shut one with the same address, and `show igp` exits 1 with no tunnel.
- **Test.** `test_untidy_igp.py` compares tunnels with the kernels' routes on drawn networks. Also `untidy_map_test.cpp` and `frr_output_test.cpp`.
- **Cost.** One more question to OSPF for each change. A failed parallel link's tunnel stays listed.
