# sFlow, and the fleet's digest

**The problem.** In a model-run trial, a flow exporter at a full transit router saw one flow, between the routers' ports. Nothing named the customer who filled the link.

| Where to sample | Verdict |
| --- | --- |
| On arrival, for each port, as a switch does | The way out is not known yet, and it is the full link that is asked about. |
| As the lab's observer | No new hook, but every packet would build an event and every frame be cut. |
| A field of the forwarding table | One more load for each packet while it is off. |
| **Where a packet is counted out or dropped, behind the test that the observer had** | While it is off the packet path tests a flag where it tested a pointer. Totals are the counters' by construction. |

A frame is cut only if the next sample falls inside it. Gaps are drawn evenly from 1 to 2N - 1, or flows that take turns would hide. Workers hand samples over without a lock, and a thread of its own sends them, so no beat waits for a collector.

A packet that is taken back from a failed link is counted out twice, and so may be sampled twice. The second has no input interface, so that the inputs still add up.

With one in 1, sfcapd's packets and bytes for each port equal the counters exactly. Counter samples were left out, since the metrics have them.
An independent model-run check agreed at a full link between two routers of 0.10.0: 334 packets out and 2,661 discarded, by the samples and by the counters.

With one in 1,000, a transit router took 2.2% more CPU time a packet (standard error 0.1, four runs, [side by side](pair-loss-and-delay.md#two-routers-on-one-core)). Every packet made a call only to be counted. With the count inline it takes 1.7% (0.1, six runs).

## The digest

It is 11 bytes of part 0. A note would have given a part for prefixes to routers that have none. The shell supplies it, so simulated routers send what they did.
A hash of the written configuration would change with each release's spelling, and differ where a default is stated. So it has a text of its own. Keys count by id alone: the digest is flooded in the clear.
