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
