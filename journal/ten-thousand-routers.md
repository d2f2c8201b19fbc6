# What a change costs among 10,000 routers

## The problem

Every router handles every change, and changes grow with the network, so a router's work on one must not grow too. It did.
In `crowd_bench` among 10,080 routers at 120 changes a second, over a third of control's samples were in code that walked or copied something as large as the network.
Figures here are from a busy Xeon at 2.8 GHz, one run each, unless they say otherwise. Equal runs there differed by a third, so we trust shares of a profile and counts more than times.

## Tables

| Change | Share of the profile before | After |
| --- | --- | --- |
| Route tables in shared pages, and the hopeful one patched | 8% among 4,200; 18% among 10,080 | 2% among 4,200 |
| A waiting change is looked at again only when a route to one of its ends moves | 4%; 8% | 1% |
| Costs and path groups in the same pages, and modes compared in bulk | 4%; 9% | 3% |
| First parts found by index, and advertisements shared between their holders | 3%; 3% | 2% |

Copying a table of pages was itself linear, since it counted a reference to each page, and each count was a cache miss. So pages are owned in chapters of 16, and read through one flat list of pointers.
We had [rejected paged route tables](calm-flooding.md) for the load that they add to each look-up. We did not measure that load by itself.
Recycling flat tables would avoid it, but idle workers hold old ones, so a router would keep about ten.

Three smaller changes came last and were not measured alone. They aimed at 3% (only relisted links are priced again), 4% (stretches are swept only if a change touches a link that one has to do with) and a turn for each change (settling in batches).

## Paths on long rings

A change chose among an egress's paths when it was heard and again when it settled, compared the same pairs of paths each time, and every round searched again for the pairs that Kdl's 73 bridges rule out.
Now it chooses once, remembers comparisons and proofs, and fetches the next egress's paths while it works on one.
A simulated change on Kdl took 2,418 µs for each router, about half of it in one review, and now takes 618. The second run drew other changes and timed only control's turns, and these steps were not measured apart.

Cuts on Kdl had seemed slower since flooding was calmed. In the simulator, where CPU is free, seven cuts cost 5 ms at the median and 20 at worst, against 0.8.0's 65 and 300.
So neither quiet news nor spaced searches are the cause. The lab releases a delayed control datagram from its sender's control thread, so each of some 30 hops waits for that router's work on its paths. A real fibre does not.

On real routers a change there now takes 807 ms of the network's CPU, against 2,331 before and 0.8.0's 3,800. That is one run on an idle EPYC, and includes [thinner floods](thinner-floods.md), spaced searches and workers that sleep on idle links.

## Waiting for quiet

Reviews waited for a quiet second, or 330 s at this size. They now go by how long each link has differed from the reviewed graph, and plan on a graph without the changes that come and go.
A shorter deadline would have planned most egresses again each time, round failures that were about to be mended.

New links waited up to 600 ms for a turn, or 1.2 s on a late router, even when no more were coming. A lull of 150 ms now gives one.
A cold start also had three quadratic steps: the list of newcomers, the copy of every expected router's standing, and the features that routers lack, which was 15% beside routers of 0.8.0.

## The simulator

From 1,000 routers on, all that are due within 0.1 ms run side by side, and what they do to each other is applied afterwards in a fixed order. Routers share their advertisements' bytes.
Smaller runs are as they were.

We hoped that this would make `x24-simulated.toml` a matter of minutes. It did not. The same scenario on 1,260 routers held every promise in 200 s of CPU and 1.7 GB, and 137 s of that were the cold start.
Each router stores several versions of every other's advertisement, on caches that the other routers have just emptied. By the square of the size, 10,080 would take three hours of CPU and some 80 GB.
About 450 bytes for each pair of routers are live: the database 100, the account of prefixes 120, the shape 57, the trie 50. Those are the next to shrink.

## Why it still does not fit

`x24-simulated.toml` [was stopped at 60 GiB](runs-at-4200.md#on-one-machine). Its like on 1,260 routers takes 176 s of CPU and 1.9 GB. A sampling heap profile, late in the cold start, found 1.4 GB live, or 860 bytes for each pair of routers.
About 660 of those grow with the square, so 10,080 routers need 67 GB before the allocator's overhead, which was over a third.

| Bytes a pair | Where | What would shrink it; none of it is built |
| --- | --- | --- |
| 134 | `Generations`: two B-trees by owner | A smaller account; no `optional` round a pointer |
| 115 | `Database`: a B-tree, and part 0 again by index | An `Advert` of one pointer; part 0 only by index |
| 92 | `GraphBuilder::reshape`: listings and costs by edge | |
| 72 | `GraphShape`'s edges | They are the same in every router, so the simulator could share them |
| 39 | `PrefixTrie` | Likewise |
| about 100 | Paths, with a fifth of the routers upgraded | |

Its time has no hot spot: the allocator takes 17%, and no other function 4%. Nor have drawn schedules. There 8% of the samples fell on x87 instructions, since `1.0s` is a `long double`.
We took that for division by an infinite rate, and skipped it, along with two shared counters and a slow hash in the nonce watch.
400 schedules then took 94 to 111 s against 95 to 116, with the same fingerprint. The samples moved elsewhere, but any gain is within the noise, so it was dropped. Plain doubles may do better, but would change seeds' outcomes.
