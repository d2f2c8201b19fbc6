# Packets stayed in a failed link's queue though their route had left it

**Found by** the wire check in the full CI, once: one of 201,865 packets left its ingress after 780 ms, behind a later one of its flow on the same path. The check had failed so twice on earlier builds, untraced.

**Cause,** from the router's log and by reading; the run's traces were gone. A neighbour crashed, and the packet left just when its session ended.
A failed link keeps its queue if it is the only way, and that was judged by comparing the last table with the new one. When the dead router's other neighbours noticed first, routes had left the link by an earlier table, so the comparison saw none leave.

**Fix.** The link is no only way if any record in its queue has a route by another port.

Always taking the queue back would be simpler, but copying a full queue out and in again was part of [the collapse under overload](bug-overload-collapse.md).

**Test.** `QueuedPacket.LeavesAFailedLinkThatItsRouteHadAlreadyLeft` plays that order of tables, and fails without the fix. Whether the two earlier failures had this cause is not known.

**Cost.** Not measured. At each change of routes, the headers in a failed link's queue are read.
