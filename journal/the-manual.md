# Making the manual readable

The manual had grown to 63,000 words in 31 pages of one folder. Each fix had added a clause to a rule, and each mechanism a word of its own: beats, pulses, witnesses, fences, strands, ways round. "Default route" meant both the shortest path and `0.0.0.0/0`.

## What was decided

- **Four folders,** by what the reader wants: a guide, a reference, the protocol's rules and the internals.
- **The field's usual terms,** with a glossary that also maps the names which messages and code still use.
- **A rule states the mechanism, its reason and the times that an operator can observe.** Its finer thresholds and corner cases stay in the code, which cites the rule. Plain sentences are longer than the clauses that they replace, so keeping every constant would have made the rules grow. Commit `68f6a15f` has the last text with all of them.
- **Figures are of one release.** The others are in [the earlier benchmarks](earlier-benchmarks.md), unchanged, and the manual lists what has not been measured again.
- **Known issues have ids** (K1 onward), which are never reused. All 64 were kept, each with its tests.

## What did not shrink

The wire formats went only from 5,900 words to 5,750, since a decoder is written from them alone. The promises keep every clause that says what is judged.

## A figure that changed

The README said that half of the routers, once upgraded, carry 2.1 times the traffic of shortest paths. That was simulated on 0.7.0, for one choice of routers. `plan` now estimates 2.2 for that choice, but 3.5 to 4.3 for five other random halves of the same map. So the README gives a range, and calls it an estimate.

## A fresh reading

A model that had read a design review, but neither the code nor the other pages, read the README and the guide, and then set up [the BGP example](../docs/guide/bgp.md) with BIRD in seven network namespaces. The sessions came up at the first try, and a customer reached the upstreams over IPv4 and IPv6, but only because the reader guessed the first three of these. FRR's half was not tried.

| What it could not tell | Now |
| --- | --- |
| What the example's topology file holds | The page gives it. |
| Who puts the links' addresses on the interfaces, and what the transit router needs | The page says so. |
| What `peers` looks like, and what becomes of a session for a circuit that a border lacks | Likewise |
| Whether the border works | The page ends the set-up with two commands to check it. |
| What table 200000 plus the id, `ours`, the mark `0x20` and "the watcher" are | Each is explained where it first stands. |
| Why a TAP is set by `tun`; where ids come from | The BGP and installing pages say so. |
| Whether a "legacy" router runs Plantain, and how it differs from a "stock" one | The README and the glossary say so. |
| "Map" (a file, or the live page), "last resort", "access port", "worker", "trail" | The glossary has them. |
| What "a mechanism that is not yet released" was doing among the README's figures | The figures are of the released router. |

It still finds the example's nftables table `backstop` opaque, and would copy it on trust.

## Trying it as a new user

From a clean clone, `make build` took 9 minutes on one core, and `make deb` 7 s more. The README's commands then worked as written for a user with no privileges, with the lab's folder moved, and the map answered. The package was installed by `apt` in a private mount namespace, where it made its user and manual pages, ran the same commands from `/usr/share/plantain`, and was removed. That was on the code of 09672de0.

On 9f930504 the clone and the package were built again, and the commands passed from the clone. The package installed, but the result of its commands was not read. `make demo`, `make test-core` and the systemd unit were not part of this try. The package has no journal, so its manual's links there lead nowhere.

## What was moved back

The long text of `68f6a15f` was compared with the reference, the protocol's rules and most of the guide. The limit of 48,000 words left room for a few hundred, so facts came back if an operator would meet them, or if a second implementation needs them to work beside this one:

- the penalties that all routers must add alike (T2), and the turns of a planned change (O2);
- when a keepalive is owed (F3, F14), the flooding window, and what the access port's datagrams hold;
- the reasons for BIRD's and FRR's unusual lines, and details of converting a border, rolling link keys, NATs and bundles.

Each was checked against the code. The rest, such as the exact tests for a lazy copy (F6), is tuning that one router may do differently from its neighbour, and stays in the code. The page on links still had the old words, and now has the glossary's; it lost no constant.

Of the tests that 0.10.0's README named for its known issues, 33 are not on today's page. Each now passes without its mark, has a passing successor, or went with its mechanism: the mirror of BGP's table, the reading of external routes, or 0.9.0. One caveat that stood among the figures had been lost, that a false alarm turns indirect probes off for 10 s, and is now in K40.

## Names in the code

Types, files and members were renamed by whole identifiers, outside string literals, so no setting, key, metric, log line or format changed. [The index](README.md) has the table. *Beat*, *grade*, *strand*, *fence*, *grant* and *repair* stay in the code: each is also a setting, a metric or a word with a second meaning, and no mechanical change was safe. The glossary maps them.

A search for repeated code since 0.10.0 found 121 pairs of six lines or more. Only two were identical, both in tests, and those in `src/` share only a shape, mostly that of a list of constants. A search for unused names found one function and one constant, which are gone.
