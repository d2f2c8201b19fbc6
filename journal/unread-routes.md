# Forwarding while a table is still being read

## The problem

Linux lists a changing IPv6 table in quadratic time. The [first mend](bgp-tables.md#a-start-under-churn) used a followed route only when no longer one could be missing.
An independent model-run try still counted 2,747 packets at a wrong owner, and its own decoy route was suspected. Its script was not kept, but new tests found two real ways to get such a count.

| Way | Before | Now |
| --- | --- | --- |
| A flooded prefix was used at once, though a longer followed route was unread | 207 of the first 1,000 packets, at full size | None in two whole readings |
| `advertise_table` closed its generation after 10 s, whatever was unread | 330 of 1,000 packets, 11 s after a restart | None of 691,000 |

## Options

| Option | Outcome |
| --- | --- |
| Use what has been read | Wrong owners, as above |
| Drop until the reading has passed the address | Right, but the reading takes 268 and 276 s at full size, where 80 had been guessed. It would now stop the backbone's own traffic too |
| Drop, and look the destination up | Chosen. At full size, all of 2,000 destinations were served within 2.4 s. An independent model-run test with 360,000 routes had them after 0.4 s, against 9 s |
| Hold the packet until the answer comes | Not built. It needs a queue in every worker, to save a packet or two for each destination |
| Several listings at once | Given up on paper. They share the table's lock |

The look-up had been given up because `RTM_GETROUTE` cannot name a table. But a rule can pick out the question, by an ICMP type that is reserved for experiments.
At the capture rules' priority, an operator's rule with a default route hid the table, so these have priority 1.

An answer speaks for one address, since its prefix may hold longer ones. It gives no route to fall back on, and for a route that discards it gives an error with no length.
That could be the black hole of the operator's own aggregate, so a flooded prefix is then used. Both are known issues.

One later run of `bench/bgp/run`, on four cores of a busy host, served IPv4 after 1.4 s and IPv6 after 1.7 s. No packet took a wrong exit, and it converged after 243 s. `followed_table_test.cpp` tests the same on small tables.

## What it costs

Nothing once the table is read. With `advertise_table` there is no look-up, because the ingress is another router. The owner now counts as starting for the whole reading, 208 s in that run and not 10.
By rule T8 its own customers' IPv6 is dropped for as long. That was accepted, since a restart may cost time but not a wrong owner, and such tables belong in `follow_table`.

## Wrong measurements

The first run at full size never served every destination: the test's exit lacked the routes that BGP would have given it, and rightly refused packets for another router's prefix.
The first of `advertise_table` never converged, because the route that it churned was itself advertised.
