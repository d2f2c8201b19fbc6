# Meeting BGP in the kernel's tables

## The problem

A model-run trial of 0.8.0 as a carrier's border found no working way to sell transit. With next-hop-self, everything was dropped for its source. With default routes, packets were handed back whenever BGP preferred the other exit.
With eBGP's routes in `advertise_table`, the nearest exit overrode BGP, asymmetric traffic was lost, and every router held the tables and waited for them at a restart. BGP could not see that a border was cut off.

## What the daemons really write

Reading BIRD 2.0.12 and FRR 8.4.4 changed the plan in four places.

| The guess | What the source says | So |
| --- | --- | --- |
| A plain route by the device lets BGP resolve a next hop | BIRD's `rta_apply_hostentry()` drops the gateway on a point-to-point interface, which a TUN device is. Every exit would look the same | Installed routes have a gateway, `onlink`, which both daemons copy |
| FRR can import table 101 | `ip import-table` is IPv4 only, and `nexthop_active()` passes over imported routes | FRR needs the main table |
| The daemon writes a backup route at a higher metric | Each writes only its best, and BIRD's `bgp_rte_mergable()` never joins an eBGP path to an iBGP one | The other route is usually a shorter one, so a failed exit falls to those too |
| A route goes with its next hop | BIRD keeps it as `unreachable` | The example filters those out |

The gateway could have been a made-up link-local address for each router. Linux would refuse none of those, but they are a second kind of next hop, and unreadable in `ip route`. An address from the prefix needs nothing new.
FRR takes a metric's top byte for an administrative distance, so the penalties fit below it.

One fault showed only on running it. The example passed once with `next-hop-self`, then failed nine times in a row: after a router's restart FRR announced its IPv6 routes by `::ffff:10.255.0.1`. A route map now names the address.
Then one crash in four left FRR's customer route out of the kernel for good: the device's lost carrier had taken the next hop object with it. The example now turns those off.

## Where a next hop becomes a router

| Option | Outcome |
| --- | --- |
| When the route is read | Given up on paper. A failure would rewrite a million entries, which took seconds for flooded prefixes |
| For each list of next hops, on the control thread | Given up on paper. It adds work to every reroute, however many lists there are |
| For each packet | Chosen. One more look-up in a small trie, and a failure changes nothing but the default routes. Its cost to forwarding was not measured |

The copy of the kernel's table is the one that `advertise_table` uses, since that already knows all the ways in which Linux drops routes in silence. It is most of the memory, and its B-trees took 45% of the time in a profile of routes arriving in random order. A leaner copy was not needed for the 10 s.

On a tie, a followed route first beat a flooded prefix. But an upstream that announces a static customer's prefix back would then take its traffic, so that now holds only for default routes.

## Keeping packets from returning to the device

The egress's host routes by the same table, whose best route may lead to another border. That is so while tables disagree, and always just after a failure, before BGP has caught up.

| Option | Outcome |
| --- | --- |
| The daemon writes a second table of own exits | FRR cannot, and a slip gives loops |
| The router copies all its own exits | Doubles the kernel's routes, and zebra would keep every one too |
| A rule with `suppress_ifgroup`, then a table of only the exits that a route into the device hides | Chosen. In the example that is the default route alone |

The first two were given up on paper. The last rule refuses the packet. But `rp_filter` checks a circuit's sources by the same rules, and no selector tells its look-ups from packets, so with that on the last rule lets the packet back to rule P3.

The egress hands its host whatever no other router plainly owns. Checking the followed table instead would drop packets for which the operator has a table of their own.

## A wrong measurement

The first test of full tables put one on each of three hosts, and shut a border's links from its own side. Its second link went down about half a second after the first, since Linux walks every route for each.
Cut from the far end, withdrawals elsewhere took 159 to 174 ms against 10 to 17 with small tables, while 0 to 3 packets were lost. Namespaces share the kernel's lock, which real hosts do not, so the test now has one full table.

## A start under churn

At rest the table is read in 4 s. Under 5,000 updates a second, three starts of three had not found every route after 30 s, and nothing in the status would have said so.
After any addition Linux [resumes an IPv6 listing from its root](bug-ipv6-routes-lost-at-a-reading.md), which takes quadratic time. Two faults of ours made a wrong answer of that: IPv4 read one batch for each of IPv6, and after 10 s the router used whatever it had.

The two readings now share time, and forwarding knows which stretches are unread. A route is used once no longer prefix can lie in one; other packets are dropped. The two changes were not measured apart.
With 100,000 IPv4 and 50,000 IPv6 routes under 4,996 updates a second, one run on a busy host served the last of IPv4 after 0.6 s and of IPv6 after 3.2 s, and converged after 7.1 s. No packet took the default route.
By the square, 250,000 IPv6 routes would take 80 s there. One run at that size lost its output, and lasted about as long as a start that had not converged in 120 s would.

| Given up on paper | Why |
| --- | --- |
| Reading between changes | The writer waits for the lock during each walk, so a change follows every batch |
| Longer batches | Linux allows 32 KiB |
| Asking Linux about each destination | `RTM_GETROUTE` cannot name a table, and packets would have to wait for it. [It was built after all](unread-routes.md) |

## Restarts, stops and crashes

An edge restarted beside four borders with 900,000 routes each. With `advertise_table` on 0.8.0 it lost packets for 4.5 to 4.7 s, in three runs on a quiet host.
With `follow_table` that was 0.03 s, in one run on three busy cores, and 0.01 to 0.02 s beside tables of 1,000.

At 1,000 packets a second, with only a default route to fall to, a border that stopped and started lost 0, 11 and 0 packets, and one that was killed 38, 39 and 50.
A stopping exit keeps its packets until its goodbye, since it may be a customer's only way.

## A crashed border beside FRR

FRR takes a kernel route for good while its interface is up, with or without carrier. So a crashed border kept its iBGP routes, and went on announcing them.

| Option | Time until the upstream has lost the routes |
| --- | --- |
| FRR's defaults | The hold time, three minutes |
| `timers 1 5` | 4 to 5 s, by the timers. It passed only after the test's limit was raised from 3 to 10 s, which was an easing and was undone |
| BFD, five times 300 ms | 1.28 to 1.57 s in 20 runs. Chosen |
| BIRD by its scan alone | 1.3 to 2.7 s in 12 runs, where the guide had said one second |
| BIRD with the same BFD | 1.30 to 1.45 s in 20 runs. Chosen |

The cost is that an outage of over 1.5 s between two borders now resets their session. After partitions of 1.5 to 20 s, traffic was back on its best exits in 1.3 to 3.3 s.
