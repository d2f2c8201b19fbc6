# A circuit with a full table fails over late

- **Found by** an independent model-run test of the edge.
- **It showed** when a circuit with 990,000 routes lost carrier: with three routers on three or four cores, the last loss came after 1.7 to 2 s, and after 2.4 to 3.3 s if it had flapped. With a tenth of the routes it was 0.18 s.
- **Cause.** Each prefix is withdrawn by itself: in the copy of the kernel's table, in the advertisements, on the links and in each router's table.
- **Not fixed.** A profile of that run has no function above 4%. A constant time needs advertisements that group prefixes by circuit, and withhold a group by one flag, which 0.7.0's routers would not understand. That was not built.
- **Test.** `test_a_circuit_with_a_large_table_is_withdrawn_within_two_seconds` is expected to fail. It uses a slow link, so that it does not depend on the machine.
