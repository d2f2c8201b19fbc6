# A test of the trail rule rested on two packets

**Found by** `test_the_trail_rule_drops_those_packets_instead`, which failed once with no `trail` drop.

**Cause.** Its churn leaves the ring in pieces for most of the time. 0.7.0 dropped 2 of 91,620 packets by the trail rule in each of two runs, and 1 in the
simulator.

**Fix.** Before the same churn, one link of the whole ring fails, which turns back some dozens of packets. The assertions are unchanged.

**What failed.** Single failures after the churn added one or two drops at most; we did not trace why.

**Cost.** None.
