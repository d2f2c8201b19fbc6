# Packets went to a shorter prefix's owner

**Found by.** Independent model-run tests of routing and of the operator's tools.

**How it showed.** A reload that split a prefix sent its packets to the default route's owner for up to 531 ms. A restarted router did so
for 2.4 s, with five tables of a million.

**Cause.** Changes were made, flooded and read in the order of their parts, so withdrawals came first. A table was used while it was half
loaded.

**Fix.** A prefix stays until those that overlap it are placed. Parts that lose prefixes get the later sequences, and every router floods
and reads each origin's parts in that order. After a start a router uses only its own prefixes, until a link is up with all that the
neighbour holds and all of that has been read.

**Test.** `tests/control/prefix_order_test.cpp`. Both scripts now misdeliver nothing.

**Cost.** During that first load, customers' packets are dropped as `no_prefix`, also those that part of the table would have served. The
load takes a slice every 1 ms, not every 4.

**Tried, and left.** Placing all additions before any removal would make a change of one prefix rewrite two parts. Two gaps remain: a lost
datagram can be overtaken for one resend timeout, and routers that start together may join each other before either has heard the rest.
