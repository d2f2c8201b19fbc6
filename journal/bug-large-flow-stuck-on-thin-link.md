# A large flow stayed on a link too thin for it

**Found by** an independent model-run test of the links. One of six flows of 8 Mbit/s lost 43% for good on a backup of 5 Mbit/s, beside an idle gigabit, as on 0.7.0.

**Cause.** A pair's second path keeps a twentieth of the buckets at any price, and nothing changed which. If the flow did leave, the empty link lowered its price until one came back.
Buckets take turns to move, so the last to return were the last to leave: they became that twentieth.

**Fix** (rules B2 and B5). Where the least floor still overfills a path, the source exchanges its buckets for others, and remembers which the link had room for. No share changes.
A link that was overfilled by what one fall let back keeps its price even when empty, for 2 minutes and then 10.

Mean loss in percent from 2 s on, of 48 Mbit/s in the simulator, over 12 seeds (8 for the 9.9) and 50 to 90 s:

| Flows, and the thin link | Before | Exchange alone | With the wait |
| --- | --- | --- | --- |
| 6, 5 Mbit/s | 6.2 | 2.8 | 0.15 |
| 16, 2 Mbit/s | 9.9 | 2.2 | 0.22 |

Seeds do not change the flows' buckets. Over 16 sets of addresses, the first row is 6.3 before and 0.23 now. On real routers, one of 11 tries lost packets from 10 to 15 s, 1.1%.

**Tests.** `Sifting.*`, `LinkPricer.AFlowLargerThanTheLink…` and `test_flows_too_large_for_a_thin_link_leave_it_and_stay_away`.

**What went wrong first.** With the exchange alone the price fell to 0, where a source forgets all and follows its plan, so the loss was back every 30 s.
The wait then took a second surge of small flows for a large one, and left a price on an idle link. A surge comes to rest on a partly full link, which now tells them apart: `LinkPricer.ASecondSurge…`.

**Cost.** Where a twentieth of many small flows is too much, every bucket is tried in vain, which moves each flow twice in some 20 s. Such a link lost 1.1% of all traffic instead of 0.9% (8 seeds).
If the large flow ends, the idle link keeps its price for the rest of the wait.
Three large flows on three equal links lose 1.0% instead of 0.8% (16 sets of addresses), since the worst set loses 12% instead of 8.5%.

**What is left.** The search loses packets on and off for up to 20 s, and may again when a wait ends: `test_large_flows_find_their_places_within_two_seconds`.
