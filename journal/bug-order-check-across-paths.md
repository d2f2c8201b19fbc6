# The wire check took two paths for one

- **Found by** the wire check of the lab: `flow_stays_in_order` broke once in 202,432.
- **Cause.** A packet waited 300 ms for its path, was downgraded, and then took the very links of the path to which its flow had meanwhile moved. The check compared packets by their links alone.
- **Fix.** It compares packets with the same links and the same mark. A downgraded packet may fall behind an unmarked one, but still may not pass it. Order across a change of path was never promised, and the README lists it.

## A hand-over that the capture cannot see

With six networks on four cores, the check broke once in six runs of the lab. A packet left its ingress 640 ms late, behind a later one. One of that router's links was cut just then, and the packet left about when that link returned.
So it had most likely lain on that link, and been taken back. The check excuses a hand-over, but knew one only by a refused copy, and the lab's cuts show none.
It now also excuses a packet that was passed inside a router with a failed link, after 20 ms there. Whether the two earlier reorderings had this cause is not known.

That guess was wrong: the capture does show what is sent into a cut. [eased-checks.md](eased-checks.md) has the cause, and the rule that replaced this one.
