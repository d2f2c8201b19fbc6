# A learnt rate outlived its cause

**Found by** independent model-run tests of the links and against a record of packets.

**How it showed.** After a dip, a link of 150 to 300 ms round trip dropped packets for 4 to 7 s. One that had rested for 15 s dropped 3,500 of 21,000.

**Cause.** The pace grew by 0.2 to 3% a round trip, and only while a round had used the *present* pace, which on a long link it cannot have. A finding aged only with traffic.

**Fix.** The pace takes a step every 50 ms, or six in a round trip, and a round is compared with the pace at which it was sent. A retest goes to 1.45 times the rate at most.
Once the link has carried 15% more than its rate, by more than a shaper's bucket, the rate is void and the pace may run eight times ahead of what is delivered.
A pace unused for 1 s is stale: it drops nothing, and ends once it holds a datagram for 100 ms. A rate is forgotten after 10 s below half of it.
The busy link now stops losing 0.7 to 1.2 s after the mend, and the rested one loses nothing.

**Failed attempts.** Lifting a pace outright after 1 s let bursts overflow shallow queues at 70% load. The faster retest overran a 1 Mbit/s link with a queue of three
datagrams, 7% repairs, until a queue that grows behind a proven pace counted from less than one datagram.

**Tests.** `Guess.Ends…`, `Guess.ABlip…` and `Rate.IsForgotten…`; `TrueRate.*` shows that retests neither lose a true rate nor earn a grade; `test_link_room.py`.

**Cost.** A full long link is overrun, briefly, about once in a second or two. A link that fills again after a rest is flooded for a round trip, as at first.
**Left.** Recovery takes about five round trips, so beyond a round trip of some 250 ms it can exceed 2 s: `Rate.StillOutlastsAMendOnTheLongestLinks`.
