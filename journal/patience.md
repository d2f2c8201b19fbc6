# When a pair must wait out an alarm

## The problem

Once [a cut is proved in a few milliseconds](witness.md), rule M7 is what remains: a pair with no other pair holds a quarter of its flows for up to 300 ms, in case the link has only stalled.
With 70% upgraded, a prototype's cuts took 11 ms at the median and 64 at worst with the rule, and 1 and 14 without. But without it, 2 of 203 checks of spreading broke under heavy stalls.

## Options

- **No wait after a proof.** A link's first stall gives a proof too, so this breaks promise 4. Dropped on paper.
- **Hold fewer flows.** Any 64 flows must include both paths, which is why the share is a quarter. A smaller one would make fewer packets late for just as long. Dropped on paper.
- **Plan a spare pair for every link of every pair.** That is a search for each link of each pair, about ten times today's planning, to save a search that takes a few milliseconds. Not built.
- **Search at once while flows wait,** and not after the usual 100 ms. Chosen. It cannot help where the new pair counts on a legacy stretch that the failure moves (O6).
- **Wait only while spreading is owed.** The promise begins 5 s after the last change. Chosen.

Only a change that is certain and fresh counts. We first counted a doubt that ran out, and the withdrawal of a suspect link. But two stalls in a row outlast a doubt,
and a link that is still heard is withdrawn up to 3.2 s after its fault. Either would have waived the rule while the promise held.

Packets for a shared prefix (T5) still wait in all cases, since moving them breaks connections.

## What is left

The first failure after a calm is no quicker for a pair that has no other. Of 15 cuts among twelve routers, each 4 s after the last repair, the median took 0 ms and the worst 61; on 0.8.0, 14 and 62.
