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

**Tried, and left.** Placing all additions before any removal would make a change of one prefix rewrite two parts.

## Order alone was not enough

Three gaps were found by reading that fix. Independent model-run tests of the edge, the operator's tools and clients' records found the last two faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A datagram was lost while a prefix was split, and its packets went to the gateway until the resend. | The withdrawal overtook it. | Each part states a checksum of all its router's prefixes, and a withdrawal waits until the parts add up (R11, T7). |
| The same when an owner restarted with its prefixes in other parts. | One part lost a prefix before another gained it. No order is safe, since the owner does not know its old layout. | The same. |
| Two routers started together, joined each other, and then used the gateway before an owner's prefixes had come. | The first synced link ended the load. | Routers that are first reached together get their prefixes together (T8). |
| A restarted gateway delivered 245 to 304 of another router's packets at its own edge. | Its own prefixes picked the egress while the table loaded. | It is no egress for its own customers until the table is whole (T9). |
| After an owner of 200,000 prefixes restarted, one more took 6.5 s to cross a busy link, against 0.7 s in 0.7.0. | It queued behind parts that only repeated what was known, and those now keep to the link's rate. | Such parts go last (F4): 0.2 s. |

**Tests.** `tests/control/prefix_order_test.cpp` and `tests/e2e/routing/test_prefix_changes.py`.

**Cost.** 12 bytes a part, for routers with over 56 prefixes. While a part is missing, a withdrawal or a new router's prefixes wait up to 1 s. A router
that starts with an absent neighbour drops packets between its own customers for 1 s, and any does while its table loads.

**First versions.** The wait was counted from a change's last part. An independent model-run review found that a prefix which a restart dropped then drew packets
until the whole table had crossed the slowest link. And T8 first trusted the checksum alone, which the oldest parts of a table that has grown also meet.
T9 first began its wait for absent neighbours again when the table was whole. An independent model-run check of clients' records found that this made 2.2 s behind a link of 300 ms.

**Not built.** Holding a withdrawal at the sender until earlier parts are acknowledged becomes stop-and-wait when every part both gains and loses.
Waiting with no limit lets one large table behind a slow link keep all others from being served, against promise 3.

**Left.** So a part that is missing for over 1 s still lets a shorter prefix through, as does a router of 0.7.0, which neither states nor checks a checksum.
A gateway that is reached before the owner, as when the owner's part 0 is lost, is also used until the owner's prefixes come.
`test_a_split_prefix_stays_with_its_owner_however_long_a_part_is_missing` shows it.

**Later.** [Prefix groups](prefix-groups.md) mended what this left open.
