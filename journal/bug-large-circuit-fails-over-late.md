# A circuit with a full table fails over late

- **Found by** an independent model-run test of the edge.
- **It showed** when a circuit with 990,000 routes lost carrier: with three routers on three or four cores, the last loss came after 1.7 to 2 s, and after 2.4 to 3.3 s if it had flapped. With a tenth of the routes it was 0.18 s.
- **Cause.** Each prefix is withdrawn by itself: in the copy of the kernel's table, in the advertisements, on the links and in each router's table.
- **Not fixed.** A profile of that run has no function above 4%. A constant time needs advertisements that group prefixes by circuit, and withhold a group by one flag, which 0.7.0's routers would not understand. That was not built.
- **Test.** `test_a_circuit_with_a_large_table_is_withdrawn_within_two_seconds` is expected to fail. It uses a slow link, so that it does not depend on the machine.

## Routes that came in another order than they went

- **Found by** an independent model-run test of the operator's tools, with BIRD.
- **It showed** as 8.3 s of loss with 200,000 routes, against 0.4 s if the router had read them in order, and 44 s with 950,000. 0.7.0 does the same.
- **Cause.** A slice ended after 128 parts. Neighbouring prefixes lay in different parts, so it withdrew about 128 of them, and each part was rewritten up to 56 times.
- **Fix.** Removals are collected by part, across changes, and a slice clears 128 parts of all that they are to lose. The loss lasts 0.9 s, and 7.9 s with 950,000 routes when three routers and BIRD share three cores.
- **Test.** `BehindAGateway.RoutesThatCameInAnyOrderAreWithdrawnPromptly`. A reload had the same fault: `SoArePrefixesThatCameInManyReloads`.

**Later.** [Prefix groups](prefix-groups.md) mended what this left open.
