# The wire check took two paths for one

- **Found by** the wire check of the lab: `flow_stays_in_order` broke once in 202,432.
- **Cause.** A packet waited 300 ms for its path, was downgraded, and then took the very links of the path to which its flow had meanwhile moved. The check compared packets by their links alone.
- **Fix.** It compares packets with the same links and the same mark. A downgraded packet may fall behind an unmarked one, but still may not pass it. Order across a change of path was never promised, and the README lists it.
