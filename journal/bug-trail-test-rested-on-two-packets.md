# A test of the trail rule rested on two packets

**Found by** `test_the_trail_rule_drops_those_packets_instead`, which failed once with no `trail` drop.

**Cause.** Its churn leaves the ring in pieces for most of the time. 0.7.0 dropped 2 of 91,620 packets by the trail rule in each of two runs, and 1 in the
simulator.

**Fix.** After the same churn, once no link is held down, one link of the whole ring fails, which turns back some dozens of packets. The assertions are unchanged.

**What failed.** Failures of 100 or 250 ms turn nothing back: the packets wait for the link to return.

**Cost.** 4.5 s.
